package dev.marisol.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Priority;
import dev.marisol.controls.fairness.ClientIdentity;
import dev.marisol.controls.fairness.ClientRanker;
import dev.marisol.proxy.ProxyFixture.TestUpstream;
import dev.marisol.proxy.RawConnection.Head;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How the proxy tells clients apart. The library's tests cover the ranking and the queue. */
@Timeout(60)
class ClientsTest {
  private static final ClientIdentity IDENTITY = new ClientIdentity("X-User", "session");

  @RegisterExtension final ProxyFixture fixture = new ProxyFixture();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          X-User: bot                         | X-User: person                      | false | true
          Cookie: theme=dark; session=bot     | Cookie: theme=dark; session=person  | false | true
          X-Forwarded-For: forged, 192.0.2.1  | X-Forwarded-For: forged, 192.0.2.2  | true  | true
          X-Forwarded-For: 192.0.2.1          | X-Forwarded-For: 192.0.2.2          | false | false
          X-Forwarded-For: first, 192.0.2.1   | X-Forwarded-For: second, 192.0.2.1  | true  | false
          """)
  void ranksHeavyClientBelowAnotherClient(
      String heavyHeader, String lightHeader, boolean trustsForwarded, boolean areDistinct)
      throws IOException {
    TestUpstream upstream =
        fixture
            .createUpstream()
            .serve((head, server) -> server.writeOk(head.listValues("request-priority").get(0)));
    ProxyServer proxy =
        fixture.startProxy(
            options -> {
              options.clients = new ProxySettings.Clients(IDENTITY, true, 4, null);
              options.trustsForwardedHeaders = trustsForwarded;
            },
            upstream.getAddress());
    RawConnection client = fixture.connect(proxy);

    client.writeGet("/", lightHeader).readMessageBody();
    int heavyLevel = 0;
    for (int index = 0; index < 5; index++) {
      heavyLevel = Integer.parseInt(client.writeGet("/", heavyHeader).readMessageBody());
    }
    int lightLevel = Integer.parseInt(client.writeGet("/", lightHeader).readMessageBody());

    assertThat(Integer.signum(heavyLevel - Priority.NORMAL.level()))
        .isEqualTo(areDistinct ? -1 : 0);
    assertThat(Integer.signum(lightLevel - Priority.NORMAL.level())).isEqualTo(areDistinct ? 1 : 0);
  }

  @Test
  void queuesBrowserInOverloadAndAdmitsItByItsCookie() throws Exception {
    CountDownLatch stallEnd = new CountDownLatch(1);
    TestUpstream upstream =
        fixture
            .createUpstream()
            .serve(
                (head, server) -> {
                  if (head.listValues("x-user").stream()
                      .anyMatch(user -> user.startsWith("crowd"))) {
                    stallEnd.await();
                  }
                  server.writeOk("seats");
                });
    ProxyServer proxy =
        fixture.startProxy(
            options -> {
              options.clients =
                  new ProxySettings.Clients(
                      IDENTITY,
                      true,
                      ClientRanker.DEFAULT_BURST_COUNT,
                      new SecretKeySpec(new byte[16], "HmacSHA256"));
              options.timeout = Duration.ofMillis(200);
            },
            upstream.getAddress());
    RawConnection browser = fixture.connect(proxy);
    // Without a history of prompt answers, the gate would take the stalled requests for long polls.
    for (int index = 0; index < 200; index++) {
      browser.writeGet("/", "X-User: early" + index).readMessageBody();
    }
    // The gate sheds once it has seen the stall, and the room then gives its first new client a
    // ticket.
    for (int index = 0; ProxyFixture.readMetric(proxy, "shed_total") < 20; index++) {
      assertThat(index).as("the stalled requests").isLessThan(500);
      fixture.connect(proxy).writeGet("/", "X-User: crowd" + index);
      Thread.sleep(10);
    }
    stallEnd.countDown();

    Head reply;
    String body;
    String user;
    int userCount = 0;
    do {
      user = "X-User: person" + userCount++;
      reply = browser.writeGet("/", user, "Accept: text/html").readHead();
      body = browser.readBody(reply);
    } while (reply.listValues("queue-wait-ms").isEmpty());
    assertThat(reply.line()).contains("429");
    assertThat(reply.listValues("refresh")).isEqualTo(reply.listValues("retry-after")).isNotEmpty();
    assertThat(body).contains("The estimated wait is");
    assertThat(browser.writeGet("/healthz", "X-User: monitor").readStatus()).isEqualTo(200);

    while (!body.equals("seats")) {
      Thread.sleep(100);
      String cookie = reply.listValues("set-cookie").get(0).split(";", -1)[0];
      reply = browser.writeGet("/", user, "Cookie: " + cookie).readHead();
      body = browser.readBody(reply);
    }
    assertThat(reply.listValues("queue-ticket")).hasSize(1);
    assertThat(browser.writeGet("/", user).readMessageBody()).isEqualTo("seats");
  }
}
