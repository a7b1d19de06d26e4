package dev.marisol.testbed.scenario;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Converts the keys that {@code scale} leaves alone when a scenario is reduced automatically. It
 * applies after every override, so it also converts the values of a variant or a sweep's axis.
 *
 * @param countFactor multiplies the counts of {@code expect}
 * @param ttlFactor multiplies {@code cache.ttl}, also where an action sets it
 * @param entriesFactor multiplies {@code cache.max_entries}
 */
record Reduction(double countFactor, double ttlFactor, double entriesFactor) {
  static final Reduction NONE = new Reduction(1, 1, 1);

  Reduction multiplyBy(Reduction other) {
    return new Reduction(
        countFactor * other.countFactor,
        ttlFactor * other.ttlFactor,
        entriesFactor * other.entriesFactor);
  }

  Field convertKeys(Field document) {
    if (equals(NONE)) {
      return document;
    }
    Value root = document.value();
    for (Field limit : listCountLimits(document)) {
      // Rounding down keeps the comparison exact, since a run's counts are integers.
      long count =
          BigDecimal.valueOf(countFactor)
              .round(new MathContext(10))
              .multiply(BigDecimal.valueOf(limit.readLong(0, Long.MAX_VALUE)))
              .longValue();
      root = replaceText(root, limit, Long.toString(count));
    }
    for (Field ttl : ttlFactor == 1 ? List.<Field>of() : listTtls(document)) {
      long millis = Math.round(ttl.readDuration(Duration.ofMillis(1)).toMillis() * ttlFactor);
      Duration converted =
          Duration.ofMillis(Math.max(1, Math.min(millis, Field.MAX_DURATION.toMillis())));
      root = replaceText(root, ttl, Durations.format(converted));
    }
    if (entriesFactor != 1) {
      Field entries = document.get("cache").get("max_entries");
      long count = Math.round(entries.readInt(1, Integer.MAX_VALUE) * entriesFactor);
      root =
          replaceText(
              root, entries, Long.toString(Math.max(1, Math.min(count, Integer.MAX_VALUE))));
    }
    return new Field("", root);
  }

  private static List<Field> listCountLimits(Field document) {
    Field expect = document.get("expect");
    return expect.listKeys().stream()
        .map(expect::get)
        .filter(entry -> entry.value() instanceof Value.Mapping)
        .flatMap(entry -> Stream.of(entry.get("max_lost_requests"), entry.get("max_lost_bookings")))
        .filter(limit -> !limit.isAbsent())
        .toList();
  }

  private static List<Field> listTtls(Field document) {
    List<Field> ttls = new ArrayList<>(List.of(document.get("cache").get("ttl")));
    for (Field action : document.get("actions").readList()) {
      if (!action.get("key").isAbsent() && action.get("key").readText().equals("cache.ttl")) {
        ttls.add(action.get("value"));
      }
    }
    return ttls;
  }

  private static Value replaceText(Value root, Field field, String text) {
    return KeyPaths.replaceValue(
        root, field.path(), new Value.Scalar(field.value().origin(), text));
  }
}
