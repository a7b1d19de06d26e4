package dev.marisol.services.store.replication;

import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.IncarnationVector;
import dev.marisol.services.store.replication.ReplicationMessage.Response;
import dev.marisol.services.store.replication.ReplicationMessage.Result;
import io.microraft.impl.RaftNodeImpl;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;

/** The one path of a {@link RaftSession}'s requests and responses. */
final class RaftCalls {
  /** Receives a response, unless either side has left the term of the request. */
  @FunctionalInterface
  interface ResponseHandler {
    /**
     * Handles {@code result}.
     *
     * @param isCountable whether a vote or an acknowledgement may count toward a majority
     */
    void onResponse(Result result, IncarnationVector sender, boolean isCountable);
  }

  private final RaftNodeImpl node;
  private final ReplicaContext context;
  private final Members members;
  private final RestartDetector restarts;
  private final RaftStoreAdapter store;
  private final Map<Member, Long> syncNanosByMember = new HashMap<>();
  private final Executor sessionExecutor;

  /** {@code sessionExecutor} runs a task at once, or drops it if the session has ended. */
  RaftCalls(
      RaftNodeImpl node,
      ReplicaContext context,
      RestartDetector restarts,
      RaftStoreAdapter store,
      Executor sessionExecutor) {
    this.store = store;
    this.node = node;
    this.context = context;
    this.members = context.members();
    this.restarts = restarts;
    this.sessionExecutor = sessionExecutor;
  }

  void sendRequest(Member member, ReplicationMessage request, ResponseHandler handler) {
    int term = node.state().term();
    long epoch = restarts.getEpoch();
    if (!(request instanceof ReplicationMessage.RequestVote)) {
      context.silences().recordRequest(member, context.loop().nanoTime());
    }
    members.sendRequest(
        member,
        request,
        response ->
            sessionExecutor.execute(
                () -> {
                  if (response.term() > node.state().term()) {
                    node.toFollower(response.term());
                  }
                  context.silences().recordResponse(member);
                  syncNanosByMember.put(member, response.syncNanos());
                  restarts.recordRestartToken(member, response.restartToken());
                  if (term == node.state().term()) {
                    handler.onResponse(
                        response.result(), response.sender(), epoch == restarts.getEpoch());
                  }
                }));
  }

  /** Returns the sync time that {@code member} last reported. */
  long getSyncNanos(Member member) {
    return syncNanosByMember.getOrDefault(member, 0L);
  }

  void sendResponse(Responder responder, Result result) {
    responder.reply(
        new Response(
            members.getMembership().getVector(),
            restarts.getRestartToken(),
            node.state().term(),
            store.getSyncNanos(),
            result));
  }
}
