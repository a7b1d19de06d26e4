package dev.marisol.testbed.sweep;

import dev.marisol.checker.events.RunDescription;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.scenario.Durations;
import dev.marisol.testbed.scenario.RateProfile;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.scenario.ScenarioException;
import dev.marisol.testbed.scenario.SmallForms;
import java.time.Duration;
import java.util.List;
import java.util.OptionalDouble;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a sweep varies. Axis values are in the units of the scenario file, before scaling.
 *
 * @param rowCount the number of {@code y} values, besides the scenario's own
 */
public record SweepPlan(
    ScenarioDocument document,
    Axis x,
    Axis y,
    int rowCount,
    List<ControlSet> controls,
    List<Long> seeds) {

  static final String RATE_KEY = "workload.rate";

  private static final String CPU_SCALE_KEY = "cpu_scale";
  private static final String EVENT_LOOPS_KEY = "gateway.event_loops";
  private static final String RATE_FACTOR_KEY = "workload.rate_factor";

  /** How long the load stays up after the trigger, before the hidden capacity search lowers it. */
  static final Duration COLLAPSE_HOLD_TIME = Duration.ofSeconds(10);

  private static final String ORIGIN = "sweep";
  private static final String TRIGGER_DURATION_KEY = "faults.0.duration";

  /** The lowest requests/s, after scaling, that the hidden capacity search tries. */
  private static final double MIN_MEASURABLE_RATE = 5;

  /** Refuses a plan with a corner that is not a valid scenario. */
  public SweepPlan {
    for (Axis axis : List.of(x, y)) {
      if (List.of("seed", "name", "description").contains(axis.key())) {
        throw new ScenarioException(
            "--x and --y must vary a setting of the chain or its load, got " + axis.key());
      }
    }
    if (x.key().equals(y.key())) {
      throw new ScenarioException(
          "--x and --y must vary different keys, got " + x.key() + " twice");
    }
    listCorners(document, x, y).forEach(ScenarioDocument::resolve);
    if (List.of(x.key(), y.key()).contains(RATE_KEY) && hasRateProfile(document)) {
      throw new ScenarioException(
          RATE_KEY + " has no effect with a rate profile; vary " + RATE_FACTOR_KEY);
    }
    ScenarioDocument upperCorner = setValue(setValue(document, x, x.max()), y, y.max());
    List.of(x.key(), y.key()).forEach(upperCorner::rejectIneffectiveKey);
  }

  /** Returns the load from a hundredth to twice the scenario's own. */
  public static Axis createDefaultX(ScenarioDocument document) {
    String key = hasRateProfile(document) ? RATE_FACTOR_KEY : RATE_KEY;
    double load = findOwnValue(document, key, Axis.Unit.DECIMAL).orElse(1);
    return new Axis(
        key, Axis.Unit.DECIMAL, Axis.roundSignificant(load / 100), Axis.roundSignificant(load * 2));
  }

  /** Returns the first fault's duration, from 100 ms to 10 s or twice its own. */
  public static Axis createDefaultY(ScenarioDocument document) {
    OptionalDouble duration = findOwnValue(document, TRIGGER_DURATION_KEY, Axis.Unit.DURATION);
    if (duration.isEmpty()) {
      throw new ScenarioException(
          "the scenario has no " + TRIGGER_DURATION_KEY + " to vary; give --y KEY=MIN..MAX");
    }
    return new Axis(
        TRIGGER_DURATION_KEY, Axis.Unit.DURATION, 0.1, Math.max(10, 2 * duration.getAsDouble()));
  }

  /**
   * Returns this plan on the small form that has all the nodes of a shipped scenario, if the axes
   * are the load and the trigger's duration. Returns any other plan unchanged.
   */
  public SweepPlan withReducedScale() {
    if (!isLoadKey(x.key()) || !y.key().equals(TRIGGER_DURATION_KEY)) {
      return this;
    }
    return SmallForms.findFormWithAllNodes(document)
        .map(form -> new SweepPlan(form, x, y, rowCount, controls, seeds))
        .map(plan -> plan.withCpuScale(document.resolve().scale()))
        .orElse(this);
  }

  /**
   * Returns this plan with nodes that pay for the CPU of the chain at {@code fullScale}, since the
   * loads of a map are in that chain's units. A {@code cpu_scale} of the scenario remains.
   */
  public SweepPlan withCpuScale(double fullScale) {
    if (document.resolve().scale() >= fullScale
        || document.findText(CPU_SCALE_KEY).isPresent()
        || List.of(x.key(), y.key()).contains("scale")) {
      return this;
    }
    ScenarioDocument weighted =
        document.withValue(CPU_SCALE_KEY, Double.toString(fullScale), ORIGIN);
    return new SweepPlan(weighted, x, y, rowCount, controls, seeds);
  }

  /** Returns the scenario's own value of {@code axis}, or its upper bound if it has none. */
  double getOwnValue(Axis axis) {
    return findOwnValue(document, axis.key(), axis.unit()).orElse(axis.max());
  }

  /** Returns whether the scenario has a value for both axes, and so a position on the map. */
  boolean hasOwnValues() {
    return Stream.of(x, y)
        .allMatch(axis -> findOwnValue(document, axis.key(), axis.unit()).isPresent());
  }

  RunDescription.Limits getLimits(ControlSet controlSet) {
    return document.resolve().findExpectation(controlSet).limits();
  }

  static boolean isLoadKey(String key) {
    return key.equals(RATE_KEY) || key.equals(RATE_FACTOR_KEY);
  }

  static boolean isSafestAtMinimum(Axis axis) {
    return isLoadKey(axis.key()) || axis.key().equals(TRIGGER_DURATION_KEY);
  }

  List<Double> listRowValues() {
    TreeSet<Double> values = new TreeSet<>(y.listValues(rowCount));
    values.add(getOwnValue(y));
    return List.copyOf(values);
  }

  ScenarioDocument createPoint(double xValue, double yValue, long seed) {
    // The default count follows the rate, and a map is that of one chain at all of its rates.
    String loopCount = Integer.toString(document.resolve().gateway().eventLoopCount());
    ScenarioDocument chain =
        List.of(x.key(), y.key()).contains(RATE_KEY)
            ? document.withValue(EVENT_LOOPS_KEY, loopCount, ORIGIN)
            : document;
    return setValue(setValue(chain, x, xValue), y, yValue)
        .withValue("seed", Long.toString(seed), ORIGIN);
  }

  /** Returns the loads to which {@link #createLoadReduction} may lower the scenario's own. */
  Axis createHiddenCapacityAxis() {
    double load = getOwnValue(x);
    double rate = document.resolve().workload().rateProfile().getMaxRate();
    double minLoad = Axis.roundSignificant(load * Math.min(0.5, MIN_MEASURABLE_RATE / rate));
    return new Axis(x.key(), Axis.Unit.DECIMAL, minLoad, load);
  }

  /**
   * Returns the scenario with its load lowered to {@code load}, in the units of {@code x}, after
   * the collapse has lasted {@link #COLLAPSE_HOLD_TIME}. The recovery window starts then. A rate
   * profile keeps its shape.
   */
  ScenarioDocument createLoadReduction(double load, long seed) {
    ScenarioDocument point = createPoint(getOwnValue(x), getOwnValue(y), seed);
    Scenario scenario = point.resolve();
    Duration reductionTime = scenario.getTriggerEnd().plus(COLLAPSE_HOLD_TIME);
    Duration lastFullTime = reductionTime.minusMillis(1);
    RateProfile original = scenario.workload().rateProfile();
    String profile =
        Stream.concat(
                original.points().stream().map(RateProfile.Point::at),
                Stream.of(lastFullTime, reductionTime))
            .sorted()
            .distinct()
            .map(
                time ->
                    "{at: %s, rate: %s}"
                        .formatted(
                            Durations.format(time),
                            original.getRate(time.toNanos())
                                / scenario.scale()
                                * (time.compareTo(reductionTime) < 0 ? 1 : load / getOwnValue(x))))
            .collect(Collectors.joining(", ", "[", "]"));
    return point
        .withValue("workload.rate_csv.file", "null", ORIGIN)
        .withValue("duration", Durations.format(scenario.duration()), ORIGIN)
        .withValue(RATE_FACTOR_KEY, "1", ORIGIN)
        .withValue("workload.rate_profile", profile, ORIGIN)
        .withValue("trigger.at", Durations.format(scenario.getTriggerStart()), ORIGIN)
        .withValue(
            "trigger.duration",
            Durations.format(reductionTime.minus(scenario.getTriggerStart())),
            ORIGIN);
  }

  private static List<ScenarioDocument> listCorners(ScenarioDocument source, Axis x, Axis y) {
    return Stream.of(x.min(), x.max())
        .map(xValue -> setValue(source, x, xValue))
        .flatMap(side -> Stream.of(setValue(side, y, y.min()), setValue(side, y, y.max())))
        .toList();
  }

  private static ScenarioDocument setValue(ScenarioDocument source, Axis axis, double value) {
    return source.withValue(axis.key(), axis.formatValue(value), ORIGIN);
  }

  private static OptionalDouble findOwnValue(ScenarioDocument source, String key, Axis.Unit unit) {
    return Axis.parseValue(source.findText(key).orElse(""), unit);
  }

  private static boolean hasRateProfile(ScenarioDocument source) {
    return source.findText("workload.rate_profile.0.rate").isPresent()
        || source.findText("workload.rate_csv.file").isPresent();
  }
}
