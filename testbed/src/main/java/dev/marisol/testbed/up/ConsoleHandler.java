package dev.marisol.testbed.up;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.marisol.node.http.HttpHandler;
import dev.marisol.node.http.Request;
import dev.marisol.node.http.Response;
import dev.marisol.testbed.phase.RunRecorder;
import dev.marisol.testbed.report.LivePage;
import dev.marisol.testbed.scenario.ScenarioException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.security.MessageDigest;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Serves the live page to anyone on this host, and control requests at a secret path. */
final class ConsoleHandler implements HttpHandler {
  private final String controlPath = "/control/" + UUID.randomUUID();
  private final ClusterConsole console;
  private final LivePage page;
  private final RunRecorder recorder;

  ConsoleHandler(ClusterConsole console, LivePage page, RunRecorder recorder) {
    this.console = console;
    this.page = page;
    this.recorder = recorder;
  }

  String getControlPath() {
    return controlPath;
  }

  @Override
  public void handle(Request request, long startNanos, Consumer<Response> responder) {
    String path = request.getPath();
    if (request.method().equals("POST")
        && MessageDigest.isEqual(path.getBytes(UTF_8), controlPath.getBytes(UTF_8))) {
      var unused =
          CompletableFuture.completedFuture(new String(request.body(), UTF_8))
              .thenApply(ControlRequest.CODEC::decode)
              .thenCompose(console::handleRequest)
              .thenApply(text -> createResponse(HttpResponseStatus.OK, "text/plain", text))
              .exceptionally(ConsoleHandler::describeFailure)
              .thenAccept(responder);
    } else if (request.isRead() && path.equals("/")) {
      String html = page.renderHtml(recorder.getElapsedNanos());
      responder.accept(createResponse(HttpResponseStatus.OK, "text/html", html));
    } else if (request.isRead() && path.equals("/data.json")) {
      String json = page.renderData(recorder.getElapsedNanos());
      responder.accept(createResponse(HttpResponseStatus.OK, "application/json", json));
    } else {
      responder.accept(createResponse(HttpResponseStatus.NOT_FOUND, "text/plain", "not found"));
    }
  }

  private static Response describeFailure(Throwable completionFailure) {
    Throwable cause = completionFailure.getCause();
    boolean isBadInput = cause instanceof ScenarioException || cause instanceof BadRequestException;
    HttpResponseStatus serverError =
        cause instanceof NotReadyException
            ? HttpResponseStatus.SERVICE_UNAVAILABLE
            : HttpResponseStatus.INTERNAL_SERVER_ERROR;
    return createResponse(
        isBadInput ? HttpResponseStatus.BAD_REQUEST : serverError,
        "text/plain",
        String.valueOf((cause == null ? completionFailure : cause).getMessage()));
  }

  private static Response createResponse(HttpResponseStatus status, String type, String body) {
    return new Response(
        status,
        Map.of(HttpHeaderNames.CONTENT_TYPE, type + "; charset=utf-8"),
        body.getBytes(UTF_8));
  }
}
