package dev.marisol.testbed.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.marisol.node.process.PortLease;
import dev.marisol.testbed.HostNoise;
import dev.marisol.testbed.cli.MarisolCommand;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the command line against a service in this process, which fails while a file exists. */
class OwnServiceIT {
  private static final String SECRET = "s3cr3t-{key}-$1";
  private static final String PASSWORD = "tr4st-me";
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  @TempDir Path directory;
  private HttpServer server;
  private Process process;
  private final Set<String> orderPaths = ConcurrentHashMap.newKeySet();
  private final AtomicInteger requestCount = new AtomicInteger();
  private final Set<String> answeredOrderIds = ConcurrentHashMap.newKeySet();
  private final Set<String> forwardedPriorities = ConcurrentHashMap.newKeySet();
  private final AtomicInteger directReceiptCount = new AtomicInteger();
  private final Set<String> validTokens = ConcurrentHashMap.newKeySet();
  private volatile int failureStatus = 500;
  private volatile int failureInterval = Integer.MAX_VALUE;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/api/", this::handleRequest);
    server.createContext("/api/shop/", this::handleShopRequest);
    server.start();
  }

  @AfterEach
  void stopProcesses() {
    process.destroyForcibly();
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      boolean fails =
          requestCount.incrementAndGet() % failureInterval == 0
              || Files.exists(directory.resolve("broken"));
      // These would describe the listener of the run's proxy, which a direct run lacks.
      fails |=
          Stream.of("X-Forwarded-Proto", "X-Forwarded-Host")
              .anyMatch(exchange.getRequestHeaders()::containsKey);
      if (exchange.getRequestHeaders().containsKey("X-Forwarded-For")) {
        forwardedPriorities.add(
            exchange.getRequestMethod()
                + " "
                + exchange.getRequestHeaders().getFirst("Request-Priority"));
      }
      boolean isOrder = exchange.getRequestMethod().equals("PUT");
      if (isOrder) {
        fails |= Files.exists(directory.resolve("orders-broken"));
        orderPaths.add(exchange.getRequestURI().getPath());
        String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
        fails |=
            !body.matches("\\{\"fare\": [0-9]{1,2}}")
                || !("Bearer " + SECRET)
                    .equals(exchange.getRequestHeaders().getFirst("Authorization"));
      }
      if (isOrder && !fails) {
        answeredOrderIds.add(exchange.getRequestURI().getPath().replace("/api/orders/", ""));
      }
      exchange.sendResponseHeaders(fails ? failureStatus : 204, -1);
    }
  }

  /** A token is valid for one order, whose receipt is at an absolute URL and needs the cookie. */
  private void handleShopRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String[] segments = exchange.getRequestURI().getPath().split("/", -1);
      var headers = exchange.getRequestHeaders();
      int status = 200;
      String body = "{}";
      if (Files.exists(directory.resolve("broken"))) {
        status = failureStatus;
      } else if (segments[3].equals("sessions")) {
        String token = "s3cr3t" + requestCount.incrementAndGet();
        validTokens.add(token);
        exchange.getResponseHeaders().add("Set-Cookie", "user=s3cr3t; Path=/");
        body = "{\"token\": \"" + token + "\"}";
      } else if (segments[3].equals("orders")) {
        status = validTokens.remove(headers.getFirst("Authorization")) ? 303 : 401;
        String origin = "http://127.0.0.1:" + server.getAddress().getPort();
        exchange.getResponseHeaders().add("Location", origin + "/api/shop/receipts/" + segments[4]);
      } else if ("user=s3cr3t".equals(headers.getFirst("Cookie"))) {
        answeredOrderIds.add(segments[4]);
        directReceiptCount.addAndGet(headers.containsKey("Request-Priority") ? 0 : 1);
      } else {
        status = 403;
      }
      exchange.getResponseHeaders().add("Connection", "close");
      exchange.sendResponseHeaders(status, body.length());
      exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
    }
  }

  private void startRun(String... options) throws IOException {
    startScenario("run", options);
  }

  private void startScenario(String subcommand, String... options) throws IOException {
    writeScenario();
    startCommand(
        Stream.concat(Stream.of(subcommand, "fares.yaml", "--output=out"), Stream.of(options))
            .toList());
  }

  private void writeScenario() throws IOException {
    if (Files.exists(directory.resolve("fares.yaml"))) {
      return;
    }
    Files.writeString(
        directory.resolve("fares.yaml"),
        """
        service:
          url: http://127.0.0.1:%d/api/
          keys: {count: 100}
          warm_up: 1s
          requests:
            - {name: fare, path: "/fares/{key}", share: 0.8}
            - {name: order, method: PUT, path: "/orders/{id}", body: '{"fare": {key}}', share: 0.2,
               headers: {Authorization: "Bearer ${FARE_TOKEN}"}, critical: true}
        workload: {rate: 100}
        duration: 1s
        recovery_window: 2s
        faults:
          - {at: 2s, type: command, duration: 1s,
             start: [sh, -c, "printenv FARE_TOKEN; touch started broken"], stop: [rm, broken]}
        """
            .formatted(server.getAddress().getPort()));
  }

  private void startCommand(List<String> arguments) throws IOException {
    startCommand(arguments, "terminal");
  }

  private void startCommand(List<String> arguments, String outputName) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "setsid",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                MarisolCommand.class.getName()));
    command.addAll(arguments);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(outputName).toFile());
    builder.environment().put("MARISOL_TOKEN", "0123456789abcdef");
    builder.environment().put("FARE_TOKEN", SECRET);
    builder
        .environment()
        .put("JAVA_TOOL_OPTIONS", "-Djavax.net.ssl.trustStorePassword=" + PASSWORD);
    process = builder.start();
  }

  private JsonNode readResult() throws IOException {
    return new ObjectMapper().readTree(directory.resolve("out/result.json").toFile());
  }

  private List<String> readFirstRequestRates(String runName) throws IOException {
    return Files.readAllLines(directory.resolve("out/" + runName + "/timeline.csv"))
        .subList(1, 6)
        .stream()
        .map(row -> row.split(",", -1)[1])
        .toList();
  }

  private JsonNode readRun() throws IOException {
    return readResult().at("/runs/0");
  }

  private void checkWithoutHostSamples(String runName) throws Exception {
    assertThat(process.exitValue())
        .as(waitForOutput())
        .isEqualTo(readResult().get("exit_status").asInt());
    HostNoise.removeHostSamples(List.of(directory.resolve("out").resolve(runName)));
    startCommand(List.of("check", "out", "--output=out"));
  }

  private String waitForOutput() throws Exception {
    assertThat(process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    return Files.readString(directory.resolve("terminal"));
  }

  private void assertExit(int expectedStatus, String expectedOutput) throws Exception {
    String output = waitForOutput();
    assertThat(output).contains(expectedOutput).doesNotContain("Exception");
    assertThat(process.exitValue()).as(output).isEqualTo(expectedStatus);
  }

  @Test
  void comparesTheSameLoadWithoutAndWithTheProxy() throws Exception {
    startRun("--allow-commands", "--controls=off,on", "--set=expect=recovered");

    assertThat(waitForOutput())
        .contains("; with controls on the ", "--critical 'PUT /api/orders/*'", "Report: ")
        .doesNotContain("Warning: expect");
    JsonNode runs = readResult().get("runs");
    assertThat(runs).map(run -> run.get("controls").asText()).containsExactly("off", "on");
    // The end of a run depends on how long its commands took, but its arrivals do not.
    assertThat(readFirstRequestRates("on")).isEqualTo(readFirstRequestRates("off"));
    assertThat(forwardedPriorities).containsExactlyInAnyOrder("GET 127", "PUT 254");
  }

  @Test
  void judgesTheServiceAndWritesNoSecret() throws Exception {
    startRun(
        "--allow-commands",
        "--set=expect={verdict: recovered, max_lost_bookings: 0}",
        "--set=service.verify=[sh, -c, 'cp $MARISOL_ANSWERED_IDS ids; printenv; exit 4']");
    assertThat(waitForOutput()).contains("Report: ").doesNotContain("s3cr3t");
    checkWithoutHostSamples("service");

    assertExit(1, "The service recovered");
    assertExit(1, "service.verify exited with status 4");
    assertThat(Files.readAllLines(directory.resolve("ids")))
        .containsExactlyInAnyOrderElementsOf(answeredOrderIds);
    JsonNode run = readRun();
    assertThat(run.get("lost_bookings").asLong())
        .isPositive()
        .isLessThan(run.get("lost_requests").asLong());
    assertThat(run.at("/final/store_attempt_rate").isNull()).isTrue();
    assertThat(run.at("/promises/durability").asText()).isEqualTo("not_applicable");
    // The warm-up adds about 10 ids. A new id for each retry would add 3 for each lost order.
    long orderCount = run.at("/loss/booking_count").asLong();
    assertThat((long) orderPaths.size())
        .isBetween(orderCount, orderCount + 2 * run.get("lost_bookings").asLong());
    assertThat(directory.resolve("out/service/logs/fault-1.log")).hasContent("[redacted]");
    assertNoSecretIsWritten();
  }

  @Test
  void followsJourneysThroughTheProxyAndWritesNoToken() throws Exception {
    startRun(
        "--allow-commands",
        "--controls=on",
        "--set=service.login=login",
        """
        --set=service.requests=[
          {name: fare, path: "/fares/{key}"},
          {name: login, method: POST, path: /shop/sessions, body: '"${FARE_TOKEN}"', extract: {token: $.token}},
          {name: order, method: POST, path: "/shop/orders/{id}", headers: {Authorization: "{token}"}, critical: true}]""",
        "--set=journeys.buy=[{request: fare, think_time: 100ms}, {request: order, repeat: 2}]",
        "--set=populations=[{name: people, share: 1, journey: buy}]",
        "--set=service.verify=[sh, -c, 'cp $MARISOL_ANSWERED_IDS ids']");
    assertThat(waitForOutput()).contains("Report: ").doesNotContain("s3cr3t");
    checkWithoutHostSamples("on");

    assertExit(0, "recovered");
    JsonNode people = readRun().at("/populations/0");
    assertThat(people.get("lost_journeys").asLong())
        .isPositive()
        .isLessThan(people.get("journey_count").asLong() / 2);
    assertThat(Files.readAllLines(directory.resolve("ids")))
        .containsExactlyInAnyOrderElementsOf(answeredOrderIds);
    assertThat(directReceiptCount).hasValue(0);
    assertNoSecretIsWritten();
  }

  /** The second host is in the same directory, so a command that it ran would be counted too. */
  private void runOnTwoHosts(String... ownOptions) throws Exception {
    try (PortLease ports = new PortLease()) {
      List<String> options = new ArrayList<>(List.of(ownOptions));
      options.addAll(
          List.of(
              "--allow-commands",
              "--hosts=127.0.0.1,127.0.0.1",
              "--bind=127.0.0.1",
              "--base-port=" + ports.acquirePorts(2)));
      writeScenario();
      startCommand(
          Stream.concat(
                  Stream.of("run", "fares.yaml", "--host-index=1", "--output=second"),
                  options.stream())
              .toList(),
          "second-terminal");
      Process second = process;
      try {
        startRun(
            Stream.concat(Stream.of("--host-index=0"), options.stream()).toArray(String[]::new));

        assertThat(waitForOutput()).contains("Report: ").doesNotContain("Exception");
        assertThat(second.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
        assertThat(second.exitValue()).isEqualTo(process.exitValue());
      } finally {
        second.destroyForcibly();
      }
    }
  }

  @Test
  void runsNoFurtherFaultOnTwoHostsAfterAFailedStop() throws Exception {
    runOnTwoHosts(
        "--set=variants=[{name: first}, {name: second}]",
        "--set=faults.0.start=[sh, -c, 'echo start >>commands']",
        "--set=faults.0.stop=[sh, -c, 'exit 7']");

    assertExit(3, "status 7");
    assertThat(directory.resolve("commands")).hasContent("start");
  }

  @Test
  void runsEachCommandOnceAndVerifiesTheIdsOfBothHosts() throws Exception {
    runOnTwoHosts(
        "--controls=on",
        "--set=service.reset=[sh, -c, 'echo reset >>commands']",
        "--set=faults.0.start=[sh, -c, 'echo start >>commands; touch broken']",
        "--set=faults.0.stop=[sh, -c, 'echo stop >>commands; rm broken']",
        "--set=service.verify=[sh, -c, 'echo verify >>commands; cp $MARISOL_ANSWERED_IDS ids']");

    assertThat(directory.resolve("commands")).hasContent("reset\nstart\nstop\nverify");
    assertThat(Files.readAllLines(directory.resolve("ids")))
        .containsExactlyInAnyOrderElementsOf(answeredOrderIds);
    HostNoise.removeHostSamples(
        List.of(directory.resolve("out/on"), directory.resolve("second/on")));
    assertThat(directory.resolve("second/on/riders-1.history")).exists();
    startCommand(List.of("check", "out", "second", "--output=both"));
    assertExit(0, "recovered");
  }

  private void assertNoSecretIsWritten() throws IOException {
    try (Stream<Path> files = Files.walk(directory.resolve("out"))) {
      assertThat(files.filter(Files::isRegularFile))
          .allSatisfy(
              file ->
                  assertThat(file)
                      .content(StandardCharsets.ISO_8859_1)
                      .doesNotContain("s3cr3t", PASSWORD));
    }
  }

  /** The second variant's reset repairs the orders, and its failed start ends the series. */
  @Test
  void failsARareKindThatRedirectsAndReportsItAfterALaterRunFails() throws Exception {
    failureStatus = 302;
    startRun(
        "--allow-commands",
        "--set=service.requests.0.share=0.99",
        "--set=service.requests.1.share=0.01",
        "--set=service.reset=[rm, -f, orders-broken]",
        "--set=faults.0={at: 2s, type: command, duration: 1s, start: [touch, orders-broken]}",
        "--set=variants=[{name: a}, {name: b, set: {faults.0.start: [sh, -c, 'exit 7']}}]");

    assertThat(waitForOutput()).contains("Report: ");
    checkWithoutHostSamples("01-a");

    assertExit(1, "with 'order' collapsed");
    assertExit(1, "(status 302: ");
    assertExit(1, "in 'b' the run is invalid, because the start command");
    assertThat(readRun().at("/request_kinds/0/verdict").asText()).isEqualTo("recovered");
    assertThat(readRun().at("/request_kinds/1/statuses/302").asLong()).isPositive();
    assertThat(directory.resolve("out/report.html")).content().contains("order: lost");
  }

  private void waitForFile(String name) throws Exception {
    CommandFaultIT.waitUntil(() -> Files.exists(directory.resolve(name)) || !process.isAlive());
    assertThat(directory.resolve(name)).exists();
  }

  private void signalProcessGroup(String signal) throws Exception {
    new ProcessBuilder("sh", "-c", "kill -s $0 -- -$1", signal, "" + process.pid())
        .start()
        .waitFor();
  }

  @Test
  void signalRunsTheStopCommandAndReportsItsFailure() throws Exception {
    startRun(
        "--allow-commands",
        "--set=faults.0.duration=10m",
        "--set=faults.0.stop=[sh, -c, 'touch stopping; sleep 1; rm broken; exit 5']");
    waitForFile("broken");

    signalProcessGroup("TERM");
    waitForFile("stopping");
    signalProcessGroup("TERM");

    assertExit(143, "may still be in effect: its stop command exited with status 5");
    assertThat(directory.resolve("broken")).doesNotExist();
  }

  @Test
  void sigkillRunsTheStopCommand() throws Exception {
    startRun("--allow-commands", "--set=faults.0.duration=10m");
    waitForFile("broken");

    signalProcessGroup("KILL");

    CommandFaultIT.waitUntil(() -> !Files.exists(directory.resolve("broken")));
  }

  @Test
  void runsNoFaultBehindTheProxyIfOneUrlIsDown() throws Exception {
    try (PortLease ports = new PortLease()) {
      String deadUrl = "http://127.0.0.1:%d/api".formatted(ports.acquirePorts(1));
      startRun(
          "--allow-commands",
          "--controls=on",
          "--set=service.url=[http://127.0.0.1:%d/api, %s]"
              .formatted(server.getAddress().getPort(), deadUrl));

      assertExit(3, "the service at " + deadUrl + " is unhealthy");
    }
    assertThat(directory.resolve("started")).doesNotExist();
  }

  @Test
  void sweepLowersTheRateAfterARunThatFails() throws Exception {
    failureInterval = 10;
    startScenario(
        "sweep",
        "--allow-commands",
        "--x=workload.rate=90..100",
        "--set=rider.retries=0",
        "--set=service.reset=[sh, -c, 'echo reset >>resets']");

    assertExit(1, "workload.rate=90: unsafe: the service is unhealthy before the trigger");
    assertThat(directory.resolve("resets")).hasContent("reset\nreset");
  }

  @Test
  void sweepSendsAVariantWithControlsOnThroughTheProxy() throws Exception {
    failureInterval = 10;
    startScenario(
        "sweep",
        "--allow-commands",
        "--x=workload.rate=98..100",
        "--variant=proxied",
        "--set=variants=[{name: proxied, controls: 'on'}]",
        "--set=rider.retries=0",
        "--set=service.reset=['true']");

    assertExit(1, "starting marisol proxy");
    assertThat(forwardedPriorities).containsExactlyInAnyOrder("GET 127", "PUT 254");
    assertThat(directory.resolve("out/sweep.json"))
        .content()
        .containsPattern("\"controls\" ?: ?\"on\"");
  }

  @Test
  void sweepWritesItsOwnExitStatusAlthoughARunFailed() throws Exception {
    startScenario(
        "sweep",
        "--allow-commands",
        "--x=workload.rate=98..100",
        "--set=service.reset=[sh, -c, 'echo reset >>resets']",
        "--set=service.verify=[sh, -c, 'test $(wc -l <resets) -gt 1']");

    assertExit(0, "workload.rate=100: unsafe");
    assertThat(readResult().get("exit_status").asInt()).isZero();
  }

  @Test
  void sweepWritesItsExitStatusAlthoughNoRunFinished() throws Exception {
    startScenario("sweep", "--allow-commands", "--set=service.reset=[sh, -c, 'exit 7']");

    assertExit(3, "The sweep ended at an invalid run");
    assertThat(readResult().get("exit_status").asInt()).isEqualTo(3);
    assertThat(readResult().get("runs")).isEmpty();
  }

  @Test
  void failedStartCommandEndsTheRunAfterItsStop() throws Exception {
    startRun("--allow-commands", "--set=faults.0.start=[sh, -c, 'touch broken; exit 7']");

    assertExit(3, "exited with status 7");
    assertThat(directory.resolve("broken")).doesNotExist();
  }

  @Test
  void runsNoFaultOnAServiceThatIsDown() throws Exception {
    server.stop(0);
    startRun("--allow-commands");

    assertExit(3, "is down");
    assertThat(directory.resolve("started")).doesNotExist();
  }

  @Test
  void runsNoFaultOnAServiceThatFailsSomeRequests() throws Exception {
    failureInterval = 10;
    failureStatus = 404;
    startRun("--allow-commands", "--set=rider.retries=0");

    assertExit(3, "unhealthy before the trigger");
    assertThat(waitForOutput()).contains("status 404: ").doesNotContain("Lower the rate");
    assertThat(directory.resolve("started")).doesNotExist();
  }

  @Test
  void sendsNothingWithoutPermissionToRunCommands() throws Exception {
    startRun();

    assertExit(2, "[rm, broken]");
    assertThat(requestCount).hasValue(0);
  }
}
