package dev.marisol.testbed.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.marisol.testbed.scenario.Placeholders;
import dev.marisol.testbed.scenario.ScenarioException;
import dev.marisol.testbed.scenario.ServiceKeys;
import dev.marisol.testbed.scenario.ServiceSpec;
import java.net.URLEncoder;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.text.StringEscapeUtils;

/** Fills the placeholders and the environment variables of one kind of request. */
public final class RequestTemplate {
  private static final Pattern NOT_PRINTABLE_ASCII = Pattern.compile("[^ -~]+");
  private static final Pattern PATH_SEGMENT = Pattern.compile("[^/]+");

  private final ServiceSpec.RequestSpec spec;
  private final ServiceKeys keys;
  private final List<String> placeholderNames;
  private final Map<String, String> headerTemplates = new HashMap<>();
  private final UnaryOperator<String> bodyEncoder;
  private final Map<String, String> secretsByVariable = new HashMap<>();

  /**
   * Reads the variables that {@code spec} names.
   *
   * @throws ScenarioException naming a variable that is missing or not ASCII, never its value
   */
  public RequestTemplate(
      ServiceSpec.RequestSpec spec, ServiceKeys keys, Map<String, String> environment) {
    this.spec = spec;
    this.keys = keys;
    placeholderNames = Placeholders.findNames(spec.listTexts(), Placeholders.NAME_GROUP).toList();
    if (!spec.body().isEmpty()) {
      headerTemplates.put("content-type", "application/json");
    }
    headerTemplates.putAll(spec.headers());
    bodyEncoder = selectBodyEncoder(headerTemplates.getOrDefault("content-type", ""));
    if (spec.headers().values().stream().anyMatch(header -> header.contains("{key}"))
        && !keys.values().stream().allMatch(StringUtils::isAsciiPrintable)) {
      throw new ScenarioException(
          "a header of %s has {key}, so service.keys.file must be ASCII".formatted(spec.name()));
    }
    Placeholders.findNames(spec.listTexts(), Placeholders.VARIABLE_GROUP)
        .forEach(name -> secretsByVariable.put(name, readVariable(name, environment)));
  }

  private String readVariable(String name, Map<String, String> environment) {
    String value = environment.getOrDefault(name, "").strip();
    if (value.isEmpty() || !StringUtils.isAsciiPrintable(value)) {
      throw new ScenarioException(
          "the request %s needs the environment variable %s, set to one line of ASCII"
              .formatted(spec.name(), name));
    }
    return value;
  }

  /**
   * Returns the templates of {@link ServiceSpec#listAllRequests} in the environment of this
   * process.
   */
  public static List<RequestTemplate> createAll(ServiceSpec service) {
    return service.listAllRequests().stream()
        .map(spec -> new RequestTemplate(spec, service.keys(), System.getenv()))
        .toList();
  }

  /**
   * Returns the time in microseconds: ids that count up from it are above those of earlier runs.
   */
  public static long createFirstId() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  /** Returns each variable's value in every form in which it is sent. */
  public List<String> listSecrets() {
    return secretsByVariable.values().stream()
        .flatMap(secret -> Stream.of(secret, encodeForPath(secret), bodyEncoder.apply(secret)))
        .toList();
  }

  public ServiceSpec.RequestSpec getSpec() {
    return spec;
  }

  /** {@code keyRank} is 0 for the busiest key. */
  public ServiceRequest createRequest(int keyRank, long id) {
    return createRequest(keyRank, id, Map.of());
  }

  /**
   * Also fills the placeholders that {@code sessionValues} names, which a service may have sent.
   */
  ServiceRequest createRequest(int keyRank, long id, Map<String, String> sessionValues) {
    Values values = createValues(keyRank, id, sessionValues);
    UnaryOperator<String> unchanged = UnaryOperator.identity();
    Map<String, String> headers = new HashMap<>(headerTemplates);
    headers.replaceAll(
        (name, text) ->
            fillText(text, values, unchanged, RequestTemplate::encodeForHeader).strip());
    return new ServiceRequest(
        spec,
        id,
        spec.method(),
        fillPath(values),
        headers,
        fillText(spec.body(), values, bodyEncoder, bodyEncoder),
        spec.expected().body().fillTexts(text -> fillText(text, values, unchanged, unchanged)),
        SessionRules.NONE);
  }

  String createPath(int keyRank, long id, Map<String, String> sessionValues) {
    return fillPath(createValues(keyRank, id, sessionValues));
  }

  /**
   * Returns the path without its query, once for each arrangement of slashes among the keys. Each
   * segment of a key or a variable is replaced by <code>{}</code>, so no secret is returned.
   */
  public List<String> listPathShapes() {
    String path = StringUtils.substringBefore(spec.path(), '?');
    UnaryOperator<String> shapeEncoder = value -> PATH_SEGMENT.matcher(value).replaceAll("{}");
    Stream<String> keyValues =
        keys.values().isEmpty() ? Stream.of(keys.getValue(0)) : keys.values().stream();
    return keyValues
        .map(key -> key.indexOf('/') < 0 ? "{}" : shapeEncoder.apply(key))
        .distinct()
        .map(
            key ->
                fillText(
                    path,
                    new Values(Map.of(Placeholders.KEY, key), Map.of()),
                    shapeEncoder,
                    shapeEncoder))
        .distinct()
        .toList();
  }

  /** Returns whether a placeholder names a value that {@code other} extracts. */
  boolean usesValuesOf(RequestTemplate other) {
    return !Collections.disjoint(placeholderNames, other.spec.extractions().keySet());
  }

  private Values createValues(int keyRank, long id, Map<String, String> sessionValues) {
    return new Values(
        Map.of(Placeholders.KEY, keys.getValue(keyRank), Placeholders.ID, Long.toString(id)),
        sessionValues);
  }

  private String fillPath(Values values) {
    return fillText(
        spec.path(), values, RequestTemplate::encodeForPath, RequestTemplate::encodeForUrl);
  }

  private record Values(Map<String, String> ofRequest, Map<String, String> ofSession) {}

  /** Makes one pass, so that nothing in a value is taken for a placeholder. */
  private String fillText(
      String text,
      Values values,
      UnaryOperator<String> encoder,
      UnaryOperator<String> sessionEncoder) {
    return Placeholders.PATTERN
        .matcher(text)
        .replaceAll(
            match -> {
              String name = match.group(Placeholders.NAME_GROUP);
              String value =
                  name == null
                      ? secretsByVariable.get(match.group(Placeholders.VARIABLE_GROUP))
                      : values.ofRequest().get(name);
              if (value != null) {
                return Matcher.quoteReplacement(encoder.apply(value));
              }
              String sessionValue = values.ofSession().get(name);
              return Matcher.quoteReplacement(
                  sessionValue == null ? match.group() : sessionEncoder.apply(sessionValue));
            });
  }

  private static UnaryOperator<String> selectBodyEncoder(String contentType) {
    String mediaType = StringUtils.substringBefore(contentType, ';').toLowerCase(Locale.ROOT);
    if (mediaType.contains("json")) {
      return value -> new String(JsonStringEncoder.getInstance().quoteAsString(value));
    }
    if (mediaType.contains("xml") || mediaType.contains("html")) {
      return StringEscapeUtils::escapeXml10;
    }
    return mediaType.contains("x-www-form-urlencoded")
        ? RequestTemplate::encodeForPath
        : UnaryOperator.identity();
  }

  /** Keeps slashes, so that a key can be a path such as {@code owner/repository}. */
  private static String encodeForPath(String value) {
    return encodeForUrl(value).replace("%2F", "/");
  }

  private static String encodeForUrl(String value) {
    return URLEncoder.encode(value, UTF_8).replace("+", "%20");
  }

  /** Percent-encodes only the characters that a header cannot carry. */
  static String encodeForHeader(String value) {
    return NOT_PRINTABLE_ASCII.matcher(value).replaceAll(match -> encodeForUrl(match.group()));
  }
}
