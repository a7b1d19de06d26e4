package dev.marisol.services.store.replication;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.runtime.rpc.RpcClient;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.disk.ReplicaIdentity;
import dev.marisol.services.store.replication.ReplicationMessage.Probe;
import dev.marisol.services.store.replication.ReplicationMessage.ProbeReply;
import io.microraft.RaftEndpoint;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The connections to the other replicas of the shard. */
final class Peers {
  private static final long PROBE_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private final Map<Member, RpcClient> clients = new LinkedHashMap<>();
  private final List<Member> members;

  /** Creates the clients. {@code onDisconnected} receives a peer whose connection has failed. */
  Peers(
      ReplicaIdentity identity,
      Topology topology,
      Environment.Replication environment,
      RandomGenerator random,
      Consumer<Member> onDisconnected) {
    for (int replica = 0; replica < identity.replicaCount(); replica++) {
      if (replica != identity.replica()) {
        Member peer = new Member(replica);
        RpcClient.Listener listener =
            new RpcClient.Listener() {
              @Override
              public void onDisconnected() {
                onDisconnected.accept(peer);
              }
            };
        int nodeIndex = topology.getStoreIndex(identity.shard(), replica);
        clients.put(
            peer,
            new RpcClient(
                environment.loop(), environment.transport(), random, nodeIndex, listener));
      }
    }
    members = List.copyOf(clients.keySet());
  }

  List<Member> getMembers() {
    return members;
  }

  RpcClient getClient(RaftEndpoint peer) {
    return requireNonNull(clients.get(peer));
  }

  /** Probes every peer once. A reply is matched to its call, so it cannot predate this one. */
  void probeAll(int minTerm, BiConsumer<Member, ProbeReply> onReply) {
    RequestContext context = RequestContext.DEFAULT;
    clients.forEach(
        (peer, client) ->
            client.call(
                new Probe(minTerm),
                context,
                PROBE_TIMEOUT_NANOS,
                new ReplyHandler() {
                  @Override
                  public void onReply(Message reply) {
                    if (reply instanceof ProbeReply probeReply) {
                      onReply.accept(peer, probeReply);
                    }
                  }

                  @Override
                  public void onFailure(CallFailure failure) {
                    // No caller depends on a single probe.
                  }
                }));
  }

  void broadcast(ReplicationMessage message) {
    clients.values().forEach(client -> client.send(message));
  }
}
