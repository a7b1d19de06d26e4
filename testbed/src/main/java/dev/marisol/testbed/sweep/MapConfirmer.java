package dev.marisol.testbed.sweep;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.sweep.VulnerabilityMap.Confirmation;
import dev.marisol.testbed.sweep.VulnerabilityMap.Panel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Runs points of a map again on real processes.
 *
 * @param simulatedPlan the plan that produced the map
 * @param realPlan the same plan at the scenario's own scale
 */
public record MapConfirmer(
    SweepPlan simulatedPlan,
    PointClassifier simulation,
    SweepPlan realPlan,
    PointClassifier processes) {

  /** The distance of a boundary point from the boundary, as a share of its value. */
  private static final double MARGIN = 0.05;

  /** One position on the map of one control set. */
  public record Point(String controls, double x, double y) {}

  /** Returns, for each control set, a point just inside its safe load and one just outside. */
  public static List<Point> listBoundaryPoints(VulnerabilityMap map) {
    List<Point> points = new ArrayList<>();
    for (Panel panel : map.panels()) {
      Double stable = panel.safeLoad().stable();
      Double unstable = panel.safeLoad().unstable();
      double margin =
          stable != null && unstable != null ? Math.copySign(MARGIN, unstable - stable) : 0;
      if (stable != null) {
        points.add(
            new Point(panel.controls(), clampValue(map.x(), stable * (1 - margin)), map.ownY()));
      }
      if (unstable != null && !panel.safeLoad().inconclusive()) {
        points.add(
            new Point(panel.controls(), clampValue(map.x(), unstable * (1 + margin)), map.ownY()));
      }
    }
    return points;
  }

  /** Draws {@code count} points uniformly over the control sets, the rows and {@code x}. */
  public static List<Point> drawRandomPoints(VulnerabilityMap map, int count) {
    SplittableRandom random = new SplittableRandom(map.seeds().get(0));
    List<Point> points = new ArrayList<>();
    while (points.size() < count) {
      Panel panel = map.panels().get(random.nextInt(map.panels().size()));
      double x = clampValue(map.x(), random.nextDouble(map.x().min(), map.x().max()));
      points.add(
          new Point(
              panel.controls(), x, panel.rows().get(random.nextInt(panel.rows().size())).y()));
    }
    return points;
  }

  /** Confirms the seed with the worst simulated region, since that is the region on the map. */
  public Confirmation confirmPoint(Point point) throws IOException, InterruptedException {
    List<Long> seeds = simulatedPlan.seeds();
    long worstSeed = seeds.get(0);
    PointClassifier.Classification simulatedOutcome = simulatePoint(point, worstSeed);
    for (long seed : seeds.subList(1, seeds.size())) {
      PointClassifier.Classification outcome = simulatePoint(point, seed);
      if (outcome.violatedSafety()
          || (!simulatedOutcome.violatedSafety()
              && outcome.region().compareTo(simulatedOutcome.region()) > 0)) {
        worstSeed = seed;
        simulatedOutcome = outcome;
      }
    }
    Scenario real = realPlan.createPoint(point.x(), point.y(), worstSeed).resolve();
    PointClassifier.Classification realOutcome =
        processes.classifyPoint(real, ControlSet.parse(point.controls()), false);
    return new Confirmation(
        point.controls(),
        point.x(),
        point.y(),
        real.scale(),
        simulatedOutcome.region(),
        realOutcome.region(),
        simulatedOutcome.violatedSafety() || realOutcome.violatedSafety());
  }

  private PointClassifier.Classification simulatePoint(Point point, long seed)
      throws IOException, InterruptedException {
    return simulation.classifyPoint(
        simulatedPlan.createPoint(point.x(), point.y(), seed).resolve(),
        ControlSet.parse(point.controls()),
        false);
  }

  private static double clampValue(Axis axis, double value) {
    return Math.max(axis.min(), Math.min(axis.max(), axis.roundValue(value)));
  }
}
