package dev.marisol.testbed.scenario;

import dev.marisol.controls.retry.Backoff;
import java.time.Duration;
import java.util.List;

/** Reads a layer's {@code backoff}: a duration, or the mapping of an exponential backoff. */
final class BackoffReader {
  private static final double DEFAULT_MULTIPLIER = 2;
  private static final double MAX_MULTIPLIER = 100;
  private static final Duration DEFAULT_MAX = Duration.ofSeconds(10);

  private BackoffReader() {}

  static Backoff readBackoff(Field field) {
    if (!(field.value() instanceof Value.Mapping)) {
      return Backoff.fixed(field.readDuration(Duration.ZERO));
    }
    field.rejectUnknownKeys(List.of("initial", "multiplier", "max", "jitter"));
    Duration initial = field.get("initial").readDuration(Duration.ZERO);
    Field multiplier = field.get("multiplier");
    Field max = field.get("max");
    Field jitter = field.get("jitter");
    return new Backoff(
        initial.toNanos(),
        multiplier.isAbsent() ? DEFAULT_MULTIPLIER : multiplier.readDouble(1, MAX_MULTIPLIER),
        max.isAbsent()
            ? Math.max(initial.toNanos(), DEFAULT_MAX.toNanos())
            : max.readDuration(initial).toNanos(),
        jitter.isAbsent() ? Backoff.Jitter.FULL : jitter.readEnum(Backoff.Jitter.class));
  }
}
