package dev.marisol.benchmarks;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Sends Poisson arrivals, without retries or a deadline header. A request is answered if the right
 * body arrives within 1 s of the time at which it was due, plus the latency of a healthy service.
 */
final class LoadGenerator {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration COMPILER_WARM_UP = Duration.ofSeconds(15);
  private static final int WARM_UP_CONCURRENCY = 8;

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  RunCounts runLoad(ServiceType service, int port, long seed) {
    warmUpCompiler(port);
    SplittableRandom random = new SplittableRandom(seed);
    RunCounts counts = new RunCounts();
    List<CompletableFuture<Void>> requests = new ArrayList<>();
    long startNanos = System.nanoTime();
    for (double seconds = 0;
        seconds < Phase.TOTAL_SECONDS;
        seconds +=
            drawGap(service, requests.size(), random) / Phase.computeRate(service, seconds)) {
      String id = Long.toString(random.nextLong());
      String path = service == ServiceType.MIXED && random.nextInt(10) == 0 ? "/slow" : "/work";
      URI uri =
          URI.create(
              "http://127.0.0.1:"
                  + port
                  + path
                  + "?id="
                  + id
                  + "&trigger="
                  + Phase.TRIGGER.containsTime(seconds));
      int second = (int) seconds;
      long dueNanos = startNanos + (long) (seconds * 1e9);
      BenchmarkServer.sleepUntil(dueNanos);
      requests.add(
          sendRequest(uri, id, dueNanos, TIMEOUT.plusMillis(service.healthyLatencyMillis))
              .thenAccept(isAnswered -> counts.recordRequest(second, isAnswered)));
    }
    requests.forEach(CompletableFuture::join);
    return counts;
  }

  /** Returns the time to the next arrival, in mean intervals. */
  private static double drawGap(ServiceType service, int sentCount, SplittableRandom random) {
    if (service.burstSize == 1) {
      return random.nextExponential();
    }
    return sentCount % service.burstSize == 0 ? service.burstSize : 0;
  }

  /** Otherwise compilation takes a large part of a CPU-bound service's two cores. */
  private void warmUpCompiler(int port) {
    URI uri = URI.create("http://127.0.0.1:" + port + "/healthz?id=1");
    long endNanos = System.nanoTime() + COMPILER_WARM_UP.toNanos();
    while (System.nanoTime() - endNanos < 0) {
      Stream.generate(() -> sendRequest(uri, "1", System.nanoTime(), TIMEOUT))
          .limit(WARM_UP_CONCURRENCY)
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private CompletableFuture<Boolean> sendRequest(
      URI uri, String expectedBody, long dueNanos, Duration timeout) {
    return client
        .sendAsync(
            HttpRequest.newBuilder(uri).timeout(timeout).build(),
            HttpResponse.BodyHandlers.ofString())
        .handle(
            (response, failure) ->
                failure == null
                    && response.body().equals(expectedBody)
                    && System.nanoTime() - dueNanos <= timeout.toNanos());
  }
}
