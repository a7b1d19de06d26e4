package dev.marisol.controls.servlet;

import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.ShedReason;
import dev.marisol.controls.fairness.TicketHeaders;
import dev.marisol.controls.fairness.WaitingRoom;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;

/** Answers a request that was shed. It runs under overload, so it must be cheap. */
@FunctionalInterface
public interface ShedResponder {
  /**
   * Sends 429 with {@code Retry-After} and an {@code application/problem+json} body. Tomcat closes
   * the connection after a 503, which would make each shed cost a TLS handshake.
   */
  ShedResponder DEFAULT =
      (request, response, reason) -> {
        response.setIntHeader("Retry-After", 1);
        ProblemWriter.writeProblem(response, 429, "shed", reason.getName());
      };

  /** Writes {@code response}, which is not committed. */
  void sendResponse(HttpServletRequest request, HttpServletResponse response, ShedReason reason)
      throws IOException;

  /** Sends 429 with a ticket, to a client that a {@link WaitingRoom} has not admitted. */
  default void sendWait(
      HttpServletRequest request, HttpServletResponse response, WaitingRoom.Wait wait)
      throws IOException {
    response.setStatus(429);
    byte[] body =
        TicketHeaders.writeWait(wait, request.getMethod(), request::getHeader, response::addHeader);
    response.getOutputStream().write(body);
  }

  /**
   * Replaces what a handler has written with the shed response, and returns true. Behind an {@link
   * AdmissionFilter}, a request that may have had an effect gets 504 instead. Returns false if
   * {@code failure} was not caused by a {@link ShedException}, {@code response} is committed, or
   * {@code request} is an include, which cannot set the status.
   */
  default boolean tryReplaceResponse(
      HttpServletRequest request, HttpServletResponse response, Throwable failure)
      throws IOException {
    ShedReason reason = ShedException.findReason(failure);
    if (reason == null
        || response.isCommitted()
        || request.getDispatcherType() == DispatcherType.INCLUDE) {
      return false;
    }
    ResponseOutcome outcome = ResponseOutcome.find(request);
    if (outcome == null) {
      ProblemWriter.discardBody(response);
      sendResponse(request, response, reason);
      return true;
    }
    outcome.record.recordException(reason);
    return outcome.isReplaced();
  }
}
