package dev.marisol.testbed.report;

import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseResult;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.testbed.run.ExitStatus;
import java.text.NumberFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The verdict, one limit or one promise of a run, judged against what is required of that run. The
 * exit status, {@code junit.xml} and the terminal output all follow from these.
 */
record Assertion(String name, Status status, String message, List<String> examples) {

  private static final String MAX_LOST_BOOKINGS = "max_lost_bookings";

  /** The effect of an assertion on the exit status. */
  enum Status {
    PASSED(ExitStatus.EXPECTED),
    /** Not applicable, or not required of this run. */
    SKIPPED(ExitStatus.EXPECTED),
    FAILED(ExitStatus.VIOLATED),
    INCONCLUSIVE(ExitStatus.INVALID);

    final int exitStatus;

    Status(int exitStatus) {
      this.exitStatus = exitStatus;
    }
  }

  static boolean hasControlsOff(RunDescription run) {
    return run.controls().equals("off");
  }

  /** Returns whether the run had controls off from start to end, and so is a baseline. */
  private static boolean isBaseline(RunResult result) {
    return hasControlsOff(result.run())
        && result.actions().stream()
            .allMatch(action -> action.controls() == null || action.controls().equals("off"));
  }

  /** Returns the exit status of a set of runs. */
  static int getExitStatus(List<LabelledRun> runs) {
    return runs.stream()
        .flatMap(run -> assessRun(run.result()).stream())
        .mapToInt(assertion -> assertion.status().exitStatus)
        .reduce(ExitStatus.EXPECTED, ExitStatus::combine);
  }

  static List<Assertion> assessRun(RunResult result) {
    RunDescription.Limits limits = result.run().limits();
    List<Assertion> assertions = new ArrayList<>(List.of(assessVerdict(result)));
    assessLimit(
            result,
            "max_lost_requests",
            limits.maxLostRequests(),
            (double) result.loss().lostRequests())
        .ifPresent(assertions::add);
    assessLimit(
            result,
            MAX_LOST_BOOKINGS,
            limits.maxLostBookings(),
            (double) result.loss().lostBookings())
        .ifPresent(assertions::add);
    assessLimit(
            result,
            "max_recovery_seconds",
            limits.maxRecoverySeconds(),
            getLimitedRecoverySeconds(result))
        .ifPresent(assertions::add);
    assessLimit(result, "max_p99_latency_ms", limits.maxP99LatencyMs(), result.getMaxP99LatencyMs())
        .ifPresent(assertions::add);
    ServiceReport.assessVerify(result).ifPresent(assertions::add);
    Arrays.stream(Promise.values())
        .map(promise -> assessPromise(result, promise))
        .forEach(assertions::add);
    return assertions;
  }

  /** Counts from the trigger's end, or from the first action if that is later. */
  private static double getLimitedRecoverySeconds(RunResult result) {
    return result.actions().isEmpty()
        ? result.recoverySeconds()
        : Math.min(result.recoverySeconds(), result.actionRecoverySeconds());
  }

  /** Compares {@code value}, which is NaN without a recovery or an answer, with {@code limit}. */
  private static Optional<Assertion> assessLimit(
      RunResult result, String name, @Nullable Number limit, double value) {
    if (limit == null) {
      return Optional.empty();
    }
    if (result.verdict() == Verdict.INVALID) {
      return Optional.of(
          new Assertion(name, Status.INCONCLUSIVE, "The run is invalid.", List.of()));
    }
    if (name.equals(MAX_LOST_BOOKINGS) && result.loss().bookingCount() == 0) {
      return Optional.of(
          new Assertion(
              name, Status.INCONCLUSIVE, "The run had no booking or critical request.", List.of()));
    }
    NumberFormat format = NumberFormat.getNumberInstance(Locale.ROOT);
    String measurement =
        Double.isNaN(value) ? "The run did not recover" : "The run had " + format.format(value);
    return Optional.of(
        new Assertion(
            name,
            value <= limit.doubleValue() ? Status.PASSED : Status.FAILED,
            measurement + ", and the limit is " + format.format(limit) + ".",
            List.of()));
  }

  private static Assertion assessVerdict(RunResult result) {
    if (result.verdict() == Verdict.INVALID) {
      return new Assertion(
          "verdict", Status.INCONCLUSIVE, "The run is invalid.", result.invalidReasons());
    }
    Verdict expected = result.run().expectedVerdict();
    String message = "The verdict is " + Formats.formatName(result.verdict());
    if (expected == null && result.verdict() != Verdict.RECOVERED && !isBaseline(result)) {
      return new Assertion(
          "verdict",
          Status.FAILED,
          message + "; this run must recover unless the scenario's expect says otherwise.",
          ServiceReport.describeKinds(result.service().listUnrecoveredKinds()));
    }
    if (expected == null || expected == result.verdict()) {
      return new Assertion("verdict", Status.PASSED, message + ".", List.of());
    }
    return new Assertion(
        "verdict",
        Status.FAILED,
        message + ", and the scenario expects " + Formats.formatName(expected) + ".",
        ServiceReport.describeKinds(result.service().listUnrecoveredKinds()));
  }

  static Assertion assessPromise(RunResult result, Promise promise) {
    PromiseResult checked = result.getPromise(promise);
    boolean required = isRequired(result, promise);
    Status status =
        switch (checked.status()) {
          case PASS -> Status.PASSED;
          case FAIL -> required ? Status.FAILED : Status.SKIPPED;
          case UNKNOWN -> required ? Status.INCONCLUSIVE : Status.SKIPPED;
          case NOT_APPLICABLE -> Status.SKIPPED;
        };
    return new Assertion(
        Formats.formatName(promise), status, checked.summary(), checked.examples());
  }

  private static boolean isRequired(RunResult result, Promise promise) {
    Verdict expected = result.run().expectedVerdict();
    boolean mustResistOverload = !isBaseline(result) && expected != Verdict.COLLAPSED;
    return switch (promise) {
      case DURABILITY, NO_DOUBLE_SALE, STALENESS -> true;
      case SHED_LATENCY -> mustResistOverload && !result.run().isExternalService();
      case AMPLIFICATION -> mustResistOverload;
      case RECOVERY -> mustResistOverload && expected != Verdict.DEGRADED;
    };
  }
}
