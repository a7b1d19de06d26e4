package dev.marisol.testbed.load;

import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.history.ServiceResponse;
import dev.marisol.runtime.Message;
import java.net.HttpURLConnection;

/**
 * The response of a user's service, and whether it is one that its request expects.
 *
 * @param bodyProblem why the body is no answer; empty if it is one, or was not checked
 */
public record ServiceReply(ServiceResponse response, boolean isAnswer, String bodyProblem)
    implements Message {
  private static final int TOO_MANY_REQUESTS = 429;

  public String getLabel() {
    return response.getLabel(getOutcome(false));
  }

  Outcome getOutcome(boolean critical) {
    if (isAnswer) {
      return critical ? Outcome.BOOKED : Outcome.AVAILABILITY;
    }
    return response.statusCode() == TOO_MANY_REQUESTS
            || response.statusCode() == HttpURLConnection.HTTP_UNAVAILABLE
        ? Outcome.SHED
        : Outcome.SERVER_ERROR;
  }
}
