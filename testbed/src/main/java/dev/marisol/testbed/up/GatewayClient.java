package dev.marisol.testbed.up;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.marisol.node.http.ShadowTrains;
import dev.marisol.services.settings.Inventory;
import dev.marisol.services.settings.Placement;
import dev.marisol.testbed.scenario.Scenario;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Blocking reads from the rider API of a cluster that is up. */
final class GatewayClient {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration SERVING_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(3);
  private static final long POLL_INTERVAL_MILLIS = 50;

  private final HttpClient client = createHttpClient();
  private final List<String> gatewayUrls;

  GatewayClient(List<String> gatewayUrls) {
    this.gatewayUrls = gatewayUrls;
  }

  static HttpClient createHttpClient() {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .proxy(HttpClient.Builder.NO_PROXY)
        .build();
  }

  /**
   * Waits until every gateway has answered a read of a shadow train on every shard. If {@code
   * isChainServing}, a fault or riders' load may prevent that for any time, so the wait is short
   * and cannot fail.
   */
  void waitUntilServing(
      Scenario scenario, ShadowTrains shadowTrains, BooleanSupplier isChainServing)
      throws IOException, InterruptedException {
    long joinEndNanos = System.nanoTime() + JOIN_TIMEOUT.toNanos();
    BooleanSupplier isCancelled =
        () -> System.nanoTime() > joinEndNanos && isChainServing.getAsBoolean();
    Inventory inventory = scenario.inventory();
    Map<Integer, Integer> keysByShard = new HashMap<>();
    for (int key = inventory.countKeys();
        key < 2 * inventory.countKeys() && keysByShard.size() < scenario.topology().storeShards();
        key++) {
      keysByShard.putIfAbsent(Placement.getShard(key, scenario.topology()), key);
    }
    for (String gatewayUrl : gatewayUrls) {
      for (int key : keysByShard.values()) {
        waitForAnswer(
            "%s/v1/trains/%d/days/%d/availability"
                .formatted(
                    gatewayUrl, shadowTrains.getTrainNumber(inventory, key), inventory.getDay(key)),
            isCancelled);
      }
    }
  }

  /** Returns the requests/s that the first gateway to answer advertises. */
  Optional<Long> readAdvertisedCapacity() throws IOException, InterruptedException {
    for (String gatewayUrl : gatewayUrls) {
      Optional<String> body = readBody(gatewayUrl + "/v1/capacity");
      if (body.isPresent()) {
        return Optional.of(
            new ObjectMapper().readTree(body.get()).path("advertised_capacity").asLong());
      }
    }
    return Optional.empty();
  }

  private void waitForAnswer(String url, BooleanSupplier isCancelled)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (!isCancelled.getAsBoolean() && readBody(url).isEmpty()) {
      if (System.nanoTime() - startNanos > SERVING_TIMEOUT.toNanos()) {
        throw new IOException(url + " gave no answer in " + SERVING_TIMEOUT.toSeconds() + " s");
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  private Optional<String> readBody(String url) throws InterruptedException {
    HttpRequest request = HttpRequest.newBuilder(URI.create(url)).timeout(REQUEST_TIMEOUT).build();
    try {
      return Optional.of(client.send(request, HttpResponse.BodyHandlers.ofString()))
          .filter(response -> response.statusCode() == HttpURLConnection.HTTP_OK)
          .map(HttpResponse::body);
    } catch (IOException stopped) {
      return Optional.empty();
    }
  }
}
