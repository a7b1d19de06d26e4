package dev.marisol.services.call;

import dev.marisol.controls.client.Outcome;
import dev.marisol.controls.client.Protocol;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.BookSeat;

/** What the replies between nodes mean to the client stack. */
public enum ChainProtocol implements Protocol<Message> {
  INSTANCE;

  @Override
  public Outcome classifyReply(Message reply) {
    if (!(reply instanceof Refusal refusal)) {
      return Outcome.ANSWERED;
    }
    return switch (refusal) {
      case SHED, LOCAL_SHED -> Outcome.SHED;
      case STALE, UNAVAILABLE -> Outcome.FAILED;
      case OUTCOME_UNKNOWN -> Outcome.UNKNOWN;
      case NOT_FORWARDED -> Outcome.NOT_FORWARDED;
    };
  }

  @Override
  public Message createRefusal(Outcome outcome) {
    return switch (outcome) {
      case SHED -> Refusal.SHED;
      case FAILED -> Refusal.UNAVAILABLE;
      case UNKNOWN -> Refusal.OUTCOME_UNKNOWN;
      case NOT_FORWARDED -> Refusal.NOT_FORWARDED;
      case ANSWERED -> throw new IllegalArgumentException("outcome ANSWERED is not a refusal");
    };
  }

  /** Returns the refusal that is true of {@code request} after {@code failure}. */
  static Refusal toRefusal(Message request, CallFailure failure) {
    return switch (failure) {
      case NOT_SENT, NO_LOCAL_SOCKET -> Refusal.NOT_FORWARDED;
      case CONNECTION_LOST, TIMEOUT ->
          request instanceof BookSeat ? Refusal.OUTCOME_UNKNOWN : Refusal.UNAVAILABLE;
    };
  }
}
