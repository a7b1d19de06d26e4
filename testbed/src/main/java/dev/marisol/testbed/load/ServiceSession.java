package dev.marisol.testbed.load;

import dev.marisol.controls.fairness.ClientIds;
import dev.marisol.runtime.Message;
import dev.marisol.testbed.load.JourneyScript.Continuation;
import dev.marisol.testbed.scenario.Placeholders;
import dev.marisol.testbed.scenario.Population;
import dev.marisol.testbed.scenario.ServiceSpec;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One journey through a user's service, as a browser would make it. A step may take several
 * requests: a login if the client lacks a token or gets a 401, and one for each redirect. They all
 * have the step's {@code {id}}, as does a refresh. Confined to one loop.
 */
public final class ServiceSession {
  private static final String CLIENT_ID_HEADER = ClientIds.HEADER.toLowerCase(Locale.ROOT);
  private static final Set<Integer> BODY_KEEPING_STATUS_CODES = Set.of(307, 308);

  /**
   * What all sessions of one event loop share.
   *
   * @param origins the URLs to which a redirect is followed
   * @param basePath the path of the service's URL, to which cookies refer
   */
  public record Context(
      @Nullable RequestTemplate login,
      List<URI> origins,
      String basePath,
      LongSupplier idSupplier,
      LongSupplier nanoClock) {
    /** {@code templates} are those of {@code service}. */
    public static Context create(
        ServiceSpec service,
        List<RequestTemplate> templates,
        LongSupplier idSupplier,
        LongSupplier nanoClock) {
      return new Context(
          templates.stream()
              .filter(template -> template.getSpec().name().equals(service.loginName()))
              .findFirst()
              .orElse(null),
          Stream.concat(service.urls().stream(), service.redirectOrigins().stream()).toList(),
          service.urls().get(0).getRawPath(),
          idSupplier,
          nanoClock);
    }
  }

  /** The result of the latest login of one client, which is all that its journeys share. */
  static final class Client {
    private CookieJar loginCookies = new CookieJar();
    private Map<String, String> loginValues = Map.of();
    private int loginCount;
  }

  /** A request without the parts that differ between its attempts. It never prints its values. */
  public static final class Request implements Message {
    private final Exchange exchange;
    private final Map<String, String> values;
    private final String cookieHeader;
    private final SessionRules rules;

    private Request(
        Exchange exchange, Map<String, String> values, String cookieHeader, SessionRules rules) {
      this.exchange = exchange;
      this.values = values;
      this.cookieHeader = cookieHeader;
      this.rules = rules;
    }

    ServiceSpec.RequestSpec getKind() {
      return exchange.template().getSpec();
    }

    /** Returns one attempt. A header of the scenario replaces {@code Client-Id}. */
    public ServiceRequest createAttempt(long clientId, @Nullable String ticket) {
      Map<String, String> allValues = new HashMap<>(values);
      allValues.put(Placeholders.CLIENT_ID, Long.toString(clientId));
      allValues.put(Placeholders.CLIENT_INDEX, Long.toString(Population.getClientIndex(clientId)));
      ServiceRequest original =
          exchange.template().createRequest(exchange.keyRank(), exchange.id(), allValues);
      Map<String, String> headers = new HashMap<>(original.headers());
      headers.putIfAbsent(CLIENT_ID_HEADER, Long.toString(clientId));
      if (ticket != null) {
        headers.put(ServiceRequest.TICKET_HEADER, ticket);
      }
      if (!cookieHeader.isEmpty()) {
        headers.merge("cookie", cookieHeader, (fixed, stored) -> fixed + "; " + stored);
      }
      if (exchange.isChangedToGet()) {
        headers.remove("content-type");
      }
      return new ServiceRequest(
          original.kind(),
          original.id(),
          exchange.isChangedToGet() ? "GET" : original.method(),
          Objects.requireNonNullElse(exchange.redirectTarget(), original.path()),
          headers,
          exchange.isChangedToGet() ? "" : original.body(),
          original.expectedBody(),
          rules);
    }
  }

  /** A step or a login, and where its redirects have led so far. */
  private record Exchange(
      RequestTemplate template,
      int keyRank,
      long id,
      @Nullable String redirectTarget,
      int redirectCount,
      boolean isChangedToGet) {
    Exchange(RequestTemplate template, int keyRank, long id) {
      this(template, keyRank, id, null, 0, false);
    }

    /** Changes the method as the Fetch standard does. */
    Exchange followRedirect(int statusCode, String target) {
      String method = template.getSpec().method();
      boolean changesToGet =
          statusCode == HttpURLConnection.HTTP_SEE_OTHER
              ? !method.equals("HEAD")
              : method.equals("POST") && !BODY_KEEPING_STATUS_CODES.contains(statusCode);
      return new Exchange(
          template, keyRank, id, target, redirectCount + 1, isChangedToGet || changesToGet);
    }
  }

  private final Context context;
  private final Client client;
  private final Map<String, String> values = new HashMap<>();

  private final CookieJar cookies = new CookieJar();

  /** Those that a login of this journey has received so far. */
  private @Nullable CookieJar newLoginCookies;

  /** Null between steps. */
  private @Nullable Exchange step;

  /** A login that the step waits for. */
  private @Nullable Exchange login;

  /** The target of the request that has no answer yet. */
  private @Nullable String openTarget;

  private int loginCountAtRequest;
  private boolean hasRenewedLogin;

  /** Creates the session of a client that has no other. */
  public ServiceSession(Context context) {
    this(context, new Client());
  }

  ServiceSession(Context context, Client client) {
    this.context = context;
    this.client = client;
    values.put(Placeholders.JOURNEY_ID, Long.toString(context.idSupplier().getAsLong()));
  }

  /**
   * Returns the next request of the current step. Between steps, begins one of {@code template}.
   */
  public Request createRequest(RequestTemplate template, int keyRank) {
    if (step == null) {
      step = new Exchange(template, keyRank, context.idSupplier().getAsLong());
      hasRenewedLogin = false;
    } else if (openTarget != null && login == null) {
      // The step has failed, and its refresh may log in again.
      hasRenewedLogin = false;
    }
    RequestTemplate loginTemplate = context.login();
    boolean mayLogIn = loginTemplate != null && !loginTemplate.equals(step.template());
    if (loginTemplate != null
        && mayLogIn
        && client.loginCount == 0
        && step.template().usesValuesOf(loginTemplate)) {
      startLogin(step);
    }
    Exchange exchange = login == null ? step : login;
    Map<String, String> allValues = new HashMap<>(client.loginValues);
    allValues.putAll(values);
    String redirectTarget = exchange.redirectTarget();
    openTarget =
        redirectTarget != null
            ? redirectTarget
            : context.basePath()
                + exchange.template().createPath(keyRank, exchange.id(), allValues);
    if (loginCountAtRequest != client.loginCount) {
      loginCountAtRequest = client.loginCount;
      cookies.copyCookies(client.loginCookies);
    }
    return new Request(
        exchange,
        allValues,
        cookies.formatHeader(openTarget, context.nanoClock().getAsLong()),
        new SessionRules(
            context.origins(),
            exchange.redirectCount(),
            mayLogIn && login == null && !hasRenewedLogin));
  }

  /** Receives the answer to the last request. */
  public Continuation onAnswer(ServiceReply reply) {
    Exchange answered = Objects.requireNonNull(login == null ? step : login);
    ServiceReply.Details details = reply.details();
    String target = Objects.requireNonNull(openTarget);
    openTarget = null;
    if (newLoginCookies == null && answered.template().equals(context.login())) {
      newLoginCookies = new CookieJar();
    }
    long nowNanos = context.nanoClock().getAsLong();
    for (String header : details.cookies()) {
      cookies.storeCookie(header, target, nowNanos);
      if (newLoginCookies != null) {
        newLoginCookies.storeCookie(header, target, nowNanos);
      }
    }
    int statusCode = reply.response().statusCode();
    if (details.redirectTarget() != null) {
      Exchange redirected = answered.followRedirect(statusCode, details.redirectTarget());
      if (login == null) {
        step = redirected;
      } else {
        login = redirected;
      }
      return Continuation.RESEND;
    }
    if (details.needsLogin()) {
      // Another journey of this client may have logged in since the request was sent.
      if (client.loginCount == loginCountAtRequest) {
        hasRenewedLogin = true;
        startLogin(answered);
      }
      return Continuation.RESEND;
    }
    return finishExchange(answered.template(), statusCode, details.values());
  }

  private Continuation finishExchange(
      RequestTemplate template, int statusCode, Map<String, String> extractedValues) {
    ServiceSpec.RequestSpec kind = template.getSpec();
    boolean isPrimary = kind.expected().isPrimaryStatus(statusCode);
    if (!template.equals(context.login())) {
      values.putAll(extractedValues);
    } else if (isPrimary) {
      client.loginValues = extractedValues;
      client.loginCookies = Objects.requireNonNull(newLoginCookies);
      client.loginCount++;
    }
    newLoginCookies = null;
    if (login != null) {
      login = null;
      return isPrimary ? Continuation.RESEND : Continuation.FAIL;
    }
    step = null;
    boolean isRefused = !isPrimary && (kind.critical() || !kind.extractions().isEmpty());
    return isRefused ? Continuation.STOP : Continuation.ADVANCE;
  }

  private void startLogin(Exchange waitingStep) {
    if (login == null) {
      login =
          new Exchange(
              Objects.requireNonNull(context.login()),
              waitingStep.keyRank(),
              context.idSupplier().getAsLong());
    }
  }
}
