package dev.marisol.services.store.replication;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.runtime.rpc.RpcClient;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.disk.ReplicaIdentity;
import dev.marisol.services.store.replication.ReplicationMessage.Reply;
import dev.marisol.services.store.replication.ReplicationMessage.Superseded;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The connections to the other members of the Raft group.
 *
 * <p>An incarnation is superseded once another answers a request that was sent after its own reply.
 * If it replies again, as a replaced machine may after a partition, it could complete a second
 * majority. So it is ignored, and told to pass its start-up gate again.
 */
final class Members {
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(10);
  private static final int MAX_SHARED_INCARNATIONS_PER_MEMBER = 8;

  private final Map<Member, RpcClient> clients = new LinkedHashMap<>();
  private final Map<Member, Long> latestIncarnations = new HashMap<>();
  private final RecentIncarnations superseded = new RecentIncarnations();

  /** Creates the clients. {@code onDisconnected} receives a member whose connection has failed. */
  Members(
      ReplicaIdentity identity,
      Topology topology,
      Environment.Replication environment,
      RandomGenerator random,
      Consumer<Member> onDisconnected) {
    for (int offset = 1; offset < identity.replicaCount(); offset++) {
      Member member = new Member((identity.replica() + offset) % identity.replicaCount());
      RpcClient.Listener listener =
          new RpcClient.Listener() {
            @Override
            public void onDisconnected() {
              onDisconnected.accept(member);
            }
          };
      int nodeIndex = topology.getStoreIndex(identity.shard(), member.replica());
      clients.put(
          member,
          new RpcClient(environment.loop(), environment.transport(), random, nodeIndex, listener));
    }
  }

  /** Returns the other members in cyclic order, from the one after this replica. */
  Set<Member> getOthers() {
    return clients.keySet();
  }

  /**
   * Sends {@code request}. A reply returns on the connection of its request, so {@code onReply}
   * never gets the reply to another process. A failure is ignored, as every request is repeated.
   */
  <T extends Reply> void call(
      Member member, ReplicationMessage request, Class<T> replyType, Consumer<T> onReply) {
    Long previous = latestIncarnations.get(member);
    getClient(member)
        .call(
            request,
            RequestContext.DEFAULT,
            CALL_TIMEOUT_NANOS,
            ReplyHandler.of(
                reply -> {
                  if (replyType.isInstance(reply)
                      && tryAcceptIncarnation(
                          member, previous, replyType.cast(reply).incarnation())) {
                    onReply.accept(replyType.cast(reply));
                  }
                },
                failure -> {}));
  }

  /** Sends a message that has no reply. */
  void send(Member member, ReplicationMessage message) {
    getClient(member).send(message);
  }

  boolean isSuperseded(Member member, long incarnation) {
    return superseded.hasIncarnation(member, incarnation);
  }

  List<Incarnation> listSuperseded() {
    return getOthers().stream()
        .flatMap(member -> superseded.streamLatest(member, MAX_SHARED_INCARNATIONS_PER_MEMBER))
        .toList();
  }

  void recordSuperseded(Incarnation incarnation) {
    superseded.addIncarnation(incarnation.member(), incarnation.id());
  }

  boolean isDisconnected(Member member) {
    return getClient(member).isDown();
  }

  /** {@code previous} is the incarnation that had last replied when the request was sent. */
  private boolean tryAcceptIncarnation(Member member, @Nullable Long previous, long incarnation) {
    if (isSuperseded(member, incarnation)) {
      send(member, new Superseded(incarnation));
      return false;
    }
    if (previous != null && previous != incarnation) {
      superseded.addIncarnation(member, previous);
    }
    latestIncarnations.put(member, incarnation);
    return true;
  }

  private RpcClient getClient(Member member) {
    return requireNonNull(clients.get(member));
  }
}
