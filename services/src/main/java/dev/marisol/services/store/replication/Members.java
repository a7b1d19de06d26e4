package dev.marisol.services.store.replication;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.runtime.rpc.RpcClient;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.disk.ReplicaIdentity;
import dev.marisol.services.store.replication.ReplicationMessage.CopyReply;
import dev.marisol.services.store.replication.ReplicationMessage.CopyRequest;
import dev.marisol.services.store.replication.ReplicationMessage.Probe;
import dev.marisol.services.store.replication.ReplicationMessage.ProbeReply;
import dev.marisol.services.store.replication.ReplicationMessage.Request;
import dev.marisol.services.store.replication.ReplicationMessage.Response;
import dev.marisol.services.store.replication.ReplicationMessage.Superseded;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** The connections to the other members, which carry only what {@link Membership} allows. */
final class Members {
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(10);
  private static final long UNREACHABLE_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private final Map<Member, RpcClient> clients = new LinkedHashMap<>();
  private final Membership membership;
  private final LongSupplier nanoClock;

  /** For each member with an unverified sender, the first probe whose reply decides on it. */
  private final Map<Member, Long> unverifiedSequences = new LinkedHashMap<>();

  /** For each member, the incarnation that last answered a probe at its address. */
  private final Map<Member, Incarnation> latestRepliers = new HashMap<>();

  /** For each member, when the first probe since its latest probe reply was sent. */
  private final Map<Member, Long> unansweredSinceNanos = new HashMap<>();

  private int stoppedReplicaMask;
  private long probeCount;

  /** Creates the clients. {@code onDisconnected} receives a member whose connection has failed. */
  Members(
      ReplicaIdentity identity,
      Topology topology,
      Environment.Replication environment,
      RandomGenerator random,
      Consumer<Member> onDisconnected) {
    membership =
        new Membership(
            new Member(identity.replica()),
            environment.generations().own(),
            identity.replicaCount());
    nanoClock = environment.loop()::nanoTime;
    for (int offset = 1; offset < identity.replicaCount(); offset++) {
      Member member = new Member((identity.replica() + offset) % identity.replicaCount());
      RpcClient.Listener listener =
          new RpcClient.Listener() {
            @Override
            public void onDisconnected() {
              stoppedReplicaMask &= ~(1 << member.replica());
              onDisconnected.accept(member);
            }

            @Override
            public void onRefused() {
              stoppedReplicaMask |= 1 << member.replica();
            }

            @Override
            public void onConnected() {
              stoppedReplicaMask &= ~(1 << member.replica());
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

  /** Returns the member of a shard of three that is neither this replica nor {@code member}. */
  Member getThird(Member member) {
    return getOthers().stream().filter(other -> !other.equals(member)).findAny().orElseThrow();
  }

  Membership getMembership() {
    return membership;
  }

  /** Returns the members that were passed to {@link #requestProbe}, until they answer a probe. */
  List<Member> listUnverified() {
    return List.copyOf(unverifiedSequences.keySet());
  }

  /**
   * Returns whether {@code sender} is current. Any other may be a second process with that index,
   * as on a replaced machine that has returned.
   */
  boolean verifySender(Incarnation sender) {
    boolean isCurrent = membership.isCurrent(sender);
    if (!isCurrent && clients.containsKey(sender.member())) {
      requestProbe(sender.member());
    }
    return isCurrent;
  }

  /** Has {@code member} probed until it answers, which exchanges the two replicas' views. */
  void requestProbe(Member member) {
    unverifiedSequences.put(member, probeCount);
  }

  /** Returns whether {@code incarnation}, accepted or not, has its member's address. */
  boolean hasAddress(Incarnation incarnation) {
    return incarnation.equals(latestRepliers.get(incarnation.member()));
  }

  /** Sends {@code probe}, and tells a replier that cannot be accepted to start over. */
  void sendProbe(Member member, Probe probe, Consumer<ProbeReply> onReply) {
    long sequence = probeCount++;
    unansweredSinceNanos.putIfAbsent(member, nanoClock.getAsLong());
    List<UnconfirmedOpening> openings = listOpeningsOfUnreachableMembers();
    call(
        member,
        probe,
        ProbeReply.class,
        reply -> {
          unansweredSinceNanos.remove(member);
          latestRepliers.put(member, new Incarnation(member, reply.incarnation()));
          if (membership.tryAcceptReply(member, reply)) {
            unverifiedSequences.computeIfPresent(
                member, (unused, first) -> sequence < first ? first : null);
            openings.forEach(opening -> membership.confirmOpening(opening, member, reply));
            onReply.accept(reply);
          } else if (!membership.isRetired(new Incarnation(member, reply.incarnation()))) {
            // Generations from a foreign directory must not send the shard's members to their
            // gates.
            send(member, new Superseded(reply.incarnation()));
          }
        });
  }

  void sendRequest(Member member, ReplicationMessage body, Consumer<Response> onResponse) {
    call(
        member,
        createRequest(body),
        Response.class,
        response -> {
          if (verifySender(new Incarnation(member, response.sender().getOwnId()))) {
            onResponse.accept(response);
          }
        });
  }

  /** Asks whichever machine has the address of {@code member}. Exactly one callback runs. */
  void requestCopy(
      Member member,
      CopyRequest request,
      long timeoutNanos,
      Consumer<CopyReply> onReply,
      Runnable onFailure) {
    call(member, request, timeoutNanos, CopyReply.class, onReply, onFailure);
  }

  /** Sends a request that has no reply. */
  void send(Member member, ReplicationMessage body) {
    getClient(member).send(createRequest(body));
  }

  /**
   * Returns whether connections to {@code member} are refused. Across a partition they fail
   * otherwise.
   */
  boolean isStopped(Member member) {
    return (stoppedReplicaMask >> member.replica() & 1) != 0;
  }

  /** Returns a bit for each replica for which {@link #isStopped} holds. */
  int getStoppedReplicaMask() {
    return stoppedReplicaMask;
  }

  boolean isDisconnected(Member member) {
    return getClient(member).isDown();
  }

  /**
   * A machine that answers at the member's address would be superseded by the confirmed opening. It
   * would start over and supersede the opening's machine in turn, without end.
   */
  private List<UnconfirmedOpening> listOpeningsOfUnreachableMembers() {
    return membership.listUnconfirmedOpenings().stream()
        .filter(unconfirmed -> isUnreachable(unconfirmed.getOpening().incarnation().member()))
        .toList();
  }

  private boolean isUnreachable(Member member) {
    Long sinceNanos = unansweredSinceNanos.get(member);
    return sinceNanos != null && nanoClock.getAsLong() - sinceNanos >= UNREACHABLE_TIMEOUT_NANOS;
  }

  /**
   * A reply returns on the connection of its request, so {@code onReply} never gets the reply to
   * another process. A failure is ignored, as every request is repeated.
   */
  private <T extends ReplicationMessage> void call(
      Member member, ReplicationMessage request, Class<T> replyType, Consumer<T> onReply) {
    call(member, request, CALL_TIMEOUT_NANOS, replyType, onReply, () -> {});
  }

  private <T extends ReplicationMessage> void call(
      Member member,
      ReplicationMessage request,
      long timeoutNanos,
      Class<T> replyType,
      Consumer<T> onReply,
      Runnable onFailure) {
    getClient(member)
        .call(
            request,
            RequestContext.DEFAULT,
            timeoutNanos,
            ReplyHandler.of(
                reply -> {
                  if (replyType.isInstance(reply)) {
                    onReply.accept(replyType.cast(reply));
                  } else {
                    onFailure.run();
                  }
                },
                failure -> onFailure.run()));
  }

  private Request createRequest(ReplicationMessage body) {
    return new Request(membership.getOwnIncarnation(), body);
  }

  private RpcClient getClient(Member member) {
    return requireNonNull(clients.get(member));
  }
}
