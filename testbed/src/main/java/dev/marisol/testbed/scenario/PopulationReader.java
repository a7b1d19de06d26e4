package dev.marisol.testbed.scenario;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the {@code populations} list. */
final class PopulationReader {
  static final List<String> KEYS =
      List.of(
          "name",
          "share",
          "journey",
          "booking_share",
          "client_count",
          "identity",
          "rider",
          "refreshes",
          "refresh_delay",
          "max_wait",
          "unwelcome");

  private static final List<String> RIDER_KEYS =
      List.of("timeout", "retries", "backoff", "cooperative");

  /** Accepts three shares of 0.33. */
  private static final double SHARE_TOLERANCE = 0.011;

  private static final int MAX_REFRESH_COUNT = 20;
  private static final Duration DEFAULT_REFRESH_DELAY = Duration.ofSeconds(2);
  private static final Duration DEFAULT_MAX_WAIT = Duration.ofMinutes(10);

  private final Field root;
  private final double scale;
  private final Workload workload;
  private final boolean isService;
  private final Map<String, Journey> journeys;

  /** Creates a reader of the populations into which {@code workload} is divided. */
  PopulationReader(Field root, double scale, Workload workload, @Nullable ServiceSpec service) {
    this.root = root;
    this.scale = scale;
    this.workload = workload;
    isService = service != null;
    journeys = new JourneyReader(service).readJourneys(root.get("journeys"));
  }

  /** Returns the populations, whose riders {@code readRider} reads from a {@code rider} section. */
  List<Population> readPopulations(Function<Field, Scenario.Rider> readRider) {
    Field list = root.get("populations");
    List<Field> entries = list.readList();
    if (entries.size() > Population.MAX_COUNT) {
      throw list.createError("must have at most " + Population.MAX_COUNT + " entries");
    }
    entries.forEach(entry -> entry.rejectUnknownKeys(KEYS));
    double shareSum = entries.stream().mapToDouble(PopulationReader::readShare).sum();
    if (!entries.isEmpty() && Math.abs(shareSum - 1) > SHARE_TOLERANCE) {
      throw list.createError(
          "must have shares that add up to 1 (their sum is " + (float) shareSum + ")");
    }
    List<Population> populations = new ArrayList<>();
    for (Field entry : entries) {
      Population population =
          readPopulation(
              entry,
              populations.size(),
              readShare(entry) / shareSum,
              readRider.apply(mergeRider(entry.get("rider"))));
      if (populations.stream().anyMatch(other -> other.name().equals(population.name()))) {
        throw entry.get("name").createError("must differ from the name of every other population");
      }
      populations.add(population);
    }
    if (!entries.isEmpty()
        && populations.stream().allMatch(each -> each.unwelcome() || each.share() == 0)) {
      throw list.createError("must have a population that has a share and is not unwelcome");
    }
    return List.copyOf(populations);
  }

  private Population readPopulation(Field entry, int index, double share, Scenario.Rider rider) {
    Journey journey = readJourney(entry.get("journey"));
    Field identityField = entry.get("identity");
    Population.Identity identity =
        identityField.isAbsent()
            ? Population.Identity.STABLE
            : identityField.readEnum(Population.Identity.class);
    Field refreshes = entry.get("refreshes");
    Duration defaultMaxWait = rider.cooperative() ? DEFAULT_MAX_WAIT : Duration.ZERO;
    return new Population(
        index,
        entry.get("name").readLine(JourneyReader.MAX_NAME_LENGTH),
        share,
        journey,
        readBookingShare(entry.get("booking_share"), journey),
        readClientCount(entry.get("client_count"), share),
        identity,
        rider,
        refreshes.isAbsent() ? 0 : refreshes.readInt(0, MAX_REFRESH_COUNT),
        readDuration(entry.get("refresh_delay"), DEFAULT_REFRESH_DELAY),
        readDuration(entry.get("max_wait"), defaultMaxWait),
        !entry.get("unwelcome").isAbsent() && entry.get("unwelcome").readBoolean());
  }

  private static double readShare(Field entry) {
    return entry.get("share").readDouble(0, 1);
  }

  private @Nullable Journey readJourney(Field name) {
    if (name.isAbsent()) {
      return null;
    }
    if (journeys.isEmpty()) {
      throw name.createError("must name an entry of journeys, which has none");
    }
    return journeys.get(name.readChoice(List.copyOf(journeys.keySet())));
  }

  private double readBookingShare(Field field, @Nullable Journey journey) {
    if (field.isAbsent()) {
      return journey == null ? workload.bookingShare() : journey.getBookingShare();
    }
    if (journey != null || isService) {
      throw field.createError("must not be set together with journey or service");
    }
    return field.readDouble(0, 1);
  }

  /** A service has no {@code workload.riders}, so there nearly every start is another client. */
  private int readClientCount(Field field, double share) {
    if (!field.isAbsent()) {
      return ScenarioReader.readScaledCount(field, scale);
    }
    return isService ? Integer.MAX_VALUE : (int) Math.max(1, Math.round(share * workload.riders()));
  }

  private static Duration readDuration(Field field, Duration defaultValue) {
    return field.isAbsent() ? defaultValue : field.readDuration(Duration.ZERO);
  }

  /** Returns the scenario's {@code rider} section with the keys of {@code overrides}. */
  private Field mergeRider(Field overrides) {
    overrides.rejectUnknownKeys(RIDER_KEYS);
    Value.Mapping merged = root.get("rider").readMapping();
    for (String key : overrides.listKeys()) {
      if (!overrides.get(key).isAbsent()) {
        merged = merged.withEntry(key, overrides.get(key).value());
      }
    }
    return new Field(overrides.path(), merged);
  }
}
