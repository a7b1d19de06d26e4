package dev.marisol.testbed.up;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.marisol.testbed.cluster.ClusterFile;
import dev.marisol.testbed.run.JsonFiles;
import java.io.IOException;
import java.math.BigInteger;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Makes and reads numbered bookings at the first gateway of a chain that is up. */
final class BookingClient {
  /** Bookings whose numbers differ by a multiple of this have the same train and day. */
  static final int KEY_COUNT = 1000;

  private final HttpClient client = GatewayClient.createHttpClient();
  private final String gatewayUrl;

  BookingClient(Path directory) throws IOException {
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

  /** Makes bookings from {@code firstNumber} on, and returns the first number without a reply. */
  int bookUntilDisconnected(int firstNumber) throws InterruptedException {
    for (int number = firstNumber; ; number++) {
      try {
        bookSeats(number, number + 1);
      } catch (IOException disconnected) {
        return number;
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
    String url = getKeyUrl(number) + "/bookings/id-" + number;
    String body = method.equals("PUT") ? "{\"rider\":" + number + "}" : "";
    return client
        .send(
            HttpRequest.newBuilder(URI.create(url))
                .method(method, BodyPublishers.ofString(body))
                .build(),
            BodyHandlers.discarding())
        .statusCode();
  }

  /** Returns how many seats are sold on the train and day of a booking, by an availability read. */
  int countSoldSeats(int number) throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(getKeyUrl(number) + "/availability")).build();
    HttpResponse<String> response = client.send(request, BodyHandlers.ofString());
    while (response.statusCode() >= 503) {
      Thread.sleep(50);
      response = client.send(request, BodyHandlers.ofString());
    }
    return new BigInteger(new ObjectMapper().readTree(response.body()).get("sold").asText(), 16)
        .bitCount();
  }

  private String getKeyUrl(int number) {
    return "%s/v1/trains/%d/days/%d".formatted(gatewayUrl, number % 100, number % KEY_COUNT / 100);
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
