package dev.marisol.testbed.report;

import dev.marisol.checker.history.Nanos;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The faults of a live chain that act only on other hosts. This host records no event of them, and
 * knows them by the labels in those hosts' reports. Not thread-safe.
 */
final class RemoteFaults {
  private final Map<String, Double> startSecondsByLabel = new LinkedHashMap<>();
  private final List<Band> endedBands = new ArrayList<>();

  /** Starts the faults that are new in {@code labels}, and ends those that it lacks. */
  void setActiveLabels(Set<String> labels, long nowNanos) {
    double nowSeconds = Nanos.toSeconds((double) nowNanos);
    startSecondsByLabel.keySet().stream()
        .filter(label -> !labels.contains(label))
        .forEach(label -> endedBands.add(createBand(label, nowSeconds)));
    startSecondsByLabel.keySet().retainAll(labels);
    labels.forEach(label -> startSecondsByLabel.putIfAbsent(label, nowSeconds));
  }

  List<String> listActiveLabels() {
    return List.copyOf(startSecondsByLabel.keySet());
  }

  /** Returns the bands that last until {@code firstSecond} or longer, and forgets the others. */
  List<Band> retainBands(long firstSecond) {
    endedBands.removeIf(band -> band.endSeconds() < firstSecond);
    return Stream.concat(
            endedBands.stream(),
            listActiveLabels().stream().map(label -> createBand(label, Double.NaN)))
        .toList();
  }

  private Band createBand(String label, double endSeconds) {
    return new Band(
        label, false, startSecondsByLabel.getOrDefault(label, endSeconds), endSeconds, List.of(0));
  }
}
