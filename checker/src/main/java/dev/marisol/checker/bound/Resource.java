package dev.marisol.checker.bound;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;

/**
 * A pool of workers or CPUs, as a fluid queue. Work is in units of one read. All requests have the
 * same timeout and routes are monotonic, so no order serves more work in time than first in, first
 * out with a drop only at the deadline.
 */
final class Resource {
  /** Chance alone beats the mean service time by this many standard errors once in 30,000 times. */
  private static final double STANDARD_ERROR_COUNT = 4;

  /** The least {@code loss} among the arrivals from {@code firstBin} to {@code lastBin}. */
  record Overload(int firstBin, int lastBin, double loss) {
    Overload multiply(double factor) {
      return new Overload(firstBin, lastBin, loss * factor);
    }
  }

  /**
   * What work costs.
   *
   * @param variation the standard deviation of a service time divided by its mean
   * @param headStart the work that a busy period can get beyond its capacity
   */
  record Costs(double bookingCost, double variation, double headStart) {}

  private final Costs costs;

  /** For each bin of arrival, the capacity from time 0 until its work can begin. */
  private final double[] releases;

  /** The same until its work must have ended. */
  private final double[] deadlines;

  /** {@code capacities} has the work that can be done in each bin. */
  Resource(
      TimeBins bins,
      long timeoutNanos,
      double[] capacities,
      Route inbound,
      Route outbound,
      Costs costs) {
    this.costs = costs;
    double[] sums = new double[bins.count() + 1];
    Arrays.setAll(sums, bin -> bin == 0 ? 0 : sums[bin - 1] + capacities[bin - 1]);
    releases = new double[bins.count()];
    deadlines = new double[bins.count()];
    int endBin = 0;
    for (int bin = 0; bin < bins.count(); bin++) {
      long deadlineNanos = bins.getStart(bin + 1) + timeoutNanos;
      while (endBin < bins.count() && outbound.getArrival(bins.getStart(endBin)) <= deadlineNanos) {
        endBin++;
      }
      releases[bin] = sums[bins.getIndex(inbound.getArrival(bins.getStart(bin)))];
      deadlines[bin] = sums[endBin];
    }
  }

  /** Returns overloads whose losses add up to a lower bound on the lost bookings. */
  List<Overload> findLostBookings(int[] bookingCounts) {
    double cost = costs.bookingCost();
    return cost == 0 ? List.of() : findOverloads(bin -> cost * bookingCounts[bin], 1 / cost);
  }

  /**
   * The same for all lost requests. If a booking costs c, their number is (reads + c bookings) / c
   * + (1 - 1 / c) reads, and also (reads + c bookings) + (1 - c) bookings. Each term of the form
   * with no negative factor has its own lower bound.
   */
  List<Overload> findLostRequests(int[] readCounts, int[] bookingCounts) {
    double cost = costs.bookingCost();
    List<Overload> overloads =
        findOverloads(bin -> readCounts[bin] + cost * bookingCounts[bin], 1 / Math.max(1, cost));
    if (cost > 1) {
      overloads.addAll(findOverloads(bin -> readCounts[bin], 1 - 1 / cost));
    } else if (cost < 1) {
      findLostBookings(bookingCounts).forEach(lost -> overloads.add(lost.multiply(1 - cost)));
    }
    return overloads;
  }

  /** Returns one overload for each busy period that drops work, with that work times weight. */
  private List<Overload> findOverloads(IntToDoubleFunction workOfBin, double weight) {
    List<Overload> overloads = new ArrayList<>();
    int bin = 0;
    while (bin < releases.length) {
      int firstBin = bin;
      Overload worst = new Overload(bin, bin, 0);
      double usedCapacity = releases[bin];
      double droppedWork = 0;
      do {
        double work = workOfBin.applyAsDouble(bin);
        double servedWork = Math.max(0, Math.min(work, deadlines[bin] - usedCapacity));
        usedCapacity += servedWork;
        if (servedWork < work) {
          droppedWork += work - servedWork;
          double loss = droppedWork - getAllowance(usedCapacity - releases[firstBin]);
          worst = loss > worst.loss() ? new Overload(firstBin, bin, loss) : worst;
        }
        bin++;
      } while (bin < releases.length && usedCapacity > releases[bin]);
      if (worst.loss() > 0) {
        overloads.add(worst.multiply(weight));
      }
    }
    return overloads;
  }

  /** Returns how much more work than {@code capacity} short service times can get done. */
  private double getAllowance(double capacity) {
    // The work w that is done satisfies w - margin * sqrt(w) <= capacity.
    double margin =
        STANDARD_ERROR_COUNT * costs.variation() * Math.sqrt(Math.max(1, costs.bookingCost()));
    double root = (margin + Math.sqrt(margin * margin + 4 * capacity)) / 2;
    return margin * root + costs.headStart();
  }
}
