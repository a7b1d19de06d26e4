package dev.marisol.testbed.scenario;

import dev.marisol.testbed.scenario.ServiceSpec.RequestSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/** Reads {@code service.requests}, and checks that each value is extracted before it is used. */
final class ServiceRequestReader {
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
  static final Pattern HEADER_NAME = Pattern.compile("[-!#$%&'*+.^_`|~0-9A-Za-z]+");
  private static final Pattern PATH = Pattern.compile("/[!-~&&[^{}#]]*");
  private static final Pattern UNDECODED_CODING = Pattern.compile("(?i)\\b(br|zstd)\\b|\\*");
  private static final int MAX_NAME_LENGTH = 60;
  private static final double SHARE_TOLERANCE = 0.011;

  private final Field list;
  private final Field login;
  private final Field journeys;
  private final List<Field> populations;
  private final List<Field> entries;

  /** The names that are placeholders in this scenario. */
  private final Set<String> valueNames = new LinkedHashSet<>();

  ServiceRequestReader(Field root) {
    list = root.get("service").get("requests");
    login = root.get("service").get("login");
    journeys = root.get("journeys");
    populations = root.get("populations").readList();
    entries = ServiceReader.readEntries(list);
    valueNames.addAll(
        populations.isEmpty() ? Placeholders.REQUEST_NAMES : Placeholders.SESSION_NAMES);
    for (Field entry : entries) {
      requirePopulations(entry.get("extract"));
      valueNames.addAll(Extraction.readExtractions(entry.get("extract")).keySet());
    }
    requirePopulations(login);
  }

  private void requirePopulations(Field field) {
    if (!field.isAbsent() && populations.isEmpty()) {
      throw field.createError("needs populations, whose clients keep the values");
    }
  }

  /**
   * Returns whether riders send {@code request} for its own sake. That is false of a login that is
   * no step and has no share, which only ever counts as a part of another request.
   */
  boolean isKindOfRequest(RequestSpec request) {
    return !request.name().equals(readLoginName())
        || request.share() > 0
        || journeys.listKeys().stream()
            .flatMap(name -> journeys.get(name).readList().stream())
            .anyMatch(step -> step.get("request").readText().equals(request.name()));
  }

  @Nullable String readLoginName() {
    return login.isAbsent()
        ? null
        : login.readChoice(entries.stream().map(ServiceRequestReader::readName).toList());
  }

  /** Without populations, it leaves out the requests that have no share. */
  List<RequestSpec> readRequests() {
    List<RequestSpec> requests = entries.stream().map(this::readRequest).toList();
    if (populations.isEmpty()) {
      return applyShares(requests, request -> 1.0 / requests.size()).stream()
          .filter(request -> request.share() > 0)
          .toList();
    }
    checkNames(requests);
    Set<String> initialNames = listInitialNames(requests);
    checkJourneys(requests, initialNames);
    if (populations.stream().noneMatch(population -> population.get("journey").isAbsent())) {
      return requests;
    }
    boolean hasShares = entries.stream().anyMatch(entry -> !entry.get("share").isAbsent());
    List<RequestSpec> independent =
        requests.stream()
            .filter(request -> !request.name().equals(readLoginName()))
            .filter(request -> findMissingName(request, initialNames).isEmpty())
            .toList();
    List<RequestSpec> shared =
        applyShares(
            requests,
            request -> !hasShares && independent.contains(request) ? 1.0 / independent.size() : 0);
    for (int index = 0; index < shared.size(); index++) {
      Optional<String> missingName = findMissingName(shared.get(index), initialNames);
      if (shared.get(index).share() > 0 && missingName.isPresent()) {
        throw entries
            .get(index)
            .get("share")
            .createError("must be 0, since only a journey has {" + missingName.get() + "}");
      }
    }
    return shared;
  }

  private List<RequestSpec> applyShares(
      List<RequestSpec> requests, ToDoubleFunction<RequestSpec> getDefaultShare) {
    List<RequestSpec> shared = new ArrayList<>();
    for (int index = 0; index < requests.size(); index++) {
      RequestSpec request = requests.get(index);
      shared.add(
          entries.get(index).get("share").isAbsent()
              ? request.withShare(getDefaultShare.applyAsDouble(request))
              : request);
    }
    double sum = shared.stream().mapToDouble(RequestSpec::share).sum();
    if (Math.abs(sum - 1) > SHARE_TOLERANCE) {
      throw list.createError(
          "must have shares that add up to 1 (their sum is " + (float) sum + ")");
    }
    return List.copyOf(shared);
  }

  private void checkNames(List<RequestSpec> requests) {
    Set<String> requestNames = new HashSet<>();
    for (int index = 0; index < requests.size(); index++) {
      RequestSpec request = requests.get(index);
      if (!requestNames.add(request.name())) {
        throw entries.get(index).get("name").createError("must differ from every other name");
      }
      // In GraphQL, a name in braces is also a selection.
      List<String> texts = new ArrayList<>(request.headers().values());
      texts.add(request.expected().body().isGraphQl() ? "" : request.body());
      Optional<String> unknownName =
          Placeholders.findNames(texts, Placeholders.NAME_GROUP)
              .filter(name -> !valueNames.contains(name))
              .findFirst();
      if (unknownName.isPresent()) {
        throw entries
            .get(index)
            .createError(
                "must have no placeholder but %s (it has {%s})"
                    .formatted(describePlaceholders(), unknownName.get()));
      }
    }
  }

  /** Returns the names that have a value at a journey's first step. */
  private Set<String> listInitialNames(List<RequestSpec> requests) {
    Set<String> names = new HashSet<>(Placeholders.SESSION_NAMES);
    for (RequestSpec request : requests) {
      if (request.name().equals(readLoginName())) {
        Optional<String> missingName = findMissingName(request, names);
        if (missingName.isPresent()) {
          throw login.createError(
              "must name a request that needs no extracted value (it needs {%s})"
                  .formatted(missingName.get()));
        }
        names.addAll(request.extractions().keySet());
      }
    }
    return names;
  }

  /** {@link JourneyReader} reports a step that names no request. */
  private void checkJourneys(List<RequestSpec> requests, Set<String> initialNames) {
    Map<String, RequestSpec> requestsByName =
        requests.stream().collect(Collectors.toMap(RequestSpec::name, request -> request));
    for (String journeyName : journeys.listKeys()) {
      Set<String> names = new HashSet<>(initialNames);
      for (Field step : journeys.get(journeyName).readList()) {
        step.rejectUnknownKeys(JourneyReader.STEP_KEYS);
        RequestSpec request = requestsByName.get(step.get("request").readText());
        if (request == null) {
          return;
        }
        Optional<String> missingName = findMissingName(request, names);
        if (missingName.isPresent()) {
          throw step.get("request")
              .createError("must follow a step that extracts {" + missingName.get() + "}");
        }
        names.addAll(request.extractions().keySet());
      }
    }
  }

  private Optional<String> findMissingName(RequestSpec request, Set<String> availableNames) {
    return Placeholders.findNames(request.listTexts(), Placeholders.NAME_GROUP)
        .filter(name -> valueNames.contains(name) && !availableNames.contains(name))
        .findFirst();
  }

  private String describePlaceholders() {
    return valueNames.stream().map(name -> "{" + name + "}").collect(Collectors.joining(" and "));
  }

  private static String readName(Field entry) {
    return entry.get("name").isAbsent()
        ? entry.path()
        : entry.get("name").readLine(MAX_NAME_LENGTH);
  }

  private RequestSpec readRequest(Field entry) {
    entry.rejectUnknownKeys(
        List.of(
            "name", "method", "path", "headers", "body", "share", "critical", "expect", "extract"));
    String path = Placeholders.readTemplate(entry.get("path"));
    if (!PATH.matcher(Placeholders.fillWithDigits(path, valueNames)).matches()) {
      throw entry
          .get("path")
          .createError(
              "must start with /, be URL-encoded, and have no placeholder but %s, or a ${VARIABLE}"
                  .formatted(describePlaceholders()));
    }
    String method =
        entry.get("method").isAbsent() ? "GET" : entry.get("method").readChoice(METHODS);
    Map<String, String> headers = readHeaders(entry.get("headers"));
    String body = entry.get("body").isAbsent() ? "" : Placeholders.readTemplate(entry.get("body"));
    Field expect = entry.get("expect");
    ExpectedResponse expected =
        ExpectedResponse.readExpectedResponse(
            expect, GraphQl.isRequest(method, path, Placeholders.fillWithDigits(body, valueNames)));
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
    return new RequestSpec(
        readName(entry),
        method,
        path,
        headers,
        body,
        entry.get("share").isAbsent() ? 0 : entry.get("share").readDouble(0, 1),
        !entry.get("critical").isAbsent() && entry.get("critical").readBoolean(),
        expected,
        Extraction.readExtractions(entry.get("extract")));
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
