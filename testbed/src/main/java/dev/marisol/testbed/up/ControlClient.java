package dev.marisol.testbed.up;

import dev.marisol.testbed.cluster.ClusterFile;
import dev.marisol.testbed.run.JsonFiles;
import java.io.IOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** Reaches the cluster that is up in a directory. Replies are text for a terminal. */
public final class ControlClient {
  private final Path directory;

  public ControlClient(Path directory) {
    this.directory = directory;
  }

  /** Returns the nodes, their limits, the active faults and the advertised capacity. */
  public String getStatus() throws IOException, InterruptedException {
    String table = sendRequest(new ControlRequest.GetStatus());
    ClusterFile cluster =
        JsonFiles.readFile(directory.resolve(ClusterFile.FILE_NAME), ClusterFile.class);
    String capacity =
        new GatewayClient(cluster.gateways())
            .readAdvertisedCapacity()
            .map(rate -> rate + " requests/s")
            .orElse("no gateway answers");
    return table + "advertised capacity: %s%n".formatted(capacity);
  }

  /** Starts the fault that {@code keys} describe, and waits until it is applied or removed. */
  public String injectFault(Map<String, String> keys, boolean waitsForRemoval)
      throws IOException, InterruptedException {
    return sendRequest(new ControlRequest.InjectFault(keys, waitsForRemoval));
  }

  /** Switches every node to {@code controls}, and waits until each running node has confirmed. */
  public String setControls(String controls) throws IOException, InterruptedException {
    return sendRequest(new ControlRequest.SetControls(controls));
  }

  private String sendRequest(ControlRequest request) throws IOException, InterruptedException {
    String notUpMessage = "no cluster is up in " + directory + "; start one with marisol up";
    if (!Files.exists(directory.resolve(ClusterFile.FILE_NAME))
        || !Files.exists(directory.resolve(ControlEndpoint.FILE_NAME))) {
      throw new BadRequestException(notUpMessage);
    }
    ControlEndpoint endpoint =
        JsonFiles.readFile(directory.resolve(ControlEndpoint.FILE_NAME), ControlEndpoint.class);
    HttpRequest post =
        HttpRequest.newBuilder(URI.create(endpoint.url()))
            .POST(HttpRequest.BodyPublishers.ofString(ControlRequest.CODEC.encode(request)))
            .build();
    HttpResponse<String> response;
    try {
      response = GatewayClient.createHttpClient().send(post, HttpResponse.BodyHandlers.ofString());
    } catch (ConnectException killed) {
      throw new BadRequestException(notUpMessage, killed);
    }
    return switch (response.statusCode()) {
      case HttpURLConnection.HTTP_OK -> response.body();
      case HttpURLConnection.HTTP_BAD_REQUEST -> throw new BadRequestException(response.body());
      // A later cluster has the port of one that was killed.
      case HttpURLConnection.HTTP_NOT_FOUND -> throw new BadRequestException(notUpMessage);
      default -> throw new IOException(response.body());
    };
  }
}
