package dev.marisol.testbed.scenario;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the {@code journeys} mapping. */
final class JourneyReader {
  static final int MAX_NAME_LENGTH = 60;
  static final List<String> STEP_KEYS = List.of("request", "repeat", "think_time");

  private static final int MAX_REQUEST_COUNT = 200;

  /** Each generator draws the starts of this long a period before a run begins. */
  private static final Duration MAX_DURATION = Duration.ofHours(1);

  /** For the name of each request that a step may send, whether it is critical. */
  private final Map<String, Boolean> criticalByRequest = new LinkedHashMap<>();

  JourneyReader(@Nullable ServiceSpec service) {
    if (service == null) {
      criticalByRequest.put(Journey.AVAILABILITY, false);
      criticalByRequest.put(Journey.BOOKING, true);
    } else {
      service.requests().forEach(each -> criticalByRequest.put(each.name(), each.critical()));
    }
  }

  /** Returns the journeys by name. One that is set to null is left out. */
  Map<String, Journey> readJourneys(Field section) {
    Map<String, Journey> journeys = new LinkedHashMap<>();
    for (String name : section.listKeys()) {
      Field steps = section.get(name);
      if (!steps.isAbsent()) {
        new Field("a name in journeys", new Value.Scalar(steps.value().origin(), name))
            .readLine(MAX_NAME_LENGTH);
        journeys.put(name, readJourney(name, steps));
      }
    }
    return journeys;
  }

  private Journey readJourney(String name, Field list) {
    Journey journey = new Journey(name, list.readList().stream().map(this::readStep).toList());
    if (journey.steps().isEmpty() || journey.countRequests() > MAX_REQUEST_COUNT) {
      throw list.createError(
          "must have 1 to %d requests, repeats included (it has %d)"
              .formatted(MAX_REQUEST_COUNT, journey.countRequests()));
    }
    if (journey.getMaxDuration().compareTo(MAX_DURATION) > 0) {
      throw list.createError(
          "must have think times that add up to at most %s (their sum is %s)"
              .formatted(
                  Durations.format(MAX_DURATION), Durations.format(journey.getMaxDuration())));
    }
    return journey;
  }

  private Journey.Step readStep(Field entry) {
    entry.rejectUnknownKeys(STEP_KEYS);
    String request = entry.get("request").readChoice(List.copyOf(criticalByRequest.keySet()));
    Field repeat = entry.get("repeat");
    Field thinkTime = entry.get("think_time");
    Duration min = Duration.ZERO;
    Duration max = Duration.ZERO;
    if (thinkTime.value() instanceof Value.Mapping) {
      thinkTime.rejectUnknownKeys(List.of("min", "max"));
      min = thinkTime.get("min").readDuration(Duration.ZERO);
      max = thinkTime.get("max").readDuration(min);
    } else if (!thinkTime.isAbsent()) {
      min = thinkTime.readDuration(Duration.ZERO);
      max = min;
    }
    return new Journey.Step(
        request,
        criticalByRequest.getOrDefault(request, false),
        repeat.isAbsent() ? 1 : repeat.readInt(1, MAX_REQUEST_COUNT),
        min,
        max);
  }
}
