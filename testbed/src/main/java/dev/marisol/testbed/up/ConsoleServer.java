package dev.marisol.testbed.up;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.marisol.testbed.cluster.ClusterFile;
import dev.marisol.testbed.scenario.ScenarioException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.concurrent.BasicThreadFactory;
import org.apache.commons.lang3.exception.ExceptionUtils;

/**
 * Serves the live page to anyone on this host, and control requests at a path with a secret token.
 *
 * <p>The page never contains the token; the owner's browser takes it from the fragment of its URL.
 * Another site cannot send a control request even if it has learned the token, since its {@code
 * Origin} differs. Nor can it read the page through a name of its own that resolves to loopback,
 * since {@code Host} must name loopback. Any port is accepted there, for the sake of SSH tunnels.
 */
final class ConsoleServer implements AutoCloseable {
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(localhost|127\\.0\\.0\\.1|\\[::1\\])(:[0-9]+)?", Pattern.CASE_INSENSITIVE);

  private static final int MAX_BODY_BYTES = 1 << 16;

  private record Reply(int status, String contentType, String body) {
    Reply(int status, String text) {
      this(status, "text/plain", text);
    }
  }

  private final String controlPath = ControlEndpoint.PATH_PREFIX + UUID.randomUUID();
  private final Supplier<String> htmlRenderer;
  private final Supplier<String> dataRenderer;
  private final Function<ControlRequest, CompletableFuture<String>> controller;
  private final HttpServer server;

  /** A request keeps its thread until it is carried out, which can take a fault's duration. */
  private final ExecutorService executor =
      Executors.newCachedThreadPool(
          BasicThreadFactory.builder().namingPattern("console-%d").daemon(true).build());

  /** Listens on loopback. The three functions are called on threads of this server. */
  ConsoleServer(
      int port,
      Supplier<String> htmlRenderer,
      Supplier<String> dataRenderer,
      Function<ControlRequest, CompletableFuture<String>> controller)
      throws IOException {
    this.htmlRenderer = htmlRenderer;
    this.dataRenderer = dataRenderer;
    this.controller = controller;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    server.createContext("/", this::handleExchange);
    server.setExecutor(executor);
    server.start();
  }

  /** Returns the URL at which anyone on this host can watch. */
  String getPageUrl() {
    return formatOrigin() + "/";
  }

  ControlEndpoint getControlEndpoint() {
    return new ControlEndpoint(ControlEndpoint.FORMAT_VERSION, formatOrigin() + controlPath);
  }

  private String formatOrigin() {
    InetSocketAddress address = server.getAddress();
    return ClusterFile.formatUrl(address.getAddress().getHostAddress(), address.getPort());
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      Reply reply = createReply(exchange);
      Headers headers = exchange.getResponseHeaders();
      headers.set("Content-Type", reply.contentType() + "; charset=utf-8");
      headers.set("Cache-Control", "no-store");
      headers.set("X-Content-Type-Options", "nosniff");
      // In a frame, another site could trick the owner into pressing a button.
      headers.set("Content-Security-Policy", "frame-ancestors 'none'");
      byte[] body = reply.body().getBytes(UTF_8);
      boolean hasBody = body.length > 0 && !exchange.getRequestMethod().equals("HEAD");
      exchange.sendResponseHeaders(reply.status(), hasBody ? body.length : -1);
      if (hasBody) {
        exchange.getResponseBody().write(body);
      }
    }
  }

  private Reply createReply(HttpExchange exchange) throws IOException {
    List<String> hosts = exchange.getRequestHeaders().getOrDefault("Host", List.of());
    if (hosts.size() != 1 || !LOOPBACK_HOST.matcher(hosts.get(0)).matches()) {
      return new Reply(HTTP_FORBIDDEN, "Host must be localhost, 127.0.0.1 or [::1]");
    }
    String ownOrigin = "http://" + hosts.get(0);
    if (!exchange.getRequestHeaders().getOrDefault("Origin", List.of()).stream()
        .allMatch(ownOrigin::equalsIgnoreCase)) {
      return new Reply(HTTP_FORBIDDEN, "Origin must be " + ownOrigin);
    }
    String method = exchange.getRequestMethod();
    String path = String.valueOf(exchange.getRequestURI().getRawPath());
    if (method.equals("POST")
        && MessageDigest.isEqual(path.getBytes(UTF_8), controlPath.getBytes(UTF_8))) {
      return carryOutRequest(
          new String(exchange.getRequestBody().readNBytes(MAX_BODY_BYTES), UTF_8));
    }
    boolean isRead = method.equals("GET") || method.equals("HEAD");
    if (isRead && path.equals("/")) {
      return new Reply(HTTP_OK, "text/html", htmlRenderer.get());
    }
    if (isRead && path.equals("/data.json")) {
      return new Reply(HTTP_OK, "application/json", dataRenderer.get());
    }
    return new Reply(HTTP_NOT_FOUND, "not found");
  }

  private Reply carryOutRequest(String body) {
    try {
      return new Reply(
          HTTP_OK,
          CompletableFuture.completedFuture(body)
              .thenApply(ConsoleServer::decodeRequest)
              .thenCompose(controller)
              .join());
    } catch (CompletionException failure) {
      Throwable cause = failure.getCause() == null ? failure : failure.getCause();
      return new Reply(getStatus(cause), String.valueOf(cause.getMessage()));
    }
  }

  private static ControlRequest decodeRequest(String body) {
    try {
      return ControlRequest.CODEC.decode(body);
    } catch (IllegalArgumentException invalid) {
      String reason = String.valueOf(ExceptionUtils.getRootCause(invalid).getMessage());
      throw new BadRequestException(
          "the request is invalid: " + StringUtils.substringBefore(reason, '\n'), invalid);
    }
  }

  private static int getStatus(Throwable failure) {
    if (failure instanceof ScenarioException || failure instanceof BadRequestException) {
      return HTTP_BAD_REQUEST;
    }
    return failure instanceof NotReadyException ? HTTP_UNAVAILABLE : HTTP_INTERNAL_ERROR;
  }
}
