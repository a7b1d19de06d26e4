package dev.marisol.testbed.up;

import dev.marisol.testbed.cluster.ClusterFile;
import dev.marisol.testbed.run.JsonFiles;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Makes and reads numbered bookings at the first gateway of a chain that is up. */
final class RiderClient {
  private final HttpClient client = GatewayClient.createHttpClient();
  private final String gatewayUrl;

  RiderClient(Path directory) throws IOException {
    gatewayUrl =
        JsonFiles.readFile(directory.resolve(ClusterFile.FILE_NAME), ClusterFile.class)
            .gateways()
            .get(0);
  }

  /** Makes the bookings in {@code [firstNumber, endNumber)}. */
  void bookSeats(int firstNumber, int endNumber) throws IOException, InterruptedException {
    for (int number = firstNumber; number < endNumber; number++) {
      int status = sendUntilDecided("PUT", number);
      if (status != 200 && status != 201) {
        throw new AssertionError("booking " + number + " got status " + status);
      }
    }
  }

  /** Returns the numbers below {@code endNumber} that have no booking. */
  List<Integer> listMissingBookings(int endNumber) throws IOException, InterruptedException {
    List<Integer> missing = new ArrayList<>();
    for (int number = 0; number < endNumber; number++) {
      if (sendUntilDecided("GET", number) != 200) {
        missing.add(number);
      }
    }
    return missing;
  }

  /** Sends one request for a booking, and returns the status. */
  int sendRequest(String method, int number) throws IOException, InterruptedException {
    String url =
        "%s/v1/trains/%d/days/%d/bookings/id-%d"
            .formatted(gatewayUrl, number % 100, number / 100 % 10, number);
    String body = method.equals("PUT") ? "{\"rider\":" + number + "}" : "";
    return client
        .send(
            HttpRequest.newBuilder(URI.create(url))
                .method(method, BodyPublishers.ofString(body))
                .build(),
            BodyHandlers.discarding())
        .statusCode();
  }

  private int sendUntilDecided(String method, int number) throws IOException, InterruptedException {
    int status = sendRequest(method, number);
    while (status >= 503) {
      Thread.sleep(50);
      status = sendRequest(method, number);
    }
    return status;
  }
}
