package dev.marisol.testbed.load;

import dev.marisol.controls.fairness.ClientIds;
import dev.marisol.testbed.load.JourneyScript.Continuation;
import dev.marisol.testbed.scenario.Placeholders;
import dev.marisol.testbed.scenario.Population;
import dev.marisol.testbed.scenario.ServiceSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * What a browser would keep during one journey through a user's service: cookies, extracted values
 * and the client's login. Confined to one loop.
 */
public final class ServiceSession {
  private static final String CLIENT_ID_HEADER = ClientIds.HEADER.toLowerCase(Locale.ROOT);

  /**
   * What all sessions of one event loop share.
   *
   * @param loginPageQuery what a redirect to the path of {@code login} must have to name its page
   */
  public record Context(
      ServiceSpec service,
      @Nullable RequestTemplate login,
      String loginPageQuery,
      ResultPages resultPages,
      LongSupplier idSupplier,
      LongSupplier nanoClock) {
    /** {@code templates} are those of {@code service}. */
    public static Context create(
        ServiceSpec service,
        List<RequestTemplate> templates,
        LongSupplier idSupplier,
        LongSupplier nanoClock) {
      return new Context(
          service,
          templates.stream()
              .filter(template -> template.getSpec().equals(service.login()))
              .findFirst()
              .orElse(null),
          findLoginPageQuery(service),
          new ResultPages(),
          idSupplier,
          nanoClock);
    }

    /**
     * A login's query is normally its input. A parameter without a placeholder selects the page if
     * another request gives it another value at the same path, as with {@code /app?page=login}. If
     * none does, all those of {@code /} or an index file do.
     */
    private static String findLoginPageQuery(ServiceSpec service) {
      ServiceSpec.RequestSpec login = service.login();
      if (login == null) {
        return "";
      }
      String path = StringUtils.substringBefore(login.path(), '?');
      List<String> otherParameters =
          service.requests().stream()
              .filter(other -> other.path().startsWith(path + "?"))
              .flatMap(Context::streamParameters)
              .toList();
      List<String> fixed =
          streamParameters(login).filter(parameter -> !parameter.contains("{")).toList();
      List<String> selectors =
          fixed.stream().filter(parameter -> hasOtherValue(otherParameters, parameter)).toList();
      return "?"
          + String.join(
              "&", selectors.isEmpty() && path.matches("/|.*/index\\.\\w+") ? fixed : selectors);
    }

    private static Stream<String> streamParameters(ServiceSpec.RequestSpec request) {
      return Stream.of(StringUtils.split(StringUtils.substringAfter(request.path(), '?'), '&'));
    }

    private static boolean hasOtherValue(List<String> parameters, String parameter) {
      String prefix = StringUtils.substringBefore(parameter, '=') + "=";
      return parameters.stream()
          .anyMatch(other -> other.startsWith(prefix) && !other.equals(parameter));
    }

    /** Returns the path of the service's URL, which precedes that of each request. */
    String getBasePath() {
      return service.urls().get(0).getRawPath();
    }
  }

  /** The result of the latest login of one client, which is all that its journeys share. */
  static final class Client {
    private CookieJar loginCookies = new CookieJar();
    private Map<String, String> loginValues = Map.of();
    private int loginCount;
  }

  private final Context context;
  private final Client client;
  private final Map<String, String> values = new HashMap<>();
  private final CookieJar cookies = new CookieJar();

  /** Those that a login of this journey has received so far. */
  private @Nullable CookieJar newLoginCookies;

  /** Null between steps. */
  private @Nullable ServiceStep step;

  /** The number and the values of the client's login that this journey uses. */
  private int adoptedLoginCount;

  private Map<String, String> loginValues = Map.of();

  /** Creates the session of a client that has no other. */
  public ServiceSession(Context context) {
    this(context, new Client());
  }

  ServiceSession(Context context, Client client) {
    this.context = context;
    this.client = client;
    values.put(Placeholders.JOURNEY_ID, Long.toString(context.idSupplier().getAsLong()));
  }

  /** Begins a step of {@code template}, or refreshes the step that has no answer yet. */
  public ServiceStep startStep(RequestTemplate template, int keyRank) {
    if (step == null) {
      step = new ServiceStep(this, template, keyRank);
    } else {
      step.prepareRefresh();
    }
    return step;
  }

  /** Ends the current step, which {@code answer} has answered. */
  public Continuation finishStep(ServiceReply answer) {
    ServiceSpec.RequestSpec kind = Objects.requireNonNull(step).getKind();
    step = null;
    boolean isRefused =
        !kind.expected().isPrimaryStatus(answer.response().statusCode())
            && (kind.critical() || !kind.extractions().isEmpty());
    return isRefused ? Continuation.STOP : Continuation.ADVANCE;
  }

  Context getContext() {
    return context;
  }

  boolean hasLogin() {
    return client.loginCount > 0;
  }

  /** Returns whether a journey of this client has logged in since {@link #adoptLogin}. */
  boolean hasNewerLogin() {
    return client.loginCount != adoptedLoginCount;
  }

  /** Takes over the values and cookies of the client's latest login. */
  void adoptLogin() {
    if (hasNewerLogin()) {
      adoptedLoginCount = client.loginCount;
      loginValues = client.loginValues;
      cookies.copyCookies(client.loginCookies);
    }
  }

  /** Returns the values of the placeholders other than {@code {key}} and {@code {id}}. */
  Map<String, String> collectValues(long clientId) {
    Map<String, String> allValues = new HashMap<>(loginValues);
    allValues.putAll(values);
    allValues.put(Placeholders.CLIENT_ID, Long.toString(clientId));
    allValues.put(Placeholders.CLIENT_INDEX, Long.toString(Population.getClientIndex(clientId)));
    return allValues;
  }

  /**
   * Adds the identity and the cookies to the {@code headers} of a request for {@code target} that
   * is about to be sent. A header of the scenario replaces {@code Client-Id}.
   */
  void addHeaders(Map<String, String> headers, String target, long clientId) {
    headers.putIfAbsent(CLIENT_ID_HEADER, Long.toString(clientId));
    String cookieHeader = cookies.formatHeader(target, context.nanoClock().getAsLong());
    if (!cookieHeader.isEmpty()) {
      headers.merge("cookie", cookieHeader, (fixed, stored) -> fixed + "; " + stored);
    }
  }

  /** Keeps the cookies and values of the {@code reply} to a request of {@code template}. */
  void storeReply(RequestTemplate template, String target, ServiceReply reply) {
    boolean isLogin = template.equals(context.login());
    if (isLogin && newLoginCookies == null) {
      newLoginCookies = new CookieJar();
    }
    long nowNanos = context.nanoClock().getAsLong();
    for (String header : reply.details().cookies()) {
      cookies.storeCookie(header, target, nowNanos);
      if (isLogin && newLoginCookies != null) {
        newLoginCookies.storeCookie(header, target, nowNanos);
      }
    }
    if (!reply.isAnswer()) {
      return;
    }
    if (!isLogin) {
      values.putAll(reply.details().values());
    } else if (template.getSpec().expected().isPrimaryStatus(reply.response().statusCode())) {
      client.loginValues = reply.details().values();
      client.loginCookies = Objects.requireNonNull(newLoginCookies);
      client.loginCount++;
    }
    newLoginCookies = null;
  }
}
