package dev.marisol.testbed.load;

import dev.marisol.checker.history.ServiceResponse;
import dev.marisol.checker.history.ServiceResponse.Stage;
import dev.marisol.runtime.Message;
import dev.marisol.testbed.scenario.ServiceSpec;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * One request of a rider who has a {@link ServiceSession}. It counts once, by its final response,
 * although an attempt may take several HTTP requests: a login if the client lacks a token or has it
 * rejected, the resend after that, and one for each redirect. {@link StepCaller} sends them. All
 * but the login have the same {@code {id}}, as do retries and refreshes.
 *
 * <p>Attempts must not overlap. Confined to one loop.
 */
public final class ServiceStep implements Message {
  private static final Set<Integer> BODY_KEEPING_STATUS_CODES = Set.of(307, 308);

  /** Bounds the resends with the tokens that the client's other journeys keep renewing. */
  private static final int MAX_REJECTION_COUNT = 10;

  /** What a rider's client is given for one attempt. {@code ticket} is that of a waiting room. */
  public record Attempt(ServiceStep step, long clientId, @Nullable String ticket)
      implements Message {}

  /**
   * The step's own request or a login, and where its redirects have led so far.
   *
   * @param urlIndex the URL of the service that a redirect has named, if any
   */
  private record Exchange(
      RequestTemplate template,
      long id,
      @Nullable String redirectTarget,
      OptionalInt urlIndex,
      int redirectCount,
      boolean isChangedToGet) {
    Exchange(RequestTemplate template, long id) {
      this(template, id, null, OptionalInt.empty(), 0, false);
    }

    /** Changes the method as the Fetch standard does. */
    Exchange followRedirect(int statusCode, SessionRules.Redirect redirect) {
      String method = template.getSpec().method();
      boolean changesToGet =
          statusCode == HttpURLConnection.HTTP_SEE_OTHER
              ? !method.equals("GET") && !method.equals("HEAD")
              : method.equals("POST") && !BODY_KEEPING_STATUS_CODES.contains(statusCode);
      return new Exchange(
          template,
          id,
          redirect.target(),
          redirect.urlIndex().isPresent() ? redirect.urlIndex() : urlIndex,
          redirectCount + 1,
          isChangedToGet || changesToGet);
    }
  }

  private final ServiceSession session;
  private final int keyRank;

  /** Null if the scenario has none, or if the step is itself the login. */
  private final @Nullable RequestTemplate loginTemplate;

  /** The responses of the latest attempt that led to a further HTTP request. */
  private final List<ServiceResponse> earlierResponses = new ArrayList<>(0);

  /** The step's own request. */
  private final Exchange start;

  /**
   * Where a retry begins: at {@link #start}, since the target of a redirect may be an error page
   * whose later success would not show that a write has taken effect. It is the write's result
   * after a 303, or after a 302 to one of the {@link ResultPages}. The write is then not repeated
   * unless a rejection follows.
   */
  private Exchange retryStart;

  /** The target of the 302 that the write has got in the latest attempt, if any. */
  private @Nullable String writeRedirectTarget;

  private Exchange current;

  /** A login that the step waits for. */
  private @Nullable Exchange login;

  /** The path and query of the latest HTTP request. */
  private String target = "";

  private int rejectionCount;
  private boolean hasRenewedLogin;

  ServiceStep(ServiceSession session, RequestTemplate template, int keyRank) {
    this.session = session;
    this.keyRank = keyRank;
    ServiceSession.Context context = session.getContext();
    loginTemplate = template.equals(context.login()) ? null : context.login();
    start = new Exchange(template, context.idSupplier().getAsLong());
    retryStart = start;
    current = start;
    if (loginTemplate != null && !session.hasLogin() && template.usesValuesOf(loginTemplate)) {
      startLogin();
    }
  }

  ServiceSpec.RequestSpec getKind() {
    return start.template().getSpec();
  }

  /** The step has failed, and the rider's refresh may log in again. */
  void prepareRefresh() {
    rejectionCount = 0;
    hasRenewedLogin = false;
  }

  void startAttempt() {
    earlierResponses.clear();
    writeRedirectTarget = null;
    current = retryStart;
    if (login != null) {
      login = session.hasNewerLogin() ? null : new Exchange(login.template(), login.id());
    }
  }

  /** Returns the URL that the next HTTP request must go to, if a redirect has named one. */
  OptionalInt getUrlIndex() {
    return getExchange().urlIndex();
  }

  /** Returns the next HTTP request of the attempt. */
  ServiceRequest createRequest(long clientId, @Nullable String ticket) {
    Exchange exchange = getExchange();
    if (exchange.redirectCount() == 0) {
      // With a newer login, the redirects of a rejected write could lead to a page that passes.
      session.adoptLogin();
    }
    Map<String, String> values = session.collectValues(clientId);
    ServiceRequest original = exchange.template().createRequest(keyRank, exchange.id(), values);
    String redirectTarget = exchange.redirectTarget();
    target =
        redirectTarget != null
            ? redirectTarget
            : session.getContext().getBasePath() + original.path();
    Map<String, String> headers = new HashMap<>(original.headers());
    session.addHeaders(headers, target, clientId);
    if (ticket != null) {
      headers.put(ServiceRequest.TICKET_HEADER, ticket);
    }
    if (exchange.isChangedToGet()) {
      headers.remove("content-type");
    }
    ServiceSpec service = session.getContext().service();
    return new ServiceRequest(
        original.kind(),
        original.id(),
        exchange.isChangedToGet() ? "GET" : original.method(),
        Objects.requireNonNullElse(redirectTarget, original.path()),
        headers,
        exchange.isChangedToGet() ? "" : original.body(),
        original.expectedBody(),
        new SessionRules(
            service.urls(),
            service.redirectOrigins(),
            findLoginPage(values),
            exchange.redirectCount(),
            loginTemplate != null
                && getStage() == Stage.REQUEST
                && rejectionCount < MAX_REJECTION_COUNT,
            getStage()));
  }

  /** A login may itself pass through the login page, so for it there is none. */
  private @Nullable String findLoginPage(Map<String, String> values) {
    ServiceSession.Context context = session.getContext();
    if (getExchange().template().equals(context.login())) {
      return null;
    }
    if (context.service().loginPage() != null) {
      return context.service().loginPage().toString();
    }
    return loginTemplate == null
        ? null
        : context.getBasePath()
            + StringUtils.substringBefore(
                loginTemplate.createPath(keyRank, start.id(), values), '?')
            + context.loginPageQuery();
  }

  /** Receives the reply to the latest HTTP request, and returns whether another has to follow. */
  boolean onReply(ServiceReply reply) {
    ServiceReply.Details details = reply.details();
    if (!reply.isAnswer() && !details.isIntermediate()) {
      return false;
    }
    session.storeReply(getExchange().template(), target, reply);
    if (details.redirect() != null) {
      followRedirect(reply.response().statusCode(), details.redirect());
    } else if (details.needsLogin()) {
      rejectionCount++;
      writeRedirectTarget = null;
      retryStart = start;
      current = start;
      if (!session.hasNewerLogin()) {
        hasRenewedLogin = true;
        startLogin();
      }
    } else if (login != null) {
      login = null;
    } else {
      if (writeRedirectTarget != null) {
        session.getContext().resultPages().recordAnswer(getKind(), writeRedirectTarget);
      }
      return false;
    }
    earlierResponses.add(reply.response());
    return true;
  }

  /**
   * Returns the record of the latest attempt, which ended with {@code lastReply} or without any.
   */
  ServiceResponse describeAttempt(@Nullable ServiceReply lastReply) {
    ServiceResponse last =
        lastReply == null
            ? new ServiceResponse(0, ServiceResponse.Defect.NONE, getStage())
            : lastReply.response();
    return last.withEarlierResponses(earlierResponses);
  }

  private void followRedirect(int statusCode, SessionRules.Redirect redirect) {
    if (login != null) {
      login = login.followRedirect(statusCode, redirect);
      return;
    }
    Exchange next = current.followRedirect(statusCode, redirect);
    if (next.isChangedToGet() && !current.isChangedToGet()) {
      if (statusCode == HttpURLConnection.HTTP_SEE_OTHER) {
        retryStart = next;
      } else if (statusCode == HttpURLConnection.HTTP_MOVED_TEMP) {
        writeRedirectTarget = redirect.target();
        if (session.getContext().resultPages().isResultPage(getKind(), redirect.target())) {
          retryStart = next;
        }
      }
    }
    current = next;
  }

  private void startLogin() {
    login =
        new Exchange(
            Objects.requireNonNull(loginTemplate), session.getContext().idSupplier().getAsLong());
  }

  private Exchange getExchange() {
    return login == null ? current : login;
  }

  private Stage getStage() {
    return login != null ? Stage.LOGIN : hasRenewedLogin ? Stage.RESEND : Stage.REQUEST;
  }
}
