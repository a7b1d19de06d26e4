package dev.marisol.testbed.sweep;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.JobPool;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.sweep.PointClassifier.Classification;
import dev.marisol.testbed.sweep.VulnerabilityMap.Panel;
import dev.marisol.testbed.sweep.VulnerabilityMap.Row;
import dev.marisol.testbed.sweep.VulnerabilityMap.RunCounts;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Computes a vulnerability map. The result does not depend on the number of threads. */
public final class Sweep {
  private final SweepPlan plan;
  private final PointClassifier classifier;
  private final JobPool jobs;
  private final CellFiles cellFiles;
  private final Consumer<RunCounts> progressListener;
  private RunCounts runCounts = RunCounts.NONE;

  /** {@code progressListener} is called after each run, never from two threads at once. */
  public Sweep(
      SweepPlan plan,
      PointClassifier classifier,
      JobPool jobs,
      CellFiles cellFiles,
      Consumer<RunCounts> progressListener) {
    this.plan = plan;
    this.classifier = classifier;
    this.jobs = jobs;
    this.cellFiles = cellFiles;
    this.progressListener = progressListener;
  }

  public VulnerabilityMap computeMap() throws IOException, InterruptedException {
    List<Panel> panels =
        jobs.awaitResult(
            JobPool.collectAll(plan.controls().stream().map(this::computePanel).toList()));
    Scenario scenario = plan.document().resolve();
    return new VulnerabilityMap(
        VulnerabilityMap.FORMAT_VERSION,
        scenario.name(),
        true,
        scenario.scale(),
        plan.seeds(),
        plan.x(),
        plan.y(),
        plan.getOwnValue(plan.x()),
        plan.getOwnValue(plan.y()),
        plan.hasOwnValues(),
        plan.document().listOverrides(),
        getRunCounts(),
        panels,
        List.of());
  }

  private CompletableFuture<Panel> computePanel(ControlSet controls) {
    // The longest chain of dependent runs is queued first.
    CompletableFuture<Optional<Boundary>> hiddenCapacity = findHiddenCapacity(controls);
    double ownX = plan.getOwnValue(plan.x());
    CompletableFuture<Boundary> smallestTrigger =
        new BoundarySearch(
                plan.y(),
                (y, mayStopEarly) ->
                    samplePoint(controls, y, mayStopEarly, seed -> plan.createPoint(ownX, y, seed)))
            .searchAxis()
            .thenApply(Boundary::findIn);
    List<Double> rowValues = plan.listRowValues();
    int ownRowIndex = rowValues.indexOf(plan.getOwnValue(plan.y()));
    CompletableFuture<List<Row>> rows =
        JobPool.collectAll(rowValues.stream().map(y -> computeRow(controls, y)).toList());
    return CompletableFuture.allOf(hiddenCapacity, smallestTrigger, rows)
        .thenApply(
            done ->
                new Panel(
                    controls.name(),
                    Boundary.findIn(rows.join().get(ownRowIndex).samples()),
                    Boundary.findIn(rows.join().get(ownRowIndex).samples(), MapCell::withinLimits),
                    LossLimits.describeLimits(plan.getLimits(controls)),
                    smallestTrigger.join(),
                    hiddenCapacity.join().orElse(null),
                    rows.join()));
  }

  /** Only the scenario's own row has stated boundaries, which speak for their whole stable side. */
  private CompletableFuture<Row> computeRow(ControlSet controls, double y) {
    boolean isOwnRow = y == plan.getOwnValue(plan.y());
    return new BoundarySearch(
            plan.x(),
            (x, mayStopEarly) ->
                samplePoint(controls, x, mayStopEarly, seed -> plan.createPoint(x, y, seed)),
            cell -> List.of(cell.findWorstRegion(), isOwnRow && cell.withinLimits()),
            isOwnRow ? List.of(MapCell::isAlwaysStable, MapCell::withinLimits) : List.of(),
            Double.POSITIVE_INFINITY)
        .searchAxis()
        .thenApply(samples -> new Row(y, samples));
  }

  private CompletableFuture<Optional<Boundary>> findHiddenCapacity(ControlSet controls) {
    CompletableFuture<Optional<Boundary>> notApplicable =
        CompletableFuture.completedFuture(Optional.empty());
    if (!SweepPlan.isLoadKey(plan.x().key())) {
      return notApplicable;
    }
    double ownX = plan.getOwnValue(plan.x());
    double ownY = plan.getOwnValue(plan.y());
    BoundarySearch search =
        new BoundarySearch(
            plan.createHiddenCapacityAxis(),
            (load, mayStopEarly) ->
                samplePoint(
                    controls, load, mayStopEarly, seed -> plan.createLoadReduction(load, seed)));
    return samplePoint(controls, ownX, true, seed -> plan.createPoint(ownX, ownY, seed))
        .thenCompose(
            own ->
                own.regionsBySeed().contains(Region.VULNERABLE)
                    ? search.searchAxis().thenApply(Boundary::findIn).thenApply(Optional::of)
                    : notApplicable);
  }

  private CompletableFuture<MapCell> samplePoint(
      ControlSet controls,
      double value,
      boolean mayStopEarly,
      LongFunction<ScenarioDocument> documentOfSeed) {
    List<CompletableFuture<Classification>> runs =
        plan.seeds().stream()
            .map(
                seed ->
                    jobs.submitJob(
                        () -> classifyRun(documentOfSeed.apply(seed), controls, mayStopEarly)))
            .toList();
    return JobPool.collectAll(runs)
        .thenCompose(
            outcomes -> {
              long worstSeed =
                  plan.seeds()
                      .get(outcomes.indexOf(Collections.max(outcomes, Classification.ORDER)));
              return jobs.submitJob(
                  () ->
                      cellFiles.writeCell(
                          value, outcomes, documentOfSeed.apply(worstSeed).resolve(), controls));
            });
  }

  private Classification classifyRun(
      ScenarioDocument document, ControlSet controls, boolean mayStopEarly)
      throws IOException, InterruptedException {
    Classification outcome = classifier.classifyPoint(document.resolve(), controls, mayStopEarly);
    countRun(outcome);
    return outcome;
  }

  private synchronized void countRun(Classification outcome) {
    runCounts = runCounts.add(outcome);
    progressListener.accept(runCounts);
  }

  private synchronized RunCounts getRunCounts() {
    return runCounts;
  }
}
