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
import java.util.stream.Stream;

/**
 * The verdict, one limit or one promise of a run, judged against what is required of that run. The
 * exit status, {@code junit.xml} and the terminal output all follow from these.
 */
record Assertion(String name, Status status, String message, List<String> examples) {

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

  /** Returns the names of all that gives the run an exit status other than 0. */
  static List<String> listUnmetNames(RunResult result) {
    return assessRun(result).stream()
        .filter(assertion -> assertion.status().exitStatus != ExitStatus.EXPECTED)
        .map(Assertion::name)
        .toList();
  }

  static List<Assertion> assessRun(RunResult result) {
    List<Assertion> assertions = new ArrayList<>(List.of(assessVerdict(result)));
    ExpectedLimit.listLimits(result).forEach(limit -> assertions.add(assessLimit(result, limit)));
    ServiceReport.assessVerify(result).ifPresent(assertions::add);
    Arrays.stream(Promise.values())
        .map(promise -> assessPromise(result, promise))
        .forEach(assertions::add);
    return assertions;
  }

  private static Assertion assessLimit(RunResult result, ExpectedLimit limit) {
    if (result.verdict() == Verdict.INVALID) {
      return new Assertion(limit.name(), Status.INCONCLUSIVE, "The run is invalid.", List.of());
    }
    if (limit.name().equals(ExpectedLimit.MAX_LOST_BOOKINGS) && result.loss().bookingCount() == 0) {
      return new Assertion(
          limit.name(),
          Status.INCONCLUSIVE,
          "The run had no booking or critical request.",
          List.of());
    }
    if (limit.name().equals(ExpectedLimit.MAX_LOST_JOURNEYS) && result.countJourneys() == 0) {
      return new Assertion(limit.name(), Status.INCONCLUSIVE, "The run had no journey.", List.of());
    }
    NumberFormat format = NumberFormat.getNumberInstance(Locale.ROOT);
    String measurement =
        Double.isNaN(limit.value())
            ? "The run did not recover"
            : NoAnswer.matchesLatency(limit.value())
                ? "Over 1% of the requests of one second got no answer"
                : "The run had " + format.format(limit.value());
    return new Assertion(
        limit.name(),
        limit.isMet() ? Status.PASSED : Status.FAILED,
        measurement + ", and the limit is " + format.format(limit.limit()) + ".",
        List.of());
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
          listUnrecovered(result));
    }
    if (expected == null || expected == result.verdict()) {
      return new Assertion(
          "verdict", Status.PASSED, message + ".", PopulationReport.listLines(result));
    }
    return new Assertion(
        "verdict",
        Status.FAILED,
        message + ", and the scenario expects " + Formats.formatName(expected) + ".",
        listUnrecovered(result));
  }

  private static List<String> listUnrecovered(RunResult result) {
    return Stream.concat(
            ServiceReport.describeKinds(result.service().listUnrecoveredKinds()).stream(),
            PopulationReport.listUnrecoveredLines(result).stream())
        .toList();
  }

  static Assertion assessPromise(RunResult result, Promise promise) {
    PromiseResult checked = result.getPromise(promise);
    boolean required = findWaiver(result, promise).isEmpty();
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

  /** Returns why a failure of {@code promise} would not fail this run, or nothing if it would. */
  static Optional<String> findWaiver(RunResult result, Promise promise) {
    Verdict expected = result.run().expectedVerdict();
    if (promise.isSafety()) {
      return Optional.empty();
    }
    if (isBaseline(result)) {
      return Optional.of("with controls off, the run is a baseline that shows what overload does");
    }
    if (expected == Verdict.COLLAPSED
        || (expected == Verdict.DEGRADED && promise == Promise.RECOVERY)) {
      return Optional.of("the scenario expects the verdict " + Formats.formatName(expected));
    }
    if (result.run().limits().brokenPromises().contains(Formats.formatName(promise))) {
      return Optional.of("the scenario lists it in broken_promises");
    }
    return promise == Promise.SHED_LATENCY && result.run().isExternalService()
        ? Optional.of("the 50 ms are the chain's promise, which your service has not made")
        : Optional.empty();
  }
}
