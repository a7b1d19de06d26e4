package dev.marisol.testbed.cluster;

import dev.marisol.node.http.ShadowTrains;
import dev.marisol.node.process.JvmCommand;
import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.load.GeneratorCommand;
import dev.marisol.testbed.load.GeneratorEvent;
import dev.marisol.testbed.load.GeneratorLaunch;
import dev.marisol.testbed.load.GeneratorMain;
import dev.marisol.testbed.load.GeneratorProtocol;
import dev.marisol.testbed.load.KeyPartition;
import dev.marisol.testbed.load.LoadCounts;
import dev.marisol.testbed.load.WarmUpLoad;
import dev.marisol.testbed.phase.LoadControl;
import dev.marisol.testbed.scenario.ResourceEstimate;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.service.ServiceUnderTest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** The load generators of this host as real processes. Confined to the group's event loop. */
final class ProcessLoad implements LoadControl {
  /** Below this many requests/s, each generator has a lower rate, and so fewer open requests. */
  private static final double MIN_LARGE_COLLAPSE_RATE = 100_000;

  private final ProcessGroup group;
  private final Scenario scenario;
  private final ClusterLayout layout;
  private final List<ChildProcess> generators = new ArrayList<>();
  private final Map<Integer, GeneratorEvent.Progress> progressByGenerator = new HashMap<>();
  private final Map<Integer, Long> skippedCountsByGenerator = new HashMap<>();

  private final CompletableFuture<Long> end = new CompletableFuture<>();

  ProcessLoad(ProcessGroup group, Scenario scenario, ClusterLayout layout) {
    this.group = group;
    this.scenario = scenario;
    this.layout = layout;
  }

  /**
   * Returns the number of generators on all hosts together; each generator host has one or more.
   */
  static int countGenerators(Scenario scenario, ControlSet controls, ClusterLayout layout) {
    return Math.max(
        layout.generatorHostCount(),
        KeyPartition.countGenerators(scenario, controls, layout.hostCount()));
  }

  CompletableFuture<Void> startGenerators(ControlSet controls, Path runDirectory) {
    int generatorCount = countGenerators(scenario, controls, layout);
    return Futures.runAll(
        layout.listLocalGenerators(generatorCount),
        index ->
            startGenerator(
                new GeneratorLaunch(
                    scenario.yaml(),
                    controls,
                    new KeyPartition(index, generatorCount),
                    scenario.topology().listSlots(Tier.GATEWAY).stream()
                        .map(layout.addresses()::get)
                        .toList(),
                    ShadowTrains.deriveFrom(layout.token()),
                    runDirectory.toAbsolutePath().toString())));
  }

  @Override
  public void warmUp(WarmUpLoad load, Runnable onFinished) {
    sendCommand(new GeneratorCommand.WarmUp(load), onFinished);
  }

  /** Returns the arrivals that the finished warm-ups of this host have skipped. */
  long sumSkippedCounts() {
    return skippedCountsByGenerator.values().stream().mapToLong(Long::longValue).sum();
  }

  @Override
  public void startMeasuring(long originNanos) {
    sendCommand(new GeneratorCommand.Measure(originNanos), () -> {});
  }

  @Override
  public void setMembership(ChainMembership membership) {
    String line = GeneratorProtocol.COMMANDS.encode(new GeneratorCommand.SetMembership(membership));
    generators.forEach(generator -> generator.writeLine(line));
  }

  @Override
  public LoadCounts getCounts() {
    return new LoadCounts(
        sumCounts(LoadCounts::requestCount),
        sumCounts(LoadCounts::answeredCount),
        sumCounts(LoadCounts::lostCount),
        sumCounts(LoadCounts::earlyPendingCount),
        sumCounts(LoadCounts::earlyLostCount));
  }

  /** Returns the generators as a run of a user's service sees them. */
  ServiceUnderTest.Generators toServiceGenerators(ControlSet controls, Path runDirectory) {
    return new ServiceUnderTest.Generators(
        () -> startGenerators(controls, runDirectory),
        () ->
            progressByGenerator.values().stream()
                .flatMap(progress -> progress.failureCounts().entrySet().stream())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum)));
  }

  /** Completes with the end of the arrivals on the loop's clock, once that is fixed. */
  CompletableFuture<Long> getEndNanos() {
    return end;
  }

  @Override
  public void stopAt(long endNanos, Runnable onFinished) {
    end.complete(endNanos);
    sendCommand(new GeneratorCommand.StopAt(endNanos), onFinished);
  }

  @Override
  public void readBack(Runnable onDone) {
    sendCommand(new GeneratorCommand.ReadBack(), onDone);
  }

  private CompletableFuture<Void> startGenerator(GeneratorLaunch launch) {
    int index = launch.partition().generatorIndex();
    ChildProcess generator =
        group.startProcess(
            "generator-" + index,
            JvmCommand.buildGeneratorCommand(
                GeneratorMain.class,
                // A service's loops share the open requests of one, and so need only its heap.
                scenario.service() == null
                    ? launch.partition().countLoops(scenario, launch.controls())
                    : 1,
                expectsLargeCollapse(launch.controls()),
                ResourceEstimate.estimateJourneyBytes(scenario)
                    / launch.partition().generatorCount()));
    generators.add(generator);
    generator.readEvents(
        GeneratorProtocol.EVENTS::decode,
        event -> {
          if (event instanceof GeneratorEvent.Progress progress) {
            progressByGenerator.put(index, progress);
          } else {
            if (event instanceof GeneratorEvent.Confirmed confirmed) {
              skippedCountsByGenerator.put(index, confirmed.skippedCount());
            }
            generator.confirmLine();
          }
        },
        () -> {});
    return Futures.call(
        onReady -> generator.sendLine(GeneratorProtocol.LAUNCH.encode(launch), onReady));
  }

  private boolean expectsLargeCollapse(ControlSet controls) {
    return controls.equals(ControlSet.OFF)
        && !scenario.switchesControls(controls)
        && scenario.workload().rateProfile().getMaxRate() >= MIN_LARGE_COLLAPSE_RATE;
  }

  private void sendCommand(GeneratorCommand command, Runnable onConfirmed) {
    String line = GeneratorProtocol.COMMANDS.encode(command);
    var unused =
        Futures.runAll(generators, child -> Futures.call(onDone -> child.sendLine(line, onDone)))
            .thenRun(() -> group.getLoop().execute(onConfirmed));
  }

  private long sumCounts(ToLongFunction<LoadCounts> count) {
    return progressByGenerator.values().stream()
        .map(GeneratorEvent.Progress::counts)
        .mapToLong(count)
        .sum();
  }
}
