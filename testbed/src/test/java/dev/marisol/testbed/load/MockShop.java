package dev.marisol.testbed.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.Caller;
import io.netty.handler.codec.http.QueryStringDecoder;
import it.unimi.dsi.fastutil.HashCommon;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A service on a simulated clock that logs what it did for each {@code id} of a query. It knows
 * nothing of riders, attempts or steps.
 *
 * <p>{@code /fares} redirects to {@code /prices}. {@code /orders} needs the cookie of {@code
 * /login}, which expires, and redirects to {@code /receipts} unless the key is sold out. Only the
 * last URL takes orders; any other redirects them there.
 */
final class MockShop {
  private static final long LATENCY_NANOS = MILLISECONDS.toNanos(7);
  static final String ERROR_TEXT = "Störung";
  private static final long COOKIE_LIFETIME_NANOS = SECONDS.toNanos(6);
  private static final int SOLD_OUT_KEY = 1;

  /** How the shop fails. */
  enum Failure {
    SERVER_ERROR,
    SHED,
    REDIRECT_LOOP,
    ERROR_PAGE,
    NO_RESPONSE,
    /** Logins fail, and so every cookie is rejected. */
    LOGIN_DOWN,
    /** Logins succeed, and every cookie is rejected. */
    COOKIES_REJECTED
  }

  /** What the shop did for one id. */
  static final class Entry {
    final String kind;
    final long journeyId;
    final long clientId;
    final long firstNanos;

    /** The statuses that were sent while the client was still connected. */
    final List<Integer> statuses = new ArrayList<>();

    /** When the client got the price, the receipt or the 409. */
    long answerNanos = Long.MAX_VALUE;

    boolean isSoldOut;

    Entry(String kind, long journeyId, long clientId, long firstNanos) {
      this.kind = kind;
      this.journeyId = journeyId;
      this.clientId = clientId;
      this.firstNanos = firstNanos;
    }
  }

  private record Response(int status, boolean isAnswer, String body, Map<String, String> headers) {
    static Response createEmpty(int status) {
      return new Response(status, false, "", Map.of());
    }

    static Response createRedirect(int status, String location) {
      return new Response(status, false, "", Map.of("location", location));
    }

    static Response createPage(boolean isAnswer, String text) {
      return new Response(
          200, isAnswer, text, Map.of("content-type", "text/html; charset=ISO-8859-1"));
    }
  }

  private final EventLoop loop;
  private final List<URI> urls;
  private final boolean redirectsToLogin;
  private final Map<Long, Entry> entriesById = new LinkedHashMap<>();
  private final Map<String, Long> expiryNanosByCookie = new HashMap<>();

  /** Null while the shop is healthy. */
  private Failure failure;

  private int failingPercent;

  /** The time that one worker needs for a request, which waits in a queue; 0 without that limit. */
  private long workNanos;

  private long workerFreeNanos = Long.MIN_VALUE;

  /** {@code redirectsToLogin} selects a redirect in place of a 401. */
  MockShop(EventLoop loop, List<URI> urls, boolean redirectsToLogin) {
    this.loop = loop;
    this.urls = urls;
    this.redirectsToLogin = redirectsToLogin;
  }

  /** Fails {@code percent} of the ids, however often each is sent. */
  void startFailure(Failure newFailure, int percent) {
    failure = newFailure;
    failingPercent = percent;
  }

  void stopFailure() {
    failure = null;
  }

  /** From now on one worker serves every request, even an abandoned one. It first stalls. */
  void limitCapacity(double requestsPerSecond, long stallNanos) {
    workNanos = Math.round(SECONDS.toNanos(1) / requestsPerSecond);
    workerFreeNanos = loop.nanoTime() + stallNanos;
  }

  long getBacklogNanos() {
    return workNanos == 0 ? 0 : Math.max(0, workerFreeNanos - loop.nanoTime());
  }

  static boolean isOrder(Entry entry) {
    return entry.kind.equals("orders");
  }

  Collection<Entry> getLog() {
    return entriesById.values();
  }

  List<Caller> createClients() {
    return urls.stream().map(this::createClient).toList();
  }

  private Caller createClient(URI url) {
    return (message, context, timeoutNanos, handler) -> {
      ServiceRequest request = (ServiceRequest) message;
      QueryStringDecoder target = new QueryStringDecoder(request.getTarget(url));
      Entry entry = logRequest(request, target);
      boolean fails =
          failure != null && Math.floorMod(HashCommon.mix(entry.firstNanos), 100) < failingPercent;
      Response response = createResponse(url, request, target, fails ? failure : null);
      long delayNanos = LATENCY_NANOS + reserveWorker();
      if (delayNanos > timeoutNanos || (fails && failure == Failure.NO_RESPONSE)) {
        loop.schedule(timeoutNanos, () -> handler.onFailure(CallFailure.TIMEOUT));
        return;
      }
      loop.schedule(
          delayNanos,
          () -> {
            entry.statuses.add(response.status());
            if (response.isAnswer()) {
              entry.answerNanos = Math.min(entry.answerNanos, loop.nanoTime());
              entry.isSoldOut = response.status() == 409;
            }
            handler.onReply(
                request.judgeResponse(
                    url,
                    response.status(),
                    name ->
                        response.headers().containsKey(name)
                            ? List.of(response.headers().get(name))
                            : List.of(),
                    response.body().getBytes(ISO_8859_1)));
          });
    };
  }

  private long reserveWorker() {
    workerFreeNanos = loop.nanoTime() + getBacklogNanos() + workNanos;
    return getBacklogNanos();
  }

  /** A login has no id, and its entry is not kept. */
  private Entry logRequest(ServiceRequest request, QueryStringDecoder target) {
    Entry entry =
        new Entry(
            target.path().substring(1),
            readParameter(target, "journey"),
            Long.parseLong(request.headers().get("client-id")),
            loop.nanoTime());
    long id = readParameter(target, "id");
    return id < 0 ? entry : entriesById.computeIfAbsent(id, key -> entry);
  }

  private static long readParameter(QueryStringDecoder target, String name) {
    return Long.parseLong(target.parameters().getOrDefault(name, List.of("-1")).get(0));
  }

  private Response createResponse(
      URI url, ServiceRequest request, QueryStringDecoder target, Failure currentFailure) {
    if (target.path().equals("/login")) {
      return request.method().equals("GET") ? Response.createPage(false, "Please log in") : logIn();
    }
    if (currentFailure == null || currentFailure == Failure.NO_RESPONSE) {
      return servePage(url, request, target);
    }
    return switch (currentFailure) {
      case SHED -> Response.createEmpty(503);
      case REDIRECT_LOOP -> Response.createRedirect(307, target.uri());
      case ERROR_PAGE -> Response.createPage(false, ERROR_TEXT);
      case LOGIN_DOWN, COOKIES_REJECTED -> rejectCookie();
      default -> Response.createEmpty(500);
    };
  }

  private Response logIn() {
    if (failure == Failure.LOGIN_DOWN) {
      return Response.createEmpty(500);
    }
    String cookie = "session=" + expiryNanosByCookie.size();
    expiryNanosByCookie.put(cookie, loop.nanoTime() + getBacklogNanos() + COOKIE_LIFETIME_NANOS);
    return new Response(204, false, "", Map.of("set-cookie", cookie));
  }

  private Response servePage(URI url, ServiceRequest request, QueryStringDecoder target) {
    URI leader = urls.get(urls.size() - 1);
    if (target.path().equals("/fares")) {
      return Response.createRedirect(302, "/prices?" + target.rawQuery());
    }
    if (!target.path().equals("/orders")) {
      return Response.createPage(true, "ok");
    }
    if (!url.equals(leader)) {
      return Response.createRedirect(307, leader + target.uri());
    }
    if (expiryNanosByCookie.getOrDefault(request.headers().get("cookie"), Long.MIN_VALUE)
        < loop.nanoTime()) {
      return rejectCookie();
    }
    return readParameter(target, "key") == SOLD_OUT_KEY
        ? new Response(409, true, "", Map.of())
        : Response.createRedirect(303, "/receipts?" + target.rawQuery());
  }

  private Response rejectCookie() {
    return redirectsToLogin
        ? Response.createRedirect(302, "/login?next=orders")
        : Response.createEmpty(401);
  }
}
