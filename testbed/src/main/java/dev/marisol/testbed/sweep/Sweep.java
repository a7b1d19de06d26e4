package dev.marisol.testbed.sweep;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.JobPool;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.sweep.BoundarySearch.Sample;
import dev.marisol.testbed.sweep.PointClassifier.Classification;
import dev.marisol.testbed.sweep.VulnerabilityMap.Panel;
import dev.marisol.testbed.sweep.VulnerabilityMap.Row;
import dev.marisol.testbed.sweep.VulnerabilityMap.RunCounts;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Computes a vulnerability map. The result does not depend on the number of threads. */
public final class Sweep {
  /** As a share of the scenario's load. Each run of that search contains a whole collapse. */
  private static final double HIDDEN_CAPACITY_RESOLUTION = 0.001;

  private final SweepPlan plan;
  private final PointClassifier classifier;
  private final JobPool jobs;
  private final CellFiles cellFiles;
  private final Consumer<RunCounts> progressListener;
  private boolean runsAllSeeds;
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

  /**
   * Makes every point run all seeds, which finds more of the rare failures far from a boundary. It
   * is off because it more than doubles the runs. Turn it on for a map on which stable and
   * vulnerable points alternate. See journal/sweep-cost.md.
   */
  public void setRunsAllSeeds(boolean newRunsAllSeeds) {
    runsAllSeeds = newRunsAllSeeds;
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
                plan.seeds(),
                new PointSampler(controls, (y, seed) -> plan.createPoint(ownX, y, seed)),
                this::findSmallestTrigger,
                /* minWidth= */ 0)
            .searchAxis()
            .thenApply(this::findSmallestTrigger);
    List<Double> rowValues = plan.listRowValues();
    int ownRowIndex = rowValues.indexOf(plan.getOwnValue(plan.y()));
    CompletableFuture<List<Row>> rows =
        JobPool.collectAll(rowValues.stream().map(y -> computeRow(controls, y)).toList());
    return CompletableFuture.allOf(hiddenCapacity, smallestTrigger, rows)
        .thenApply(
            done ->
                new Panel(
                    controls.name(),
                    findSafeLoad(rows.join().get(ownRowIndex).samples()),
                    findLowLossLoad(rows.join().get(ownRowIndex).samples()),
                    LossLimits.describeLimits(plan.getLimits(controls)),
                    smallestTrigger.join(),
                    hiddenCapacity.join().orElse(null),
                    rows.join()));
  }

  private Boundary findSafeLoad(List<MapCell> cells) {
    return Boundary.findAlong(plan.x(), cells);
  }

  private Boundary findLowLossLoad(List<MapCell> cells) {
    return Boundary.findAlong(plan.x(), cells, MapCell::withinLimits);
  }

  private Boundary findSmallestTrigger(List<MapCell> cells) {
    return Boundary.findAlong(plan.y(), cells);
  }

  /** Only the scenario's own row has stated boundaries, which speak for their whole stable side. */
  private CompletableFuture<Row> computeRow(ControlSet controls, double y) {
    boolean isOwnRow = y == plan.getOwnValue(plan.y());
    return new BoundarySearch(
            plan.x(),
            plan.seeds(),
            new PointSampler(controls, (x, seed) -> plan.createPoint(x, y, seed)),
            cell -> List.of(cell.findWorstRegion(), isOwnRow && cell.withinLimits()),
            isOwnRow ? List.of(this::findSafeLoad, this::findLowLossLoad) : List.of(),
            Double.POSITIVE_INFINITY,
            /* minWidth= */ 0)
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
            plan.seeds(),
            new PointSampler(controls, plan::createLoadReduction),
            Boundary::findIn,
            HIDDEN_CAPACITY_RESOLUTION * ownX);
    return new PointSampler(controls, (x, seed) -> plan.createPoint(x, ownY, seed))
        .runSample(new Sample(ownX, plan.seeds(), true))
        .thenCompose(
            own ->
                own.regionsBySeed().contains(Region.VULNERABLE)
                    ? search.searchAxis().thenApply(Boundary::findIn).thenApply(Optional::of)
                    : notApplicable);
  }

  /** Makes the runs of one axis, and keeps their outcomes. A value has one sample at a time. */
  private final class PointSampler implements BoundarySearch.Sampler {
    private final ControlSet controls;
    private final BiFunction<Double, Long, ScenarioDocument> documentOfValueAndSeed;
    private final Map<Double, SortedMap<Long, Classification>> outcomesByValue =
        new ConcurrentHashMap<>();

    PointSampler(
        ControlSet controls, BiFunction<Double, Long, ScenarioDocument> documentOfValueAndSeed) {
      this.controls = controls;
      this.documentOfValueAndSeed = documentOfValueAndSeed;
    }

    @Override
    public CompletableFuture<MapCell> runSample(Sample sample) {
      double value = sample.value();
      SortedMap<Long, Classification> outcomesBySeed =
          outcomesByValue.computeIfAbsent(value, key -> new TreeMap<>());
      List<Long> seeds = runsAllSeeds && outcomesBySeed.isEmpty() ? plan.seeds() : sample.seeds();
      LongFunction<ScenarioDocument> documentOfSeed =
          seed -> documentOfValueAndSeed.apply(value, seed);
      List<CompletableFuture<Classification>> runs =
          seeds.stream()
              .map(
                  seed ->
                      jobs.submitJob(
                          () ->
                              classifyRun(
                                  documentOfSeed.apply(seed), controls, sample.mayStopEarly())))
              .toList();
      return JobPool.collectAll(runs)
          .thenCompose(
              outcomes -> {
                for (int index = 0; index < seeds.size(); index++) {
                  outcomesBySeed.put(seeds.get(index), outcomes.get(index));
                }
                return jobs.submitJob(
                    () -> cellFiles.writeCell(value, outcomesBySeed, documentOfSeed, controls));
              });
    }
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
