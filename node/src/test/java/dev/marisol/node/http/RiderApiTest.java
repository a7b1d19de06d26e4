package dev.marisol.node.http;

import static dev.marisol.node.http.TestGateway.INVENTORY;
import static java.net.http.HttpClient.Version.HTTP_1_1;
import static java.net.http.HttpClient.Version.HTTP_2;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.protocol.Availability;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.SeatMap;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The API as the JDK's client sees it, over HTTP/1.1 and over an upgraded connection. */
@Timeout(60)
@ParameterizedClass
@ValueSource(booleans = {false, true})
class RiderApiTest {
  private static final HttpClient CLIENT = HttpClient.newHttpClient();
  private static final String AVAILABILITY_PATH = "/v1/trains/17/days/3/availability";
  private static final String BOOKING_PATH = "/v1/trains/17/days/3/bookings/a-B_1";

  @AutoClose private final TestGateway gateway = new TestGateway();
  private final HttpClient.Version version;

  RiderApiTest(boolean upgrade) {
    version = upgrade ? HTTP_2 : HTTP_1_1;
  }

  @BeforeEach
  void openConnection() {
    HttpResponse<String> response = send("GET", "/healthz", "").join();
    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(response.version()).isEqualTo(version);
  }

  @Test
  void servesAvailabilityWithItsAgeRoundedUp() throws Exception {
    var response = send("GET", AVAILABILITY_PATH + "?unused=1", "");
    SeatMap sold = SeatMap.createEmpty(12).withSold(0).withSold(1).withSold(11);
    var call = gateway.answerCall(new Availability(sold, 139_000_001));
    assertThat(call.request()).isEqualTo(new ReadAvailability(INVENTORY.getKey(17, 3)));
    assertThat(response.join().headers().allValues("content-type"))
        .containsExactly("application/json");
    assertThat(response.join().body())
        .isEqualTo(
            "{'train':17,'day':3,'seats':12,'available':9,'sold':'0308','age_ms':140}"
                .replace('\'', '"'));
  }

  @Test
  void createsABookingWithTheRidersDeadlineAndRetryMark() throws Exception {
    var response =
        send(
            "PUT",
            BOOKING_PATH,
            " {\"rider\": 42} ",
            "Request-Timeout-Ms",
            "250",
            "Retry-Attempt",
            "2");
    var call = gateway.answerCall(new BookingResult(BookingResult.Status.CREATED, 7, 42));
    assertThat(call.request())
        .isEqualTo(new BookSeat(INVENTORY.getKey(17, 3), "a-B_1", 42, BookSeat.ANY_SEAT));
    assertThat(call.context().isRetry()).isTrue();
    assertThat(
            call.context().deadline().getExpiryNanos() - call.context().deadline().getStartNanos())
        .isEqualTo(MILLISECONDS.toNanos(250));
    assertThat(response.join().statusCode()).isEqualTo(201);
    assertThat(response.join().body())
        .isEqualTo(
            "{'booking_id':'a-B_1','train':17,'day':3,'seat':7,'rider':42}".replace('\'', '"'));
  }

  @Test
  void sendsRetryAfterWithAShed() throws Exception {
    var response = send("GET", AVAILABILITY_PATH, "");
    gateway.answerCall(Refusal.SHED);
    assertProblem(response.join(), 503, "shed");
    assertThat(response.join().headers().allValues("retry-after")).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource({
    "GET, /, 404, not_found",
    "GET, /v1/trains/20/days/0/availability, 404, not_found",
    "GET, /v1/trains/0/days/5/availability, 404, not_found",
    "GET, /v1/trains/18446744073709551617/days/0/availability, 404, not_found",
    "GET, /v1/trains/-1/days/0/availability, 400, malformed_request",
    "GET, /v1/trains//days/0/availability, 400, malformed_request",
    "GET, /v1/trains/0/days/0/bookings/a%22b, 400, malformed_request",
    "GET, /v1/trains/0/days/0/bookings/, 400, malformed_request",
    "PUT, /v1/trains/0/days/0/availability, 405, method_not_allowed",
    "DELETE, /v1/trains/0/days/0/bookings/a, 405, method_not_allowed",
    "POST, /v1/capacity, 405, method_not_allowed"
  })
  void rejectsInvalidTarget(String method, String path, int statusCode, String code) {
    assertProblem(send(method, path, "").join(), statusCode, code);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "[]",
        "{}",
        "{'rider':1",
        "{'rider':1}{}",
        "{'rider':-1}",
        "{'rider':'1'}",
        "{'rider':1.0}",
        "{'rider':99999999999999999999}",
        "{'rider':1,'rider':2}",
        "{'rider':1,'seat':12}",
        "{'rider':1,'seat':-1}",
        "{'rider':1,'seat':[[1]]}",
        "{'rider':1,'saet':1}"
      })
  void rejectsInvalidBookingBody(String body) {
    assertProblem(
        send("PUT", BOOKING_PATH, body.replace('\'', '"')).join(), 400, "malformed_request");
  }

  @Test
  void rejectsInvalidTimeout() {
    var response = send("GET", AVAILABILITY_PATH, "", "Request-Timeout-Ms", "1s").join();
    assertProblem(response, 400, "malformed_request");
    assertThat(response.body()).contains("Request-Timeout-Ms must be a non-negative integer");
  }

  @Test
  void rejectsOversizedBody() {
    assertProblem(send("PUT", BOOKING_PATH, " ".repeat(1025)).join(), 413, "body_too_large");
  }

  @Test
  void omitsTheBodyForHead() {
    assertThat(send("HEAD", "/healthz", "").join().body()).isEmpty();
    assertThat(send("GET", "/healthz", "").join().body()).isEqualTo("{\"status\":\"ok\"}");
  }

  @ParameterizedTest
  @CsvSource({"20, 0, 0", "39, 0, 0", "40, 0, 0", "0, 5, 0", "0, 0, 12"})
  void refusesEveryRiderDuringWarmUpWhateverTheInventory(int train, int day, int seat) {
    gateway.loop.runAndWait(() -> gateway.api.setWarmUp(true));
    String path = "/v1/trains/%d/days/%d/bookings/a".formatted(train, day);

    var response = send("PUT", path, "{\"rider\":1,\"seat\":" + seat + "}");

    assertProblem(response.orTimeout(10, SECONDS).join(), 503, "unavailable");
  }

  @Test
  void acceptsShadowTrainsOnlyDuringWarmUp() throws Exception {
    String path =
        "/v1/trains/" + (TestGateway.SHADOW_TRAINS.firstNumber() + 19) + "/days/0/availability";
    gateway.loop.runAndWait(() -> gateway.api.setWarmUp(true));
    assertThat(send("GET", AVAILABILITY_PATH, "").join().statusCode()).isEqualTo(503);
    var response = send("GET", path, "");
    gateway.answerCall(Refusal.STALE);
    assertProblem(response.join(), 503, "stale");
    gateway.loop.runAndWait(() -> gateway.api.setWarmUp(false));
    assertProblem(send("GET", path, "").join(), 404, "not_found");
  }

  private void assertProblem(HttpResponse<String> response, int statusCode, String code) {
    assertThat(response.statusCode()).isEqualTo(statusCode);
    assertThat(response.headers().allValues("content-type"))
        .containsExactly("application/problem+json");
    assertThat(response.body()).contains("\"code\":\"" + code + "\"");
    assertThat(gateway.calls).isEmpty();
  }

  private CompletableFuture<HttpResponse<String>> send(
      String method, String path, String body, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + gateway.address.getPort() + path))
            .version(version)
            .method(
                method, body.isEmpty() ? BodyPublishers.noBody() : BodyPublishers.ofString(body));
    if (headers.length > 0) {
      request.headers(headers);
    }
    return CLIENT.sendAsync(request.build(), BodyHandlers.ofString());
  }
}
