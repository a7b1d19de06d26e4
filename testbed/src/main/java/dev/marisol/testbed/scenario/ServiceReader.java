package dev.marisol.testbed.scenario;

import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/** Reads {@code service}, and the keys whose meaning it changes. */
final class ServiceReader {
  /** The keys that describe the chain, and would have no effect. */
  private static final List<String> CHAIN_KEYS =
      List.of(
          "topology",
          "inventory",
          "gateway",
          "booking",
          "cache",
          "store",
          "random_faults",
          "actions",
          "autoscaler",
          "control_parameters",
          "workload.riders",
          "workload.booking_share",
          "workload.train_skew",
          "workload.day_skew");

  private static final List<String> METHODS =
      List.of("GET", "HEAD", "POST", "PUT", "PATCH", "DELETE", "OPTIONS");
  private static final List<String> FRAMING_HEADERS =
      List.of(
          "content-length",
          "transfer-encoding",
          "connection",
          "keep-alive",
          "proxy-connection",
          "te",
          "upgrade");
  private static final Pattern HEADER_NAME = Pattern.compile("[-!#$%&'*+.^_`|~0-9A-Za-z]+");
  private static final Pattern PATH = Pattern.compile("/[!-~&&[^{}#]]*");
  private static final Pattern GRAPHQL_PATH =
      Pattern.compile("(?i)[^?]*/graphql(\\.json)?/?(\\?|$)");

  /** Matches a document that starts with a selection or an operation, bare or in a JSON member. */
  private static final Pattern GRAPHQL_BODY =
      Pattern.compile(
          "(^|\"query\"\\s*:\\s*\")(\\s|\\\\[nrt])*+((query|mutation|fragment)\\b[^\"]*?)?\\{(\\s|\\\\[nrt])*+[A-Za-z_.]");

  private static final Pattern UNDECODED_CODING = Pattern.compile("(?i)\\b(br|zstd)\\b|\\*");
  private static final int MAX_ENTRIES = 100;
  private static final String CONTROLS_PREFIX = "controls_";
  private static final int MAX_NAME_LENGTH = 60;
  private static final int MAX_PORT = 65_535;
  private static final Duration DEFAULT_WARM_UP = Duration.ofSeconds(4);
  private static final double SHARE_TOLERANCE = 0.011;

  private ServiceReader() {}

  /** Returns null for a scenario of the chain. */
  static @Nullable ServiceSpec readService(Field root) {
    Field section = root.get("service");
    if (section.isAbsent()) {
      return null;
    }
    section.rejectUnknownKeys(List.of("url", "keys", "warm_up", "requests", "reset", "verify"));
    checkOtherKeys(root);
    Field warmUp = section.get("warm_up");
    return new ServiceSpec(
        readEntries(section.get("url")).stream().map(ServiceReader::readUrl).toList(),
        ServiceKeys.readKeys(section.get("keys")),
        warmUp.isAbsent() ? DEFAULT_WARM_UP : warmUp.readDuration(Duration.ZERO),
        readRequests(section.get("requests")),
        readCommand(section.get("reset")),
        readCommand(section.get("verify")));
  }

  private static List<String> readCommand(Field field) {
    return field.isAbsent() ? List.of() : FaultReader.readArguments(field);
  }

  /** Returns the document without the keys of the chain, and with the protocol that applies. */
  static Value createEffectiveDocument(Field root) {
    Value document = root.value();
    for (String path : CHAIN_KEYS) {
      document = KeyPaths.removeValue(document, path);
    }
    return KeyPaths.replaceValue(document, "rider.protocol", getProtocol(root).value());
  }

  /** A service is reached over HTTP/1.1 unless the scenario says otherwise. */
  static Field getProtocol(Field root) {
    Field protocol = root.get("rider").get("protocol");
    return ScenarioDocument.isDefault(protocol)
        ? new Field(protocol.path(), new Value.Scalar(protocol.value().origin(), "http1"))
        : protocol;
  }

  /** An expectation without {@code controls_off} or {@code controls_on} is that of the latter. */
  static Map<String, Expectation> readExpectations(Field section, ServiceSpec service) {
    if (!(section.value() instanceof Value.Mapping)
        || section.listKeys().stream().noneMatch(key -> key.startsWith(CONTROLS_PREFIX))) {
      Expectation expectation = readExpectation(section, service);
      return expectation.equals(Expectation.NONE) ? Map.of() : Map.of("on", expectation);
    }
    section.rejectUnknownKeys(List.of(CONTROLS_PREFIX + "off", CONTROLS_PREFIX + "on"));
    return section.listKeys().stream()
        .collect(
            Collectors.toUnmodifiableMap(
                key -> key.substring(CONTROLS_PREFIX.length()),
                key -> readExpectation(section.get(key), service)));
  }

  private static Expectation readExpectation(Field entry, ServiceSpec service) {
    Expectation expectation = Expectation.readExpectation(entry);
    if (expectation.limits().maxLostBookings() != null && service.sumShares(true) == 0) {
      throw entry
          .get("max_lost_bookings")
          .createError("needs a request with critical: true and a share above 0");
    }
    return expectation;
  }

  private static void checkOtherKeys(Field root) {
    for (String path : CHAIN_KEYS) {
      Field field = KeyPaths.findField(root, path);
      if (!field.isAbsent() && !ScenarioDocument.isDefault(field)) {
        throw field.createError("describes the chain, and must not be set together with service");
      }
    }
    Field protocol = getProtocol(root);
    if (protocol.readText().equals("h2c")
        && root.get("service").get("url").readOneOrMore().stream()
            .anyMatch(url -> url.readText().startsWith("https"))) {
      throw protocol.createError("must be http1 for an https URL");
    }
    Field workload = root.get("workload");
    if (ScenarioDocument.isDefault(workload.get("rate"))
        && workload.get("rate_profile").readList().isEmpty()) {
      throw new ScenarioException(
          root.get("service").value().origin()
              + ": service needs workload.rate, rate_profile or rate_csv");
    }
  }

  private static List<Field> readEntries(Field list) {
    if (list.readOneOrMore().size() > MAX_ENTRIES) {
      throw list.createError("must have at most " + MAX_ENTRIES + " entries");
    }
    return list.readOneOrMore();
  }

  private static URI readUrl(Field field) {
    String requirement = "must be an http or https URL with no user, query or fragment";
    try {
      URI url = new URI(StringUtils.stripEnd(field.readText(), "/"));
      URI strict = ServiceSpec.replaceUnderscores(url);
      if (strict.getHost() == null
          || !String.valueOf(url.getScheme()).matches("https?")
          || strict.getPort() > MAX_PORT
          || Stream.of(strict.getUserInfo(), url.getQuery(), url.getFragment())
              .anyMatch(Objects::nonNull)) {
        throw field.createError(requirement);
      }
      if (url.getScheme().equals("https") && url.getRawAuthority().contains("_")) {
        throw field.createError(
            "must be http if its host name has an underscore, since no certificate is valid for such a name");
      }
      return URI.create(url.toASCIIString());
    } catch (URISyntaxException e) {
      throw field.createError(requirement);
    }
  }

  private static List<ServiceSpec.RequestSpec> readRequests(Field list) {
    List<Field> entries = readEntries(list);
    List<ServiceSpec.RequestSpec> requests =
        entries.stream().map(entry -> readRequest(entry, 1.0 / entries.size())).toList();
    double sum = requests.stream().mapToDouble(ServiceSpec.RequestSpec::share).sum();
    if (Math.abs(sum - 1) > SHARE_TOLERANCE) {
      throw list.createError(
          "must have shares that add up to 1 (their sum is " + (float) sum + ")");
    }
    return requests.stream().filter(request -> request.share() > 0).toList();
  }

  private static ServiceSpec.RequestSpec readRequest(Field entry, double defaultShare) {
    entry.rejectUnknownKeys(
        List.of("name", "method", "path", "headers", "body", "share", "critical", "expect"));
    String path = Placeholders.readTemplate(entry.get("path"));
    if (!PATH.matcher(Placeholders.PATTERN.matcher(path).replaceAll("0")).matches()) {
      throw entry
          .get("path")
          .createError(
              "must start with /, be URL-encoded, and have no placeholder but {key} and {id}, or a ${VARIABLE}");
    }
    String method =
        entry.get("method").isAbsent() ? "GET" : entry.get("method").readChoice(METHODS);
    Map<String, String> headers = readHeaders(entry.get("headers"));
    String body = entry.get("body").isAbsent() ? "" : Placeholders.readTemplate(entry.get("body"));
    Field expect = entry.get("expect");
    ExpectedResponse expected =
        ExpectedResponse.readExpectedResponse(expect, looksLikeGraphQl(method, path, body));
    if (method.equals("HEAD") && expected.body().hasChecks()) {
      throw expect.createError("must have none of " + ExpectedBody.KEYS + " for HEAD");
    }
    if (!expected.body().excludedTexts().isEmpty()
        && UNDECODED_CODING.matcher(headers.getOrDefault("accept-encoding", "")).find()) {
      throw expect
          .get("body_excludes")
          .createError(
              "needs an Accept-Encoding of only gzip and deflate, since no other coding is decoded");
    }
    return new ServiceSpec.RequestSpec(
        entry.get("name").isAbsent() ? entry.path() : entry.get("name").readLine(MAX_NAME_LENGTH),
        method,
        path,
        headers,
        body,
        entry.get("share").isAbsent() ? defaultShare : entry.get("share").readDouble(0, 1),
        !entry.get("critical").isAbsent() && entry.get("critical").readBoolean(),
        expected);
  }

  /** A request is GraphQL by the conventional name of the endpoint, or by the query in its body. */
  private static boolean looksLikeGraphQl(String method, String path, String body) {
    return (method.equals("POST") || (method.equals("GET") && path.contains("?")))
        && (GRAPHQL_PATH.matcher(path).lookingAt()
            || GRAPHQL_BODY.matcher(Placeholders.PATTERN.matcher(body).replaceAll("0")).find());
  }

  private static Map<String, String> readHeaders(Field section) {
    Map<String, String> headers = new TreeMap<>();
    for (String key : section.listKeys()) {
      Field value = section.get(key);
      String name = key.toLowerCase(Locale.ROOT);
      if (!HEADER_NAME.matcher(name).matches()
          || FRAMING_HEADERS.contains(name)
          || headers.containsKey(name)) {
        throw value.createError(
            "must be a valid header name, given once, and none of " + FRAMING_HEADERS);
      }
      if (!StringUtils.isAsciiPrintable(value.readText())) {
        throw value.createError("must be one line of ASCII");
      }
      headers.put(name, Placeholders.readTemplate(value).strip());
    }
    return Collections.unmodifiableMap(headers);
  }
}
