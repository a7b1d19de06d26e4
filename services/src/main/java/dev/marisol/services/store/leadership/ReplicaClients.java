package dev.marisol.services.store.leadership;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.runtime.rpc.RpcClient;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.settings.Topology;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Reaches the other replicas of a shard as callers do, on their query ports. */
public final class ReplicaClients {
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(2);

  private final Map<Integer, RpcClient> clients = new TreeMap<>();

  public ReplicaClients(Topology topology, int nodeIndex, Environment environment) {
    for (int replica = 0; replica < topology.replicas(); replica++) {
      int otherIndex = topology.getStoreIndex(topology.getShard(nodeIndex), replica);
      if (otherIndex != nodeIndex) {
        clients.put(replica, new RpcClient(environment, otherIndex));
      }
    }
  }

  public void openConnections() {
    clients.values().forEach(RpcClient::connectIfIdle);
  }

  /** Sends every other replica a message that has no reply. */
  public void broadcast(Message message) {
    clients.values().forEach(client -> client.send(message));
  }

  /** Sends a message that has no reply, if {@code replica} is one of the others. */
  public void send(int replica, Message message) {
    RpcClient client = clients.get(replica);
    if (client != null) {
      client.send(message);
    }
  }

  public Set<Integer> getReplicas() {
    return clients.keySet();
  }

  /** Passes {@code onReply} the reply, or {@link Refusal#UNAVAILABLE} if the call fails. */
  public void call(int replica, Message request, Consumer<Message> onReply) {
    requireNonNull(clients.get(replica))
        .call(
            request,
            RequestContext.DEFAULT,
            CALL_TIMEOUT_NANOS,
            ReplyHandler.of(onReply, failure -> onReply.accept(Refusal.UNAVAILABLE)));
  }
}
