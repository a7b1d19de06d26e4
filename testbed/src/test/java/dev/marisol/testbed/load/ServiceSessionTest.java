package dev.marisol.testbed.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.marisol.services.protocol.Queued;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.scenario.ScenarioException;
import java.io.IOException;
import java.net.URI;
import java.net.URLDecoder;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plays the service's part in journeys, without a network. */
class ServiceSessionTest {
  private static final URI URL = URI.create("http://shop.test/api");
  private static final ScenarioDocument DOCUMENT =
      ScenarioDocument.parse(
          """
          service:
            url: http://shop.test/api
            login: login
            redirect_origins: https://www.shop.test
            requests:
              - {name: browse, path: "/events/{key}"}
              - {name: login, method: POST, path: "/sessions/{client_index}", extract: {token: $.token}}
              - {name: hold, method: POST, path: /holds, critical: true, extract: {hold: $.id}}
              - {name: pay, method: POST, path: "/orders/{hold}?copy={hold}", body: '{"hold": "{hold}"}', critical: true,
                 headers: {Authorization: "Bearer {token}", X-Hold: "{hold}", X-User: "u{client_id}"}}
          workload: {rate: 100}
          populations: [{name: people, share: 1, journey: buy}]
          journeys: {buy: [{request: browse}, {request: hold}, {request: pay}]}
          """,
          "test");
  private static final int BROWSE = 0;
  private static final int HOLD = 1;
  private static final int PAY = 2;
  private static final long CLIENT_ID = 49;

  /** What a response leads to. */
  private enum Result {
    ADVANCE,
    STOP,
    RESEND,
    FAIL
  }

  private long nowNanos;
  private Scenario scenario;
  private ServiceRequestFactory factory;
  private JourneyScript.Session session;

  /** The step whose attempt needs a further HTTP request; null between attempts. */
  private ServiceStep openStep;

  private ServiceRequest request;
  private ServiceReply reply;

  ServiceSessionTest() {
    loadScenario(DOCUMENT);
  }

  private void loadScenario(ScenarioDocument document) {
    scenario = document.resolve();
    factory = new ServiceRequestFactory(scenario.service(), KeyPartition.ALL_KEYS, () -> nowNanos);
    openSession(CLIENT_ID);
  }

  private void openSession(long clientId) {
    session = factory.openSession(scenario.workload().populations().get(0), clientId);
    openStep = null;
  }

  /** Returns the method and the target of the next request of the step. */
  private String sendRequest(int stepIndex) {
    var step = scenario.workload().populations().get(0).journey().steps().get(stepIndex);
    if (openStep == null) {
      openStep = (ServiceStep) session.createRequest(step, new Arrival(0, 0, 7, 0, false, 0, 0));
      openStep.startAttempt();
    }
    request = openStep.createRequest(CLIENT_ID, null);
    return request.method() + " " + request.getTarget(URL);
  }

  /** Each header is {@code name: value}. */
  private Result sendResponse(int statusCode, String body, String... headers) {
    reply =
        request.judgeResponse(
            URL,
            statusCode,
            name ->
                Stream.of(headers)
                    .filter(header -> header.startsWith(name + ": "))
                    .map(header -> header.substring(name.length() + 2))
                    .toList(),
            body.getBytes(UTF_8));
    if (openStep.onReply(reply)) {
      return Result.RESEND;
    }
    openStep = null;
    return reply.isAnswer() ? Result.valueOf(session.onAnswer(reply).name()) : Result.FAIL;
  }

  private void holdSeat(String holdId) throws IOException {
    sendRequest(HOLD);
    String body = new ObjectMapper().writeValueAsString(Map.of("id", holdId));
    assertThat(sendResponse(201, body)).isEqualTo(Result.ADVANCE);
  }

  private void answerLogin(String token) {
    assertThat(sendRequest(PAY)).isEqualTo("POST /api/sessions/3");
    assertThat(sendResponse(200, "{\"token\": \"" + token + "\"}")).isEqualTo(Result.RESEND);
  }

  @Test
  void logsInForAMissingTokenAndOnceAfterA401() throws IOException {
    holdSeat("h1");
    answerLogin("s3cr3t");
    assertThat(reply.toString()).doesNotContain("s3cr3t");
    assertThat(sendRequest(PAY)).isEqualTo("POST /api/orders/h1?copy=h1");
    long id = request.id();
    assertThat(request.headers())
        .containsEntry("authorization", "Bearer s3cr3t")
        .containsEntry("client-id", "49")
        .containsEntry("x-user", "u49");
    assertThat(request.toString()).doesNotContain("s3cr3t");

    assertThat(sendResponse(401, "")).isEqualTo(Result.RESEND);
    answerLogin("renewed");
    sendRequest(PAY);
    assertThat(request.headers()).containsEntry("authorization", "Bearer renewed");
    assertThat(sendResponse(401, "")).isEqualTo(Result.FAIL);

    sendRequest(PAY);
    assertThat(request.id()).as("the id of a refresh").isEqualTo(id);
    assertThat(sendResponse(401, "")).isEqualTo(Result.RESEND);
  }

  @Test
  void logsInAgainAfterARedirectToTheLogin() throws IOException {
    holdSeat("h1");
    answerLogin("expired");
    sendRequest(PAY);

    sendResponse(302, "", "location: /api/sessions/3");

    assertThat(sendRequest(PAY)).isEqualTo("POST /api/sessions/3");
  }

  @Test
  void logsInAgainAfterAGraphqlErrorThatRejectsTheToken() throws IOException {
    loadScenario(DOCUMENT.withAssignment("service.requests.3.expect={graphql: true}"));
    holdSeat("h1");
    answerLogin("expired");
    sendRequest(PAY);

    sendResponse(200, "{\"errors\": [{\"extensions\": {\"code\": \"UNAUTHENTICATED\"}}]}");

    assertThat(sendRequest(PAY)).isEqualTo("POST /api/sessions/3");
  }

  @ParameterizedTest
  @CsvSource({
    "/sign-in, /sign-in?next=%2Forders, true",
    "/sign-in, https://www.shop.test/sign-in, true",
    "/sign-in, /sign-in/help, false",
    "/sign-in, /sign-in/, true",
    "/sign-in, /sign-in;jsessionid=1, true",
    "https://www.shop.test/sign-in, /sign-in, true",
    "/?page=login, /?next=1&page=login, true",
    "/?page=login, /?page=receipt, false",
    "https://sso.test/authorize, https://sso.test/authorize?client=shop, true",
    "https://sso.test/authorize, /authorize, false"
  })
  void takesOnlyTheLoginPageForARejection(String loginPage, String location, boolean expectedLogin)
      throws IOException {
    loadScenario(DOCUMENT.withAssignment("service.login_page='" + loginPage + "'"));
    holdSeat("h1");
    answerLogin("expired");
    sendRequest(PAY);

    sendResponse(302, "", "location: " + location);

    assertThat(sendRequest(PAY)).startsWith(expectedLogin ? "POST /api/sessions/3" : "GET ");
  }

  /** The query identifies the page only where its path serves other pages too. */
  @ParameterizedTest
  @CsvSource({
    "/events, /sign-in?user=u{client_index}&remember=1, /api/sign-in?next=a, true",
    "/sign-in, /sign-in?remember=1, /api/sign-in?next=a, true",
    "/sign-in?lang=en, /sign-in?remember=1, /api/sign-in?next=a, true",
    "/sign-in?lang=en, /sign-in?lang=en&remember=1, /api/sign-in?next=a, true",
    "/app?page=events, /app?page=login&remember=1, /api/app?page=login, true",
    "/events, /index.php?action=login, /api/index.php?page=thanks, false",
    "/events, /?action=login, /api/?page=thanks, false",
    "/app?page=events, /app?page=login&user=u{client_index}, /api/app?next=a&page=login, true",
    "/app?page=events, /app?page=login&user=u{client_index}, /api/app?page=receipt, false"
  })
  void findsThePageOfALoginWithAQuery(
      String browsePath, String loginPath, String location, boolean expectedLogin) {
    loadScenario(
        DOCUMENT
            .withAssignment("service.requests.0.path='" + browsePath + "'")
            .withAssignment("service.requests.1.path='" + loginPath + "'"));
    sendRequest(BROWSE);

    sendResponse(302, "", "location: " + location);

    assertThat(sendRequest(BROWSE)).startsWith(expectedLogin ? "POST " : "GET ");
  }

  @Test
  void neverTakesTheLoginPageForAnAnswer() throws IOException {
    holdSeat("h1");
    answerLogin("expired");
    sendRequest(PAY);
    sendResponse(302, "", "location: /api/sessions/3");
    assertThat(reply.response().rejectsOldCredentials()).isTrue();
    answerLogin("renewed");
    sendRequest(PAY);

    assertThat(sendResponse(302, "", "location: /api/sessions/3")).isEqualTo(Result.FAIL);
    assertThat(reply.getLabel()).isEqualTo("302_unauthenticated");
    assertThat(reply.response().rejectsOldCredentials()).isFalse();
  }

  /** The first redirect may be the write's result, or the first hop of its refusal. */
  @ParameterizedTest
  @CsvSource({"302, 302", "303, 302", "303, 401", "302, 500", "307, 500"})
  void repeatsTheWriteIfItsRedirectsEndWithoutAnAnswer(int firstStatus, int lastStatus)
      throws IOException {
    holdSeat("h1");
    answerLogin("expired");
    sendRequest(PAY);
    long id = request.id();
    sendResponse(firstStatus, "", "location: /auth/start");
    sendRequest(PAY);

    if (sendResponse(lastStatus, "", "location: /api/sessions/3") == Result.RESEND) {
      answerLogin("renewed");
    }

    assertThat(sendRequest(PAY)).startsWith("POST /api/orders/h1");
    assertThat(request.id()).isEqualTo(id);
  }

  @Test
  void fetchesOnlyTheResultOfAWriteAgainUntilThatAsksForALogin() throws IOException {
    holdSeat("h1");
    answerLogin("t");
    sendRequest(PAY);
    sendResponse(303, "", "location: /receipt");
    sendRequest(PAY);
    sendResponse(503, "");
    assertThat(sendRequest(PAY)).isEqualTo("GET /receipt");

    sendResponse(401, "");
    answerLogin("renewed");
    sendRequest(PAY);
    sendResponse(503, "");
    assertThat(sendRequest(PAY)).startsWith("POST /api/orders/h1");
  }

  /** A 302 may lead to the write's result, or to an error page whose success would mean nothing. */
  @ParameterizedTest
  @CsvSource({
    "302, /receipt, /receipt, /receipt, GET /receipt",
    "302, /orders/a/receipt, /orders/b/receipt, /orders/c/receipt, GET /orders/c/receipt",
    "302, /?page=thanks&id=1, /?page=thanks&id=2, /?page=thanks&id=3, GET /?page=thanks&id=3",
    "302, /?page=thanks&id=1, /?page=thanks&id=2, /?page=busy&id=3, POST /api/orders/h3?copy=h3",
    "302, /receipt, /receipt, /maintenance, POST /api/orders/h3?copy=h3",
    "302, /receipt/1, /receipt/2, /receipt, POST /api/orders/h3?copy=h3",
    "301, /receipt, /receipt, /receipt, POST /api/orders/h3?copy=h3",
    "307, /receipt, /receipt, /receipt, POST /api/orders/h3?copy=h3"
  })
  void repeatsNoWriteWhose302LedToItsUsualResultPage(
      int statusCode, String first, String second, String failing, String expectedRetry)
      throws IOException {
    holdSeat("h1");
    answerLogin("t");
    for (String location : List.of(first, second)) {
      sendRequest(PAY);
      sendResponse(statusCode, "", "location: " + location);
      sendRequest(PAY);
      assertThat(sendResponse(200, "")).isEqualTo(Result.ADVANCE);
      openSession(CLIENT_ID);
      holdSeat("h3");
    }

    sendRequest(PAY);
    sendResponse(statusCode, "", "location: " + failing);
    sendRequest(PAY);
    sendResponse(503, "");

    assertThat(sendRequest(PAY)).isEqualTo(expectedRetry);
  }

  @Test
  void keepsItsLoginThroughRedirectsWhileAnotherJourneyRenewsIt() throws IOException {
    holdSeat("h1");
    answerLogin("expired");
    sendRequest(PAY);
    sendResponse(302, "", "location: /auth/start");
    ServiceStep redirected = openStep;

    openSession(CLIENT_ID);
    holdSeat("h2");
    sendRequest(PAY);
    sendResponse(401, "");
    answerLogin("renewed");

    assertThat(redirected.createRequest(CLIENT_ID, null).headers())
        .containsEntry("authorization", "Bearer expired");
  }

  @Test
  void matchesCookiesWithThePathThatIsSent() {
    loadScenario(
        DOCUMENT.withAssignment("service.requests.0.path='/users/{client_index};v=1/cart'"));
    sendRequest(BROWSE);
    sendResponse(
        200,
        "",
        "set-cookie: a=1",
        "set-cookie: b=2; Path=/café",
        "set-cookie: c=3; Domain=café; path=/api");

    sendRequest(BROWSE);

    assertThat(request.headers()).containsEntry("cookie", "a=1; c=3");
  }

  @Test
  void survivesAnyCookie() {
    List<String> parts =
        List.of(
            "a",
            "=",
            ";",
            ",",
            " ",
            "\t",
            "\"",
            "é",
            "\1",
            "/",
            "Path",
            "Domain",
            "Max-Age",
            "Expires",
            "SameSite",
            "-1");
    Random random = new Random(1);
    for (int round = 0; round < 20_000; round++) {
      StringBuilder header =
          new StringBuilder(random.nextBoolean() ? "set-cookie: a=b;" : "set-cookie: ");
      random.ints(6, 0, parts.size()).forEach(index -> header.append(parts.get(index)));
      openSession(CLIENT_ID);
      sendRequest(BROWSE);
      sendResponse(200, "", header.toString());
      sendRequest(BROWSE);

      assertThat(request.headers().getOrDefault("cookie", "")).matches("[ -~]*");
    }
  }

  @Test
  void sharesTheLoginOnlyBetweenTheJourneysOfOneClient() throws IOException {
    holdSeat("h1");
    answerLogin("first");

    openSession(CLIENT_ID);
    holdSeat("h2");
    assertThat(sendRequest(PAY)).isEqualTo("POST /api/orders/h2?copy=h2");

    openSession(CLIENT_ID + 1);
    holdSeat("h3");
    assertThat(sendRequest(PAY)).startsWith("POST /api/sessions/");
  }

  @Test
  void sharesTheCookiesOfTheLoginAndNotThoseOfAStep() {
    sendRequest(HOLD);
    sendResponse(201, "{\"id\": 1}", "set-cookie: cart=1; Path=/");
    sendRequest(PAY);
    sendResponse(303, "", "location: /welcome", "set-cookie: user=a; Path=/");
    sendRequest(PAY);
    sendResponse(200, "{\"token\": 1}");
    sendRequest(PAY);
    assertThat(request.headers()).containsEntry("cookie", "cart=1; user=a");

    openSession(CLIENT_ID);
    sendRequest(BROWSE);
    assertThat(request.headers()).containsEntry("cookie", "user=a");
  }

  @Test
  void escapesAnyExtractedValueForThePathTheHeadersAndTheBody() throws IOException {
    holdSeat("h");
    answerLogin("t");
    List<String> parts =
        List.of(
            "a", "/", "?", "&", "#", "%", " ", "+", "\"", "\\", "\r\n", "\0", "é", "😀", "{id}",
            "$1");
    Random random = new Random(1);
    for (int round = 0; round < 300; round++) {
      StringBuilder value = new StringBuilder();
      random.ints(5, 0, parts.size()).forEach(index -> value.append(parts.get(index)));
      openSession(CLIENT_ID);
      holdSeat(value.toString());
      sendRequest(PAY);

      String[] segments = request.path().split("[/?&=#]", -1);
      assertThat(segments).hasSize(5);
      assertThat(URLDecoder.decode(segments[2], UTF_8)).isEqualTo(value.toString());
      assertThat(segments[4]).isEqualTo(segments[2]);
      assertThat(request.headers().get("x-hold")).matches("([!-~]([ -~]*[!-~])?)?");
      assertThat(new ObjectMapper().readTree(request.body()).get("hold").asText())
          .isEqualTo(value.toString());
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          $.a[0]                     | {"a": [9007199254740993]} | 9007199254740993
          $.a                        | {"a": 10.50}              | 10.50
          $.a                        | {"a": {"b": 1}}           |
          $.a                        | {"a": null}               |
          $.a                        | <html>                    |
          {header: ETag}             | ``                        | v1
          {header: X-Other}          | ``                        |
          {regex: 'value="([^"]+)"'} | <input value="abc">       | abc
          {regex: 'value="([^"]+)"'} | <input>                   |
          """)
  void answersOnlyIfItFindsTheValue(String source, String body, String expectedValue) {
    loadScenario(DOCUMENT.withAssignment("service.requests.2.extract.hold=" + source));
    sendRequest(HOLD);

    sendResponse(200, body, "etag: v1");

    assertThat(reply.isAnswer()).isEqualTo(expectedValue != null);
    assertThat(reply.details().values().get("hold")).isEqualTo(expectedValue);
  }

  @Test
  void stopsAtAConflictOnlyIfThePurchaseDependsOnTheStep() {
    sendRequest(BROWSE);
    assertThat(sendResponse(409, "")).isEqualTo(Result.ADVANCE);
    sendRequest(HOLD);
    assertThat(sendResponse(409, "")).isEqualTo(Result.STOP);
  }

  @ParameterizedTest
  @CsvSource({
    "303, /receipts/1?a=b#c, GET /receipts/1?a=b",
    "302, ../receipts/a b|c, GET /api/receipts/a%20b%7Cc",
    "301, ?page=2, GET /api/orders/h?page=2",
    "307, http://SHOP.test:80/other, POST /other",
    "308, https://www.shop.test, POST /",
    "303, http://other.test/,",
    "303, //other.test/,",
    "303, https://shop.test/,",
    "303, http://shop.test:81/,",
    "303, http://shop.test@other.test/,",
    "303, mailto:a@shop.test,",
    "303, http://[,",
    "300, /choices,"
  })
  void followsARedirectOnlyWithinTheService(int statusCode, String location, String expected)
      throws IOException {
    holdSeat("h");
    answerLogin("t");
    sendRequest(PAY);

    Result result = sendResponse(statusCode, "", "location: " + location);

    assertThat(result).isEqualTo(expected == null ? Result.FAIL : Result.RESEND);
    if (expected != null) {
      assertThat(sendRequest(PAY)).isEqualTo(expected);
      assertThat(request.body().isEmpty()).isEqualTo(expected.startsWith("GET"));
      assertThat(sendResponse(200, "")).isEqualTo(Result.ADVANCE);
    }
  }

  @Test
  void failsARedirectLoop() {
    for (int count = 0; count < 10; count++) {
      sendRequest(BROWSE);
      assertThat(sendResponse(302, "", "location: /loop")).isEqualTo(Result.RESEND);
    }
    sendRequest(BROWSE);
    assertThat(sendResponse(302, "", "location: /loop")).isEqualTo(Result.FAIL);
  }

  @Test
  void sendsCookiesByTheirPathUntilTheyExpire() {
    sendRequest(BROWSE);
    sendResponse(
        200,
        "",
        "set-cookie: all=old; Path=/",
        "set-cookie: all=\"new\"; Path=/; Secure",
        "set-cookie: events=1",
        "set-cookie: brief=2; Path=/api/holds; Max-Age=5",
        "set-cookie: prefix=3; Path=/api/hold",
        "set-cookie: deleted=4; Path=/; Expires=Thu, 01 Jan 1970 00:00:00 GMT",
        "set-cookie: malformed");

    sendRequest(BROWSE);
    assertThat(request.headers()).containsEntry("cookie", "events=1; all=\"new\"");
    sendResponse(200, "");
    sendRequest(HOLD);
    assertThat(request.headers()).containsEntry("cookie", "brief=2; all=\"new\"");
    nowNanos += SECONDS.toNanos(5);
    sendRequest(HOLD);
    assertThat(request.headers()).containsEntry("cookie", "all=\"new\"");

    openSession(CLIENT_ID + 1);
    sendRequest(BROWSE);
    assertThat(request.headers()).doesNotContainKey("cookie");
  }

  @Test
  void findsTheTicketOfAWaitingRoom() {
    sendRequest(BROWSE);
    sendResponse(503, "", "retry-after: 2");
    assertThat(factory.findTicket(reply)).isNull();

    sendRequest(BROWSE);
    sendResponse(503, "", "retry-after: 2", "queue-ticket: abc", "queue-wait-ms: 9000");
    assertThat(factory.findTicket(reply))
        .isEqualTo(new Queued("abc", SECONDS.toNanos(9), SECONDS.toNanos(2)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          journeys.buy=[{request: pay}, {request: hold}]      | must follow a step that extracts {hold}
          service.requests.3.headers.X-Hold='{hodl}'          | it has {hodl}
          service.requests.3.path=/{hodl}                     | no placeholder but {key}
          service.requests.2.extract={id: $.id}               | not be one of
          service.requests.2.extract.hold=id                  | must be a JSON path
          service.requests.2.extract.hold={regex: 'a'}        | one capturing group
          service.requests.2.extract.hold={regex: '('}        | one capturing group
          service.requests.2.extract.hold={}                  | either header or regex
          service.requests.0.name=hold                        | must differ from every other name
          service.login_page=sign-in                          | must be a URL-encoded path
          service.login=logon                                 | must be one of browse, login
          service.login=pay                                   | needs no extracted value
          """)
  void refusesBadInput(String assignment, String expectedMessage) {
    assertThatThrownBy(() -> DOCUMENT.withAssignment(assignment).resolve())
        .isInstanceOf(ScenarioException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void givesSingleRequestsOnlyTheKindsThatNeedNoEarlierStep() {
    ScenarioDocument singles = DOCUMENT.withAssignment("populations=[{name: bots, share: 1}]");

    assertThat(singles.resolve().service().requests())
        .map(kind -> kind.share())
        .containsExactly(0.5, 0.5, 0.0);
    assertThatThrownBy(() -> singles.withAssignment("service.requests.3.share=1").resolve())
        .hasMessageContaining("only a journey has {hold}");
  }
}
