package dev.marisol.testbed.up;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.testbed.cluster.ClusterFile;
import dev.marisol.testbed.run.JsonFiles;
import dev.marisol.testbed.run.PinnedDirectory;
import java.io.IOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.LongFunction;

/** Reaches the cluster that is up in a directory. Replies are text for a terminal. */
public final class ControlClient {
  /** How long after it was made a request may take effect. */
  static final Duration REQUEST_LIFETIME = Duration.ofSeconds(10);

  /**
   * Longer than {@link #REQUEST_LIFETIME}, so that a request has expired when its command fails.
   */
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(15);

  /** How long a request that the cluster is not ready for is repeated. */
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

  private static final long RETRY_INTERVAL_MILLIS = 100;

  private final HttpClient client = GatewayClient.createHttpClient();
  private final Path directory;

  public ControlClient(Path directory) {
    this.directory = directory;
  }

  /**
   * Returns the nodes, their limits, the active faults, the advertised capacity and the page's URL.
   */
  public String getStatus() throws IOException, InterruptedException {
    String table = sendRequest(expiryNanos -> new ControlRequest.GetStatus());
    ClusterFile cluster =
        JsonFiles.readFile(directory.resolve(ClusterFile.FILE_NAME), ClusterFile.class);
    String capacity =
        new GatewayClient(cluster.gateways())
            .readAdvertisedCapacity()
            .map(rate -> rate + " requests/s")
            .orElse("no gateway answers");
    return table
        + "advertised capacity: %s%nlive page: %s%n"
            .formatted(capacity, readEndpoint().formatOwnerPageUrl());
  }

  /** Starts the fault that {@code keys} describe, and waits until it is applied or removed. */
  public String injectFault(Map<String, String> keys, boolean waitsForRemoval)
      throws IOException, InterruptedException {
    return sendRequest(
        expiryNanos -> new ControlRequest.InjectFault(keys, waitsForRemoval, expiryNanos));
  }

  /** Switches every node to {@code controls}, and waits until each running node has confirmed. */
  public String setControls(String controls) throws IOException, InterruptedException {
    return sendRequest(expiryNanos -> new ControlRequest.SetControls(controls, expiryNanos));
  }

  /** Starts to move the replicas off {@code host}, or with {@code isRetired} false, ends that. */
  public String setRetired(String host, boolean isRetired)
      throws IOException, InterruptedException {
    return sendRequest(expiryNanos -> new ControlRequest.SetRetired(host, isRetired, expiryNanos));
  }

  StoreDescription describeStore() throws IOException, InterruptedException {
    return StoreDescription.CODEC.decode(
        sendRequest(expiryNanos -> new ControlRequest.DescribeStore()));
  }

  /** Resizes {@code tier}, and waits until its keys have moved. */
  public String scaleTier(String tier, int count) throws IOException, InterruptedException {
    return sendRequest(expiryNanos -> new ControlRequest.ScaleTier(tier, count, expiryNanos));
  }

  /** Sets the load of the cluster's own generators, and waits until they send it. */
  public String setLoad(String rate) throws IOException, InterruptedException {
    return sendRequest(expiryNanos -> new ControlRequest.SetLoad(rate, expiryNanos));
  }

  /** All waiting for a role or a node happens here, so that it ends with this process. */
  private String sendRequest(LongFunction<ControlRequest> requestForExpiry)
      throws IOException, InterruptedException {
    URI url = URI.create(readEndpoint().url());
    ControlRequest readClock = new ControlRequest.ReadClock(PinnedDirectory.readKey(directory));
    HttpRequest clockRequest = createPost(url, readClock).timeout(REPLY_TIMEOUT).build();
    long startNanos = System.nanoTime();
    while (true) {
      long expiryNanos = readClock(clockRequest) + REQUEST_LIFETIME.toNanos();
      HttpResponse<String> response =
          waitForResponse(
              createPost(url, requestForExpiry.apply(expiryNanos)).build(), clockRequest);
      if (response.statusCode() != HttpURLConnection.HTTP_UNAVAILABLE
          || System.nanoTime() - startNanos > RETRY_TIMEOUT.toNanos()) {
        return readBody(response);
      }
      Thread.sleep(RETRY_INTERVAL_MILLIS);
    }
  }

  private ControlEndpoint readEndpoint() throws IOException {
    Path file = directory.resolve(ControlEndpoint.FILE_NAME);
    if (!Files.exists(directory.resolve(ClusterFile.FILE_NAME)) || !Files.exists(file)) {
      throw new BadRequestException(describeNoCluster());
    }
    return JsonFiles.findValue(file, ControlEndpoint.class)
        .orElseThrow(() -> new BadRequestException(describeNoCluster()));
  }

  private static HttpRequest.Builder createPost(URI url, ControlRequest request) {
    return HttpRequest.newBuilder(url)
        .POST(HttpRequest.BodyPublishers.ofString(ControlRequest.CODEC.encode(request)));
  }

  private long readClock(HttpRequest request) throws IOException, InterruptedException {
    try {
      HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
      return Long.parseLong(readBody(response));
    } catch (ConnectException | NumberFormatException killed) {
      throw new BadRequestException(describeNoCluster(), killed);
    } catch (HttpTimeoutException timeout) {
      throw new IOException(
          "the cluster in %s gave no reply in %d s".formatted(directory, REPLY_TIMEOUT.toSeconds()),
          timeout);
    }
  }

  /**
   * A fault can take as long as its duration, so the wait lasts while the cluster is responsive.
   */
  private HttpResponse<String> waitForResponse(HttpRequest request, HttpRequest clockRequest)
      throws IOException, InterruptedException {
    CompletableFuture<HttpResponse<String>> response =
        client.sendAsync(request, HttpResponse.BodyHandlers.ofString());
    while (true) {
      try {
        return response.get(1, SECONDS);
      } catch (TimeoutException pending) {
        readClock(clockRequest);
      } catch (ExecutionException failure) {
        throw new IOException("the cluster in " + directory + " closed the connection", failure);
      }
    }
  }

  private String readBody(HttpResponse<String> response) throws IOException {
    if (response.body().equals("line is not a ControlRequest")) {
      throw new BadRequestException(
          "the cluster in %s runs another version of marisol; stop it with SIGTERM and run marisol up again"
              .formatted(directory));
    }
    return switch (response.statusCode()) {
      case HttpURLConnection.HTTP_OK -> response.body();
      case HttpURLConnection.HTTP_BAD_REQUEST -> throw new BadRequestException(response.body());
      // A later cluster has the port of one that was killed.
      case HttpURLConnection.HTTP_NOT_FOUND -> throw new BadRequestException(describeNoCluster());
      default -> throw new IOException(response.body());
    };
  }

  private String describeNoCluster() {
    return "no cluster is up in " + directory + "; start one with marisol up";
  }
}
