package dev.marisol.testbed.cluster;

import dev.marisol.node.http.ShadowTrains;
import dev.marisol.node.process.JvmCommand;
import dev.marisol.node.process.NodeAddress;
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
import dev.marisol.testbed.load.RiderSample;
import dev.marisol.testbed.load.WarmUpLoad;
import dev.marisol.testbed.phase.LoadControl;
import dev.marisol.testbed.scenario.ResourceEstimate;
import dev.marisol.testbed.scenario.Scenario;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The load generators of this host as real processes. Confined to the group's event loop. */
final class ProcessLoad implements LoadControl {
  /** Below this many requests/s, each generator has a lower rate, and so fewer open requests. */
  private static final double MIN_HIGH_RATE = 100_000;

  /** Leaves cores for the kernel, the collectors and the compilers. */
  private static final double MAX_BUSY_POLLING_CORE_SHARE = 0.65;

  private final ProcessGroup group;
  private final Scenario scenario;
  private final ClusterLayout layout;
  private final List<NodeAddress> gateways;
  private final List<ChildProcess> generators = new ArrayList<>();
  private final Map<Integer, GeneratorEvent.Progress> progressByGenerator = new HashMap<>();

  private final CompletableFuture<Long> end = new CompletableFuture<>();
  private boolean isBusyPolling;
  private Consumer<RiderSample> sampleSink = sample -> {};

  ProcessLoad(ProcessGroup group, Scenario scenario, ClusterLayout layout) {
    this.group = group;
    this.scenario = scenario;
    this.layout = layout;
    gateways = listGateways();
  }

  /**
   * Returns the number of generators on all hosts together; each generator host has one or more.
   */
  static int countGenerators(Scenario scenario, ControlSet controls, ClusterLayout layout) {
    int loadHostCount = layout.hasLoadHosts() ? layout.generatorHostCount() : 0;
    return Math.max(
        layout.generatorHostCount(),
        KeyPartition.countGenerators(scenario, controls, layout.hostCount(), loadHostCount));
  }

  /** {@code loadScenario} is the run's, with the URL of any proxy in place of a service's own. */
  CompletableFuture<Void> startGenerators(
      Scenario loadScenario, ControlSet controls, Path runDirectory) {
    int generatorCount = countGenerators(scenario, controls, layout);
    List<KeyPartition> partitions =
        layout.listLocalGenerators(generatorCount).stream()
            .map(index -> new KeyPartition(index, generatorCount))
            .toList();
    isBusyPolling =
        layout.hasLoadHosts()
            && hasHighRate()
            && partitions.stream().mapToInt(each -> each.countLoops(scenario, controls)).sum()
                <= MAX_BUSY_POLLING_CORE_SHARE * CoreSet.countUsableCores();
    return Futures.runAll(
        partitions,
        partition -> startGenerator(loadScenario, controls, partition, runDirectory, null));
  }

  /** Starts the generators of this host's share of a live chain's load. They send all keys. */
  CompletableFuture<Void> startLiveGenerators(ControlSet controls, Consumer<RiderSample> sink) {
    sampleSink = sink;
    // A live chain can be switched off and collapse at any time.
    int totalCount = countGenerators(scenario, ControlSet.OFF, layout);
    int generatorCount = (int) Math.ceil((double) totalCount / layout.generatorHostCount());
    Map<Tier, Integer> slotCounts =
        Arrays.stream(Tier.values())
            .collect(Collectors.toMap(tier -> tier, scenario.topology()::countSlots));
    return Futures.runAll(
        IntStream.range(0, generatorCount).boxed().toList(),
        index ->
            startGenerator(
                scenario,
                controls,
                new KeyPartition(index, generatorCount),
                group.getDirectory().getPath(),
                slotCounts));
  }

  /** Returns whether this host's generators poll without sleeping. Such a host has no nodes. */
  boolean isBusyPolling() {
    return isBusyPolling;
  }

  boolean hasFailedGenerator() {
    return generators.stream().anyMatch(generator -> generator.findFailure().isPresent());
  }

  /** Returns whether every gateway has the address that the generators were given. */
  boolean knowsGateways() {
    return gateways.equals(listGateways());
  }

  void killGenerators() {
    generators.forEach(generator -> generator.kill(() -> {}));
  }

  private List<NodeAddress> listGateways() {
    return scenario.topology().listSlots(Tier.GATEWAY).stream()
        .map(layout.addresses()::get)
        .toList();
  }

  @Override
  public void warmUp(WarmUpLoad load, Runnable onFinished) {
    sendCommand(new GeneratorCommand.WarmUp(load), onFinished);
  }

  /** Returns the arrivals that the warm-ups of this host have skipped. */
  long sumSkippedCounts() {
    return progressByGenerator.values().stream()
        .mapToLong(GeneratorEvent.Progress::skippedCount)
        .sum();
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

  /** Returns the failed attempts on a user's service in the measured period, by status. */
  Map<String, Long> sumFailureCounts() {
    return progressByGenerator.values().stream()
        .flatMap(progress -> progress.failureCounts().entrySet().stream())
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum));
  }

  /** Completes with the end of the arrivals on the loop's clock, once that is fixed. */
  CompletableFuture<Long> getEndNanos() {
    return end;
  }

  @Override
  public void endMeasurementAt(long endNanos, Runnable onDecided) {
    sendCommand(new GeneratorCommand.EndMeasurementAt(endNanos), onDecided);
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

  private CompletableFuture<Void> startGenerator(
      Scenario loadScenario,
      ControlSet controls,
      KeyPartition partition,
      Path runDirectory,
      @Nullable Map<Tier, Integer> liveSlotCounts) {
    GeneratorLaunch launch =
        new GeneratorLaunch(
            loadScenario.yaml(),
            controls,
            partition,
            gateways,
            ShadowTrains.deriveFrom(layout.token()),
            runDirectory.toAbsolutePath().toString(),
            liveSlotCounts,
            isBusyPolling);
    int index = launch.partition().generatorIndex();
    long journeyBytes =
        ResourceEstimate.estimateJourneyBytes(scenario) / partition.generatorCount();
    ChildProcess generator =
        group.startProcess(
            "generator-" + index,
            scenario.service() != null
                ? JvmCommand.buildServiceGeneratorCommand(GeneratorMain.class, journeyBytes)
                : JvmCommand.buildGeneratorCommand(
                    GeneratorMain.class,
                    partition.countLoops(scenario, controls),
                    acceptsPauses(controls),
                    journeyBytes));
    generators.add(generator);
    generator.readEvents(
        GeneratorProtocol.EVENTS::decode,
        event -> {
          if (event instanceof GeneratorEvent.Progress progress) {
            progressByGenerator.put(index, progress);
          } else if (event instanceof RiderSample sample) {
            sampleSink.accept(sample);
          } else {
            generator.confirmLine();
          }
        },
        () -> {});
    return Futures.call(
        onReady -> generator.sendLine(GeneratorProtocol.LAUNCH.encode(launch), onReady));
  }

  /**
   * A load host has cores for a concurrent collector. On a virtual one, each thread that a pause
   * wakes may have to wait for a core; see journal/generator-under-steal-time.md.
   */
  private boolean acceptsPauses(ControlSet controls) {
    return hasHighRate() && !layout.hasLoadHosts() && !scenario.switchesControls(controls);
  }

  private boolean hasHighRate() {
    return scenario.workload().rateProfile().getMaxRate() >= MIN_HIGH_RATE;
  }

  void sendCommand(GeneratorCommand command, Runnable onConfirmed) {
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
