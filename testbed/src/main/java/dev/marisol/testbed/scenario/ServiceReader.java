package dev.marisol.testbed.scenario;

import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  private static final int MAX_ENTRIES = 100;
  private static final String CONTROLS_PREFIX = "controls_";
  private static final int MAX_PORT = 65_535;
  private static final Duration DEFAULT_WARM_UP = Duration.ofSeconds(4);

  private ServiceReader() {}

  /** Returns null for a scenario of the chain. */
  static @Nullable ServiceSpec readService(Field root) {
    Field section = root.get("service");
    if (section.isAbsent()) {
      return null;
    }
    section.rejectUnknownKeys(
        List.of(
            "url",
            "keys",
            "warm_up",
            "requests",
            "login",
            "login_page",
            "redirect_origins",
            "reset",
            "verify"));
    checkOtherKeys(root);
    Field warmUp = section.get("warm_up");
    ServiceRequestReader reader = new ServiceRequestReader(root);
    List<ServiceSpec.RequestSpec> requests = reader.readRequests();
    String loginName = reader.readLoginName();
    return new ServiceSpec(
        readEntries(section.get("url")).stream().map(ServiceReader::readUrl).toList(),
        ServiceKeys.readKeys(section.get("keys")),
        warmUp.isAbsent() ? DEFAULT_WARM_UP : warmUp.readDuration(Duration.ZERO),
        requests.stream().filter(reader::isKindOfRequest).toList(),
        requests.stream()
            .filter(request -> request.name().equals(loginName))
            .findFirst()
            .orElse(null),
        readLoginPage(section.get("login_page"), root),
        readRedirectOrigins(section.get("redirect_origins"), root),
        readCommand(section.get("reset")),
        readCommand(section.get("verify")));
  }

  private static List<URI> readRedirectOrigins(Field list, Field root) {
    if (list.isAbsent()) {
      return List.of();
    }
    requirePopulations(list, root);
    return list.readOneOrMore().stream().map(ServiceReader::readUrl).toList();
  }

  private static @Nullable URI readLoginPage(Field field, Field root) {
    if (field.isAbsent()) {
      return null;
    }
    requirePopulations(field, root);
    String requirement = "must be a URL-encoded path such as /sign-in, or an http or https URL";
    if (!field.readText().matches("(https?://[^/?#]+)?/(?!/)[!-~]*")) {
      throw field.createError(requirement);
    }
    try {
      return new URI(field.readText());
    } catch (URISyntaxException e) {
      throw field.createError(requirement);
    }
  }

  private static void requirePopulations(Field field, Field root) {
    if (root.get("populations").readList().isEmpty()) {
      throw field.createError("needs populations, since other riders follow no redirect");
    }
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

  /**
   * A service is reached over HTTP/1.1 unless the scenario says otherwise. {@code h2}, the name of
   * HTTP/2 over TLS, means the same as {@code h2c}, since each URL's scheme decides on TLS.
   */
  static Field getProtocol(Field root) {
    Field protocol = root.get("rider").get("protocol");
    String name =
        ScenarioDocument.isDefault(protocol)
            ? "http1"
            : protocol.readChoice(List.of("http1", "h2", "h2c"));
    return new Field(
        protocol.path(),
        new Value.Scalar(protocol.value().origin(), name.equals("h2") ? "h2c" : name));
  }

  /** An expectation without {@code controls_off} or {@code controls_on} is that of the latter. */
  static Map<String, Expectation> readExpectations(Field stated, ServiceSpec service) {
    List<String> keys = List.of(CONTROLS_PREFIX + "off", CONTROLS_PREFIX + "on");
    Field section = removeNullEntries(stated, keys);
    if (!(section.value() instanceof Value.Mapping)
        || section.listKeys().stream().noneMatch(key -> key.startsWith(CONTROLS_PREFIX))) {
      Expectation expectation = readExpectation(section, service);
      return expectation.equals(Expectation.NONE) ? Map.of() : Map.of("on", expectation);
    }
    section.rejectUnknownKeys(keys);
    return section.listKeys().stream()
        .collect(
            Collectors.toUnmodifiableMap(
                key -> key.substring(CONTROLS_PREFIX.length()),
                key -> readExpectation(section.get(key), service)));
  }

  private static Field removeNullEntries(Field section, List<String> keys) {
    Value value = section.value();
    for (String key : keys) {
      if (value instanceof Value.Mapping && section.get(key).isAbsent()) {
        value = KeyPaths.removeValue(value, key);
      }
    }
    return new Field(section.path(), value);
  }

  private static Expectation readExpectation(Field entry, ServiceSpec service) {
    Expectation expectation = Expectation.readExpectation(entry);
    if (expectation.limits().maxLostBookings() != null
        && service.requests().stream().noneMatch(ServiceSpec.RequestSpec::critical)) {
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
    Field workload = root.get("workload");
    if (ScenarioDocument.isDefault(workload.get("rate"))
        && workload.get("rate_profile").readList().isEmpty()) {
      throw new ScenarioException(
          root.get("service").value().origin()
              + ": service needs workload.rate, rate_profile or rate_csv");
    }
  }

  static List<Field> readEntries(Field list) {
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
}
