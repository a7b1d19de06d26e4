package dev.marisol.testbed.load;

import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.history.ServiceResponse;
import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.Queued;
import java.net.HttpURLConnection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The response of a user's service, and whether it is one that its request expects.
 *
 * @param bodyProblem why the body is no answer; empty if it is one, or was not checked
 */
public record ServiceReply(
    ServiceResponse response, boolean isAnswer, String bodyProblem, Details details)
    implements Message {
  private static final int TOO_MANY_REQUESTS = 429;

  /**
   * What a session takes from a response. It may hold secrets, so it never prints them.
   *
   * @param values the extracted values, by name
   * @param cookies the values of {@code Set-Cookie}
   * @param redirect the redirect that is to be followed
   * @param needsLogin whether the client is to log in and send the request again
   * @param queued the ticket of a waiting room
   */
  record Details(
      Map<String, String> values,
      List<String> cookies,
      SessionRules.@Nullable Redirect redirect,
      boolean needsLogin,
      @Nullable Queued queued) {
    static final Details NONE = new Details(Map.of(), List.of(), null, false, null);

    /** Returns whether the request needs a further one to take effect. */
    boolean isIntermediate() {
      return redirect != null || needsLogin;
    }

    @Override
    public String toString() {
      return "values " + values.keySet();
    }
  }

  /** Creates the reply to a request that belongs to no session. */
  public ServiceReply(ServiceResponse response, boolean isAnswer, String bodyProblem) {
    this(response, isAnswer, bodyProblem, Details.NONE);
  }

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
