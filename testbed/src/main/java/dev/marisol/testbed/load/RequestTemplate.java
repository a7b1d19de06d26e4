package dev.marisol.testbed.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.marisol.testbed.scenario.Placeholders;
import dev.marisol.testbed.scenario.ScenarioException;
import dev.marisol.testbed.scenario.ServiceKeys;
import dev.marisol.testbed.scenario.ServiceSpec;
import java.net.URLEncoder;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.text.StringEscapeUtils;

/** Fills the placeholders and the environment variables of one kind of request. */
public final class RequestTemplate {
  private final ServiceSpec.RequestSpec spec;
  private final ServiceKeys keys;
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
    if (!spec.body().isEmpty()) {
      headerTemplates.put("content-type", "application/json");
    }
    headerTemplates.putAll(spec.headers());
    bodyEncoder = selectBodyEncoder(headerTemplates.getOrDefault("content-type", ""));
    List<String> texts = new ArrayList<>(spec.headers().values());
    if (texts.stream().anyMatch(header -> header.contains("{key}"))
        && !keys.values().stream().allMatch(StringUtils::isAsciiPrintable)) {
      throw new ScenarioException(
          "a header of %s has {key}, so service.keys.file must be ASCII".formatted(spec.name()));
    }
    texts.addAll(List.of(spec.path(), spec.body()));
    texts.addAll(spec.expected().body().listTexts());
    texts.stream()
        .flatMap(text -> Placeholders.PATTERN.matcher(text).results())
        .map(match -> match.group(1))
        .filter(Objects::nonNull)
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

  /** Returns the templates of {@code service} in the environment of this process. */
  public static List<RequestTemplate> createAll(ServiceSpec service) {
    return service.requests().stream()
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
        .flatMap(secret -> Stream.of(secret, encodeForUrl(secret), bodyEncoder.apply(secret)))
        .toList();
  }

  /** {@code keyRank} is 0 for the busiest key. */
  public ServiceRequest createRequest(int keyRank, long id) {
    Map<String, String> values = Map.of("{key}", keys.getValue(keyRank), "{id}", Long.toString(id));
    Map<String, String> headers = new HashMap<>(headerTemplates);
    headers.replaceAll((name, text) -> fillText(text, values, UnaryOperator.identity()));
    return new ServiceRequest(
        spec,
        id,
        fillText(spec.path(), values, RequestTemplate::encodeForUrl),
        headers,
        fillText(spec.body(), values, bodyEncoder),
        spec.expected().body().fillTexts(text -> fillText(text, values, UnaryOperator.identity())));
  }

  /** Makes one pass, so that nothing in a value is taken for a placeholder. */
  private String fillText(String text, Map<String, String> values, UnaryOperator<String> encoder) {
    return Placeholders.PATTERN
        .matcher(text)
        .replaceAll(
            match -> {
              String value =
                  values.getOrDefault(match.group(), secretsByVariable.get(match.group(1)));
              return Matcher.quoteReplacement(encoder.apply(value));
            });
  }

  private static UnaryOperator<String> selectBodyEncoder(String contentType) {
    String mediaType = StringUtils.substringBefore(contentType, ';').toLowerCase(Locale.ROOT);
    if (mediaType.contains("json")) {
      return value -> value.replace("\\", "\\\\").replace("\"", "\\\"");
    }
    if (mediaType.contains("xml") || mediaType.contains("html")) {
      return StringEscapeUtils::escapeXml10;
    }
    return mediaType.contains("x-www-form-urlencoded")
        ? RequestTemplate::encodeForUrl
        : UnaryOperator.identity();
  }

  /** Keeps slashes, so that a key can be a path such as {@code owner/repository}. */
  private static String encodeForUrl(String value) {
    return URLEncoder.encode(value, UTF_8).replace("+", "%20").replace("%2F", "/");
  }
}
