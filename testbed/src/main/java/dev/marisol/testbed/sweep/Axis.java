package dev.marisol.testbed.sweep;

import dev.marisol.testbed.scenario.Durations;
import dev.marisol.testbed.scenario.ScenarioException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.OptionalDouble;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The range over which a sweep varies one scenario key. Durations are held in seconds.
 *
 * @param min at least 0 and below {@code max}
 */
public record Axis(String key, Unit unit, double min, double max) {
  private static final MathContext SIGNIFICANT_DIGITS = new MathContext(3);
  private static final MathContext CEILING =
      new MathContext(SIGNIFICANT_DIGITS.getPrecision(), RoundingMode.CEILING);

  /** A boundary is located to within this share of its value. */
  private static final double RELATIVE_RESOLUTION = 0.04;

  /** Ends the search towards a boundary at zero, as a share of {@code max}. */
  private static final double ABSOLUTE_RESOLUTION = 0.001;

  /** How the values of an axis are written. */
  public enum Unit {
    INTEGER,
    DECIMAL,
    DURATION
  }

  /** Parses {@code KEY=MIN..MAX}. Two bounds without a decimal point make an integer axis. */
  public static Axis parse(String text) {
    String[] parts = text.split("=|\\.\\.", -1);
    if (parts.length == 3) {
      Unit unit =
          Durations.parse(parts[1]).isPresent()
              ? Unit.DURATION
              : (parts[1] + parts[2]).contains(".") ? Unit.DECIMAL : Unit.INTEGER;
      OptionalDouble min = parseValue(parts[1], unit);
      OptionalDouble max = parseValue(parts[2], unit);
      if (min.isPresent() && max.isPresent() && min.getAsDouble() < max.getAsDouble()) {
        return new Axis(parts[0], unit, min.getAsDouble(), max.getAsDouble());
      }
    }
    throw new ScenarioException(
        "an axis must be KEY=MIN..MAX with two numbers or two durations and 0 <= MIN < MAX, got \"%s\""
            .formatted(text));
  }

  public static OptionalDouble parseValue(String text, Unit unit) {
    if (unit == Unit.DURATION) {
      return Durations.parse(text).stream().mapToDouble(value -> value.toNanos() / 1e9).findFirst();
    }
    String digits = text.replace("_", "");
    return digits.matches("[0-9]{1,15}(\\.[0-9]{1,15})?([eE][0-9])?")
        ? OptionalDouble.of(Double.parseDouble(digits))
        : OptionalDouble.empty();
  }

  /** Returns {@code value} as a scenario spells it. */
  public String formatValue(double value) {
    return unit == Unit.DURATION
        ? Durations.format(Duration.ofNanos(Math.round(value * 1e9)))
        : BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }

  /** Returns {@code value} for a reader, with thousands separators. */
  String formatLabel(double value) {
    return unit == Unit.DURATION || value < 1000
        ? formatValue(value)
        : String.format(Locale.ROOT, "%,.0f", value);
  }

  /** Returns at most {@code maxCount} values in range, 1, 2 or 5 times a power of ten apart. */
  List<Double> listTicks(int maxCount) {
    double minStep = Math.max((max - min) / (maxCount - 1), unit == Unit.INTEGER ? 1 : 0);
    BigDecimal power =
        BigDecimal.ONE.scaleByPowerOfTen((int) Math.floor(StrictMath.log10(minStep)));
    BigDecimal step =
        Stream.of(1, 2, 5, 10)
            .map(factor -> power.multiply(BigDecimal.valueOf(factor)))
            .filter(candidate -> candidate.doubleValue() >= minStep)
            .findFirst()
            .orElseThrow();
    BigDecimal first = BigDecimal.valueOf(min).divide(step, 0, RoundingMode.CEILING).multiply(step);
    return Stream.iterate(first, tick -> tick.doubleValue() <= max, step::add)
        .map(BigDecimal::doubleValue)
        .toList();
  }

  /**
   * Returns up to {@code count} ascending values, with both bounds, at equal ratios if possible.
   */
  List<Double> listValues(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                index == 0
                    ? min
                    : index == count - 1 ? max : interpolateValue(min, max, index / (count - 1.0)))
        .distinct()
        .toList();
  }

  /** Returns the value that bisects the interval, or empty if the interval is narrow enough. */
  public OptionalDouble findMidpoint(double low, double high) {
    double middle = interpolateValue(low, high, 0.5);
    return high - low <= getResolution(high) || middle <= low || middle >= high
        ? OptionalDouble.empty()
        : OptionalDouble.of(middle);
  }

  /**
   * Returns the fewest ascending values from {@code low} to {@code high}, with both, that are at
   * most the resolution or {@code minWidth} apart.
   */
  List<Double> listSteps(double low, double high, double minWidth) {
    Deque<Double> values = new ArrayDeque<>();
    for (double value = high; value > low; value = findLowerStep(value, minWidth)) {
      values.addFirst(value);
    }
    values.addFirst(low);
    return List.copyOf(values);
  }

  private double findLowerStep(double value, double minWidth) {
    double width = Math.max(getResolution(value), minWidth);
    double step = BigDecimal.valueOf(value - width).round(CEILING).doubleValue();
    return unit == Unit.INTEGER ? Math.min(value - 1, Math.ceil(step)) : step;
  }

  private double getResolution(double value) {
    return Math.max(RELATIVE_RESOLUTION * value, min == 0 ? ABSOLUTE_RESOLUTION * max : 0);
  }

  static double roundSignificant(double value) {
    return BigDecimal.valueOf(value).round(SIGNIFICANT_DIGITS).doubleValue();
  }

  public double roundValue(double value) {
    double rounded = roundSignificant(value);
    return unit == Unit.INTEGER ? Math.rint(rounded) : rounded;
  }

  private double interpolateValue(double low, double high, double fraction) {
    double value = low > 0 ? low * StrictMath.pow(high / low, fraction) : high * fraction;
    return Math.max(low, Math.min(high, roundValue(value)));
  }
}
