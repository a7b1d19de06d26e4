package dev.marisol.testbed.scenario;

import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.Verdict;
import dev.marisol.services.settings.ControlSet;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One entry of {@code expect}: the verdict, if it states one, and the limits of a run. */
public record Expectation(@Nullable Verdict verdict, RunDescription.Limits limits) {
  public static final Expectation NONE = new Expectation(null, RunDescription.Limits.NONE);

  private static final List<String> VERDICTS = List.of("recovered", "collapsed", "degraded");

  /** No scenario may declare a safety promise as broken. */
  private static final List<String> BREAKABLE_PROMISES =
      Arrays.stream(Promise.values())
          .filter(promise -> !promise.isSafety())
          .map(promise -> promise.name().toLowerCase(Locale.ROOT))
          .toList();

  /** Returns the key of {@code expectations} that selects {@code controls}, in any spelling. */
  static Optional<String> findKey(Map<String, Expectation> expectations, ControlSet controls) {
    return expectations.containsKey(controls.name())
        ? Optional.of(controls.name())
        : expectations.keySet().stream()
            .filter(key -> ControlSet.parse(key).isEquivalentTo(controls))
            .findFirst();
  }

  /** Returns the key of a service's {@code expectations}, which are at most off and on. */
  static Optional<String> findServiceKey(
      Map<String, Expectation> expectations, ControlSet controls) {
    String off = ControlSet.OFF.name();
    String on = ControlSet.ON.name();
    if (controls.equals(ServiceSpec.CONTROLS)) {
      // The only run is direct. Without an entry for off, it must meet that for on.
      return Stream.of(off, on).filter(expectations::containsKey).findFirst();
    }
    return Optional.of(ServiceSpec.usesProxy(controls) ? on : off)
        .filter(expectations::containsKey);
  }

  /** Reads a verdict, or a mapping of a verdict and limits. */
  static Expectation readExpectation(Field entry) {
    if (!(entry.value() instanceof Value.Mapping)) {
      return new Expectation(readVerdict(entry), RunDescription.Limits.NONE);
    }
    entry.rejectUnknownKeys(
        List.of(
            "verdict",
            "max_lost_requests",
            "max_lost_bookings",
            "max_lost_journeys",
            "max_recovery_seconds",
            "max_p99_latency_ms",
            "broken_promises"));
    Verdict verdict = readVerdict(entry.get("verdict"));
    Field seconds = entry.get("max_recovery_seconds");
    if (!seconds.isAbsent() && verdict != null && verdict != Verdict.RECOVERED) {
      throw seconds.createError("needs the verdict recovered");
    }
    return new Expectation(
        verdict,
        new RunDescription.Limits(
            readCount(entry.get("max_lost_requests")),
            readCount(entry.get("max_lost_bookings")),
            readCount(entry.get("max_lost_journeys")),
            readLimit(seconds, Field.MAX_DURATION.toSeconds()),
            readLimit(entry.get("max_p99_latency_ms"), Field.MAX_DURATION.toMillis()),
            readBrokenPromises(entry.get("broken_promises"))));
  }

  private static List<String> readBrokenPromises(Field field) {
    return field.readList().stream()
        .map(promise -> promise.readChoice(BREAKABLE_PROMISES))
        .distinct()
        .toList();
  }

  private static @Nullable Verdict readVerdict(Field field) {
    return field.isAbsent()
        ? null
        : Verdict.valueOf(field.readChoice(VERDICTS).toUpperCase(Locale.ROOT));
  }

  private static @Nullable Long readCount(Field field) {
    return field.isAbsent() ? null : field.readLong(0, Long.MAX_VALUE);
  }

  private static @Nullable Double readLimit(Field field, long maximum) {
    return field.isAbsent() ? null : field.readDouble(0, (double) maximum);
  }
}
