package dev.marisol.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.RequestContext;
import dev.marisol.node.assembly.RiderHandler;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Availability;
import dev.marisol.services.protocol.SeatMap;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The JDK's client adds every path to its HPACK table, which a refusal must keep in step. */
@Timeout(60)
class EarlyRefusalTest {
  @AutoClose private final TestGateway gateway = new TestGateway();

  private static final class RefusingGateway implements RiderHandler {
    private int readCount;

    @Override
    public boolean tryShedRead(long clientId, boolean isRetry) {
      return ++readCount % 4 != 0;
    }

    @Override
    public void handle(Message request, RequestContext context, Responder responder) {
      responder.reply(new Availability(SeatMap.createEmpty(TestGateway.INVENTORY.seats()), 0));
    }
  }

  /** The first request is an upgrade, which is an HTTP/1.1 request. */
  @ParameterizedTest
  @CsvSource({"HTTP_2, 300", "HTTP_1_1, 0"})
  void answersTheRightKeyBetweenRefusalsAndRefusesOnlyOverHttp2(
      HttpClient.Version version, int expectedRefusalCount) throws Exception {
    RiderApi api =
        new RiderApi(TestGateway.INVENTORY, TestGateway.SHADOW_TRAINS, new RefusingGateway());
    int port = gateway.listen(api, HttpLimits.REQUEST_TIMEOUT_NANOS).getPort();
    HttpClient client = HttpClient.newBuilder().version(version).build();
    Random random = new Random(1);
    int refusalCount = 0;
    for (int index = 0; index < 401; index++) {
      int train = random.nextInt(20);
      int day = random.nextInt(5);
      String url =
          "http://127.0.0.1:%d/v1/trains/%d/days/%d/availability".formatted(port, train, day);
      HttpResponse<String> response =
          client.send(
              HttpRequest.newBuilder(URI.create(url)).build(),
              HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() == 503) {
        refusalCount++;
        assertThat(response.headers().firstValue("retry-after")).contains("1");
        assertThat(response.body()).contains("\"code\":\"shed\"");
      } else {
        assertThat(response.body()).startsWith("{\"train\":%d,\"day\":%d,".formatted(train, day));
      }
    }
    assertThat(refusalCount).isEqualTo(expectedRefusalCount);
  }
}
