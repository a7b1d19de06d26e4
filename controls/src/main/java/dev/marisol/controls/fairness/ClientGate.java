package dev.marisol.controls.fairness;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link ClientRanker} and a {@link WaitingRoom} to a server's requests, ahead of its
 * admission control. Thread-safe.
 *
 * <pre>{@code
 * ClientGate.Decision decision = clients.admitRequest(clientId, ticket, context);
 * if (decision.getWait() != null) return sendWait(decision.getWait());
 * try (Permit permit = gate.acquire(new AdmissionRequest(context.withPriority(decision.getPriority())))) {
 *   if (!permit.isGranted()) return sendWaitOrShed(decision.recordShed(context.deadline()));
 *   handleRequest();
 *   decision.recordAnswer(context.deadline());
 * }
 * }</pre>
 *
 * @param ranker null to keep every request's priority
 * @param room null to make no client wait
 */
public record ClientGate(@Nullable ClientRanker ranker, @Nullable WaitingRoom room) {
  /**
   * Counts a request, and decides on it. An exempt request is neither ranked nor made to wait.
   *
   * @param ticket the latest that the client has received, if any
   * @param context has the priority that the request would have without this gate
   */
  public Decision admitRequest(
      long clientId, @Nullable CharSequence ticket, RequestContext context) {
    Priority priority = context.priority();
    Priority ranked = ranker == null ? priority : ranker.rankRequest(clientId, priority);
    if (room == null || priority.equals(Priority.EXEMPT)) {
      return new Decision(clientId, ranked, null, null, /* isNewlyAdmitted= */ false);
    }
    // A concurrent request of this client must not be counted between the two calls.
    synchronized (room) {
      WaitingRoom.Wait wait = room.findWait(clientId, ticket, ranked, context.isRetry());
      return new Decision(
          clientId, ranked, room, wait, wait == null && room.isNewlyAdmitted(clientId));
    }
  }

  /** The decision on one request. If it has no wait, report its answer or its shed. */
  public final class Decision {
    private final long clientId;
    private final Priority priority;
    private final @Nullable WaitingRoom requestRoom;
    private final WaitingRoom.@Nullable Wait wait;
    private final boolean isNewlyAdmitted;

    private Decision(
        long clientId,
        Priority priority,
        @Nullable WaitingRoom requestRoom,
        WaitingRoom.@Nullable Wait wait,
        boolean isNewlyAdmitted) {
      this.isNewlyAdmitted = isNewlyAdmitted;
      this.clientId = clientId;
      this.priority = priority;
      this.requestRoom = requestRoom;
      this.wait = wait;
    }

    /** Returns the priority with which to execute the request. */
    public Priority getPriority() {
      return priority;
    }

    /** Returns the reply to send in place of executing the request, or null if it is admitted. */
    public WaitingRoom.@Nullable Wait getWait() {
      return wait;
    }

    /**
     * Returns a ticket that passes at every server, if this request has admitted its client during
     * an overload. Add it to the response where a client's requests reach several servers.
     */
    public @Nullable String findAdmissionTicket() {
      return requestRoom == null || wait != null
          ? null
          : requestRoom.findAdmissionTicket(clientId, isNewlyAdmitted);
    }

    /** Reports that the request was answered. {@code deadline} must date from its arrival. */
    public void recordAnswer(Deadline deadline) {
      if (requestRoom != null) {
        requestRoom.recordAnswer(priority, deadline);
      }
    }

    /**
     * Reports that the request was shed without being executed. Returns the reply to send in place
     * of the shed, if any.
     */
    public WaitingRoom.@Nullable Wait recordShed(Deadline deadline) {
      WaitingRoom.Wait shedWait =
          requestRoom == null ? null : requestRoom.recordShed(clientId, priority, deadline);
      if (ranker != null) {
        // A client that is asked to return is not counted for it.
        ranker.recordShed(shedWait == null ? clientId : ClientIds.ANONYMOUS);
      }
      return shedWait;
    }
  }
}
