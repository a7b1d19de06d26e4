package dev.marisol.testbed.report;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.marisol.testbed.MarisolProcess;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.regex.Pattern;

/** One tab of a headless Chromium, driven in real time through its DevTools protocol. */
final class BrowserTab implements AutoCloseable, WebSocket.Listener {
  private static final long REPLY_TIMEOUT_SECONDS = 60;

  private final ObjectMapper mapper = new ObjectMapper();
  private final BlockingQueue<String> messages = new LinkedBlockingQueue<>();
  private final StringBuilder partialMessage = new StringBuilder();
  private final List<JsonNode> exceptions = new ArrayList<>();
  private final Process process;
  private WebSocket socket;
  private String sessionId;
  private int commandCount;

  BrowserTab(Path workDirectory) throws Exception {
    List<String> command = Chromium.buildCommand(workDirectory);
    command.addAll(List.of("--remote-debugging-port=0", "--window-size=1280,1400"));
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(workDirectory.resolve("chromium.log").toFile())
            .start();
    try {
      attach(workDirectory.resolve("profile/DevToolsActivePort"));
    } catch (Exception | AssertionError failure) {
      close();
      throw failure;
    }
  }

  private void attach(Path portFile) throws Exception {
    MarisolProcess.waitUntil(
        "Chromium listens",
        () -> Files.exists(portFile) && Files.readAllLines(portFile).size() == 2);
    URI url = URI.create("ws://127.0.0.1:" + String.join("", Files.readAllLines(portFile)));
    socket = HttpClient.newHttpClient().newWebSocketBuilder().buildAsync(url, this).get();
    JsonNode target = sendCommand("Target.createTarget", Map.of("url", "about:blank"));
    sessionId =
        sendCommand(
                "Target.attachToTarget",
                Map.of("targetId", target.get("targetId"), "flatten", true))
            .get("sessionId")
            .asText();
    sendCommand("Runtime.enable", Map.of());
  }

  void openUrl(String url) throws Exception {
    sendCommand("Page.navigate", Map.of("url", url));
  }

  /** Returns the value of a JavaScript expression as text, after waiting for any promise. */
  String evaluate(String expression) throws Exception {
    JsonNode result =
        sendCommand(
            "Runtime.evaluate",
            Map.of("expression", expression, "awaitPromise", true, "returnByValue", true));
    assertThat(result.has("exceptionDetails")).as("%s: %s", expression, result).isFalse();
    return result.at("/result/value").asText();
  }

  /** Returns the text of the element at {@code selector}, or an empty string without one. */
  String readText(String selector) throws Exception {
    return evaluate(select(selector) + "?.textContent ?? ''");
  }

  void waitForText(String selector, String regex) throws Exception {
    Pattern pattern = Pattern.compile(regex, Pattern.DOTALL);
    try {
      MarisolProcess.waitUntil(regex, () -> pattern.matcher(readText(selector)).find());
    } catch (AssertionError timeout) {
      throw new AssertionError(selector + " is '" + readText(selector) + "'", timeout);
    }
  }

  void clickElement(String selector) throws Exception {
    evaluate(select(selector) + ".click()");
  }

  /** Sends the two clicks of a double click, which the browser numbers in {@code detail}. */
  void doubleClickElement(String selector) throws Exception {
    evaluate(
        "[1, 2].forEach(detail => %s.dispatchEvent(new MouseEvent('click', {detail, bubbles: true, cancelable: true})))"
            .formatted(select(selector)));
  }

  void setValue(String selector, String value) throws Exception {
    evaluate(
        "Object.assign(%s, {value: %s}).dispatchEvent(new Event('change', {bubbles: true}))"
            .formatted(select(selector), mapper.writeValueAsString(value)));
  }

  void saveScreenshot(Path file) throws Exception {
    String png = sendCommand("Page.captureScreenshot", Map.of()).get("data").asText();
    Files.createDirectories(file.getParent());
    Files.write(file, Base64.getDecoder().decode(png));
  }

  /** Returns the uncaught exceptions of the pages so far. */
  List<JsonNode> getExceptions() {
    return exceptions;
  }

  private String select(String selector) throws IOException {
    return "document.querySelector(" + mapper.writeValueAsString(selector) + ")";
  }

  private JsonNode sendCommand(String method, Map<String, Object> parameters) throws Exception {
    var command = mapper.createObjectNode().put("id", ++commandCount).put("method", method);
    if (sessionId != null) {
      command.put("sessionId", sessionId);
    }
    socket.sendText(command.set("params", mapper.valueToTree(parameters)).toString(), true).get();
    while (true) {
      String text = messages.poll(REPLY_TIMEOUT_SECONDS, SECONDS);
      assertThat(text).as("the reply to %s", method).isNotNull();
      JsonNode message = mapper.readTree(text);
      if (message.path("id").asInt() == commandCount) {
        assertThat(message.has("error")).as("%s: %s", method, message).isFalse();
        return message.get("result");
      }
      if (message.path("method").asText().equals("Runtime.exceptionThrown")) {
        exceptions.add(message);
      }
    }
  }

  @Override
  public CompletionStage<?> onText(WebSocket webSocket, CharSequence data, boolean last) {
    partialMessage.append(data);
    if (last) {
      messages.add(partialMessage.toString());
      partialMessage.setLength(0);
    }
    webSocket.request(1);
    return null;
  }

  @Override
  public void close() {
    List<ProcessHandle> processes = new ArrayList<>(process.descendants().toList());
    processes.add(process.toHandle());
    processes.forEach(ProcessHandle::destroyForcibly);
    process.onExit().join();
  }
}
