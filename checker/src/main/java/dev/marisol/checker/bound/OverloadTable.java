package dev.marisol.checker.bound;

import dev.marisol.checker.bound.Resource.Overload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The overloads of resources that serve the same requests. A request that one drops relieves the
 * others, so losses add up only over disjoint periods of arrival.
 */
final class OverloadTable {
  private record Row(int alternative, Overload overload) {}

  private final List<Row> rows = new ArrayList<>();
  private int alternativeCount;

  /** Adds {@code overloads} whose losses add up to one lower bound. */
  void addAlternative(List<Overload> overloads) {
    overloads.forEach(overload -> rows.add(new Row(alternativeCount, overload)));
    alternativeCount++;
  }

  /** Returns, for each group of overlapping overloads, the loss of its worst alternative. */
  List<Overload> mergeOverloads() {
    rows.sort(Comparator.comparingInt(row -> row.overload().firstBin()));
    List<Overload> merged = new ArrayList<>();
    int index = 0;
    while (index < rows.size()) {
      int firstBin = rows.get(index).overload().firstBin();
      int lastBin = firstBin;
      double[] losses = new double[alternativeCount];
      double maxLoss = 0;
      while (index < rows.size() && rows.get(index).overload().firstBin() <= lastBin) {
        Row row = rows.get(index++);
        lastBin = Math.max(lastBin, row.overload().lastBin());
        losses[row.alternative()] += row.overload().loss();
        maxLoss = Math.max(maxLoss, losses[row.alternative()]);
      }
      merged.add(new Overload(firstBin, lastBin, maxLoss));
    }
    return merged;
  }

  long sumLosses() {
    return (long) mergeOverloads().stream().mapToDouble(Overload::loss).sum();
  }
}
