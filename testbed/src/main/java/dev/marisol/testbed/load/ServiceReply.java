package dev.marisol.testbed.load;

import dev.marisol.checker.history.Outcome;
import dev.marisol.runtime.Message;
import java.net.HttpURLConnection;

/** The response of a user's service, which is judged by its status alone. */
public record ServiceReply(int statusCode) implements Message {
  private static final int TOO_MANY_REQUESTS = 429;

  /** A conflict is an answer, as the chain's {@code seat_taken} is. */
  public boolean isAnswer() {
    return statusCode < HttpURLConnection.HTTP_BAD_REQUEST
        || statusCode == HttpURLConnection.HTTP_CONFLICT;
  }

  Outcome getOutcome(boolean critical) {
    if (isAnswer()) {
      return critical ? Outcome.BOOKED : Outcome.AVAILABILITY;
    }
    return statusCode == TOO_MANY_REQUESTS || statusCode == HttpURLConnection.HTTP_UNAVAILABLE
        ? Outcome.SHED
        : Outcome.SERVER_ERROR;
  }
}
