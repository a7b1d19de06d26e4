package dev.marisol.testbed.load;

import dev.marisol.testbed.scenario.ScenarioException;
import dev.marisol.testbed.scenario.ServiceSpec;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;

/** Fills the placeholders of one kind of request, and the environment variables of its headers. */
public final class RequestTemplate {
  private static final Pattern VARIABLE = Pattern.compile("\\$\\{([A-Za-z_][A-Za-z0-9_]*)}");
  private static final Pattern HEADER_PLACEHOLDER = Pattern.compile(VARIABLE + "|\\{(?:key|id)}");

  private final ServiceSpec.RequestSpec spec;
  private final Map<String, String> secretsByVariable = new HashMap<>();

  /**
   * Reads the variables that the headers of {@code spec} name.
   *
   * @throws ScenarioException naming a variable that is missing or no header value, never its value
   */
  public RequestTemplate(ServiceSpec.RequestSpec spec, Map<String, String> environment) {
    this.spec = spec;
    for (Map.Entry<String, String> header : spec.headers().entrySet()) {
      for (MatchResult variable : VARIABLE.matcher(header.getValue()).results().toList()) {
        String value = environment.getOrDefault(variable.group(1), "").strip();
        if (value.isEmpty() || !StringUtils.isAsciiPrintable(value)) {
          throw new ScenarioException(
              "the header %s of %s needs the environment variable %s, set to one line of ASCII"
                  .formatted(header.getKey(), spec.name(), variable.group(1)));
        }
        secretsByVariable.put(variable.group(1), value);
      }
    }
  }

  /** Returns the templates of {@code service} in the environment of this process. */
  public static List<RequestTemplate> createAll(ServiceSpec service) {
    return service.requests().stream()
        .map(spec -> new RequestTemplate(spec, System.getenv()))
        .toList();
  }

  /**
   * Returns the time in microseconds: ids that count up from it are above those of earlier runs.
   */
  public static long createFirstId() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  public ServiceSpec.RequestSpec getSpec() {
    return spec;
  }

  public List<String> listSecrets() {
    return List.copyOf(secretsByVariable.values());
  }

  public ServiceRequest createRequest(int key, long id) {
    UnaryOperator<String> fill =
        text -> text.replace("{key}", Integer.toString(key)).replace("{id}", Long.toString(id));
    Map<String, String> headers = new HashMap<>();
    if (!spec.body().isEmpty()) {
      headers.put("content-type", "application/json");
    }
    spec.headers().forEach((name, value) -> headers.put(name, fillHeader(value, fill)));
    return new ServiceRequest(
        spec.method(), fill.apply(spec.path()), headers, fill.apply(spec.body()));
  }

  /** Makes one pass, so that nothing in a secret is taken for a placeholder. */
  private String fillHeader(String value, UnaryOperator<String> fill) {
    return HEADER_PLACEHOLDER
        .matcher(value)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    secretsByVariable.getOrDefault(match.group(1), fill.apply(match.group()))));
  }
}
