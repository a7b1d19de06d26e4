package dev.marisol.checker.result;

import java.util.EnumMap;
import java.util.Map;

/** The figures of one interval. */
public final class Figures {
  private final Map<Figure, Double> values = new EnumMap<>(Figure.class);

  /** Sets {@code figure}; a value that is not finite means that there is no data. */
  public void put(Figure figure, double value) {
    values.put(figure, Double.isFinite(value) ? value : Double.NaN);
  }

  /** Sets a latency percentile, which is infinite if it falls on a request without an answer. */
  public void putPercentile(Figure figure, double millis) {
    values.put(figure, millis);
  }

  /** Returns the value of {@code figure}, or NaN if there is no data. */
  public double get(Figure figure) {
    return values.getOrDefault(figure, Double.NaN);
  }
}
