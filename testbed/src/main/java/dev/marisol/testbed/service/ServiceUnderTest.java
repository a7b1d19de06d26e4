package dev.marisol.testbed.service;

import dev.marisol.checker.events.Event;
import dev.marisol.testbed.cluster.ProcessGroup;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.load.AddressBalancer;
import dev.marisol.testbed.load.ServiceMonitor;
import dev.marisol.testbed.load.WarmUpLoad;
import dev.marisol.testbed.phase.RunContext;
import dev.marisol.testbed.phase.RunSequence;
import dev.marisol.testbed.phase.SystemUnderTest;
import dev.marisol.testbed.scenario.Action;
import dev.marisol.testbed.scenario.Fault;
import dev.marisol.testbed.scenario.RateProfile;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ServiceSpec;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * A user's own HTTP service, whose faults are the user's commands. Closing it, or the end of this
 * JVM by a signal, removes every fault that is still in effect.
 *
 * <p>In a run of several hosts, each probes the service, sends its share of the load and watches
 * the health of that share. Only the first host runs commands and records the faults.
 */
public final class ServiceUnderTest implements SystemUnderTest, AutoCloseable {
  /** Shares of the starting rate. A cold service, or a cold generator, cannot take all of it. */
  private static final List<Double> WARM_UP_RAMP =
      List.of(0.05, 0.1, 0.2, 0.35, 0.5, 0.7, 0.85, 1.0);

  /**
   * The load generator processes.
   *
   * @param failureCounts the failed attempts of the measured period, by status
   */
  public record Generators(
      Supplier<CompletableFuture<?>> start, Supplier<Map<String, Long>> failureCounts) {}

  private final Scenario scenario;
  private final ServiceSpec service;
  private final RunContext context;
  private final ProcessGroup group;
  private final RunProxy proxy;
  private final Generators generators;
  private final Path runDirectory;
  private final boolean followsAnotherRun;
  private final ServiceMonitor probeMonitor;
  private final ServiceCommands commands;
  private final Map<Integer, String> activeLabelsByIndex = new TreeMap<>();
  private CompletableFuture<Void> healthy = new CompletableFuture<>();
  private volatile boolean hasStartedFault;

  /**
   * Creates the system of one run, which starts {@code generators} once the service has answered.
   *
   * @param followsAnotherRun whether an earlier run may have left the service collapsed
   */
  public ServiceUnderTest(
      Scenario scenario,
      RunContext context,
      ProcessGroup group,
      RunProxy proxy,
      Generators generators,
      Path runDirectory,
      boolean followsAnotherRun)
      throws IOException {
    this.scenario = scenario;
    this.context = context;
    this.group = group;
    this.proxy = proxy;
    this.generators = generators;
    this.runDirectory = runDirectory;
    this.followsAnotherRun = followsAnotherRun;
    service = Objects.requireNonNull(scenario.service());
    // The probe and any proxy look up the service's names in this JVM.
    AddressBalancer.disableJvmCache();
    probeMonitor = new ServiceMonitor(group.getLoop(), scenario, runDirectory, "probe");
    commands = new ServiceCommands(service, scenario.faults(), group::resolveLogFile);
  }

  @Override
  public List<Step> listPreparationSteps() {
    Duration timeout = RunSequence.getStepTimeout(scenario);
    Duration probeTimeout = timeout.plus(createProbe().getMaxDuration());
    List<Step> steps = new ArrayList<>();
    if (!service.reset().isEmpty()) {
      steps.add(createCommandStep("resetting the service", this::resetService));
    }
    steps.add(
        followsAnotherRun || !service.reset().isEmpty()
            ? new Step(
                "waiting until the service is healthy",
                probeTimeout,
                () -> probeService(ServiceProbe::waitUntilHealthy))
            : new Step(
                "checking that the service answers",
                probeTimeout,
                () -> probeService(ServiceProbe::checkAnswers)));
    steps.add(new Step("starting the load generators", timeout, generators.start()));
    steps.add(
        new Step(
            "warming up",
            // Another host may still be waiting for the service.
            probeTimeout.plus(timeout).plus(service.warmUp()),
            () ->
                waitForHosts("generators")
                    .thenCompose(ready -> warmUp())
                    .thenCompose(warm -> waitForHosts("warm-up"))
                    .thenRun(this::watchHealth)));
    return steps;
  }

  private CompletableFuture<Void> probeService(
      Function<ServiceProbe, CompletableFuture<Void>> check) {
    return runBlocking(proxy::startProbeProxies).thenCompose(started -> check.apply(createProbe()));
  }

  private ServiceProbe createProbe() {
    List<URI> proxyUrls = proxy.listProbeUrls();
    return new ServiceProbe(
        group.getLoop(),
        scenario,
        proxyUrls.isEmpty()
            ? probeMonitor.getClients()
            : proxyUrls.stream().map(probeMonitor::createClient).toList());
  }

  private Step createCommandStep(String description, Supplier<CompletableFuture<?>> operation) {
    return new Step(
        description, RunSequence.getStepTimeout(scenario).plus(ServiceCommands.TIMEOUT), operation);
  }

  private CompletableFuture<Void> resetService() {
    return (context.hosts().isFirstHost()
            ? runBlocking(commands::runReset)
            : Futures.getCompleted())
        .thenCompose(done -> waitForHosts("reset"));
  }

  private CompletableFuture<Void> runBlocking(ProcessGroup.BlockingTask task) {
    return Futures.call(onDone -> group.runBlocking(task, onDone));
  }

  private CompletableFuture<Void> waitForHosts(String key) {
    return context.hosts().waitForHosts("service/" + key);
  }

  private CompletableFuture<Void> warmUp() {
    RateProfile profile = scenario.workload().rateProfile();
    long stepNanos = service.warmUp().toNanos() / WARM_UP_RAMP.size();
    CompletableFuture<Void> ramp = Futures.getCompleted();
    for (double share : WARM_UP_RAMP) {
      double rateFactor = share * profile.getRate(0) / profile.getMaxRate();
      ramp =
          ramp.thenCompose(
              done ->
                  Futures.call(
                      onDone ->
                          context.load().warmUp(new WarmUpLoad(rateFactor, stepNanos), onDone)));
    }
    return ramp;
  }

  private void watchHealth() {
    healthy =
        HealthGate.watchUntilFault(context, scenario, generators.failureCounts())
            .whenComplete(
                (passed, failure) -> {
                  if (failure != null) {
                    group.fail(failure);
                  }
                })
            .thenCompose(passed -> waitForHosts("healthy"));
  }

  @Override
  public CompletableFuture<Void> runFault(int faultIndex, Fault fault) {
    // The generators apply a surge on schedule, so its record must not wait.
    CompletableFuture<Void> admitted =
        fault instanceof Fault.Command ? healthy : Futures.getCompleted();
    return admitted
        .thenCompose(passed -> startFault(faultIndex, fault))
        .thenRun(
            () -> {
              activeLabelsByIndex.remove(faultIndex);
              recordOnFirstHost(timeNanos -> new Event.FaultEnded(timeNanos, faultIndex));
            });
  }

  /** A fault that is not a command is a surge, which the generators apply. */
  private CompletableFuture<Void> startFault(int faultIndex, Fault fault) {
    hasStartedFault = true;
    activeLabelsByIndex.put(faultIndex, fault.getLabel());
    recordOnFirstHost(
        timeNanos ->
            new Event.FaultStarted(
                timeNanos,
                faultIndex,
                fault.type(),
                fault.describeTarget(),
                List.of(),
                List.of(),
                fault.factor(),
                0,
                false));
    return fault instanceof Fault.Command && context.hosts().isFirstHost()
        ? runBlocking(() -> commands.runFault(faultIndex))
        : Futures.sleep(context.loop(), fault.duration().toNanos());
  }

  /** Thread-safe. */
  public boolean hasStartedFault() {
    return hasStartedFault;
  }

  private void recordOnFirstHost(LongFunction<Event> factory) {
    if (context.hosts().isFirstHost()) {
      context.recorder().recordEvent(factory);
    }
  }

  @Override
  public CompletableFuture<Void> runAction(int actionIndex, Action action) {
    throw new IllegalArgumentException("a scenario with a service has no actions, got " + action);
  }

  @Override
  public List<String> listActiveFaults() {
    return List.copyOf(activeLabelsByIndex.values());
  }

  @Override
  public List<Step> listFinalSteps() {
    Step closing =
        new Step(
            "closing the history",
            RunSequence.getStepTimeout(scenario),
            () -> Futures.call(context.load()::readBack).thenRun(probeMonitor::close));
    return service.verify().isEmpty()
        ? List.of(closing)
        : List.of(closing, createCommandStep("verifying", this::verifyService));
  }

  private CompletableFuture<Void> verifyService() {
    CompletableFuture<byte[]> localIds = new CompletableFuture<>();
    return runBlocking(() -> localIds.complete(AnsweredIds.takeLocalIds(runDirectory)))
        .thenCompose(taken -> context.hosts().gatherBytes(localIds.join()))
        .thenCompose(
            shares ->
                shares.isEmpty() ? Futures.getCompleted() : runBlocking(() -> runVerify(shares)));
  }

  private void runVerify(List<byte[]> idShares) throws IOException, InterruptedException {
    int exitStatus = commands.runVerify(AnsweredIds.writeMergedFile(idShares, runDirectory));
    context
        .loop()
        .execute(
            () ->
                context
                    .recorder()
                    .recordEvent(timeNanos -> new Event.Verified(timeNanos, exitStatus)));
  }

  @Override
  public void close() {
    commands.close();
    context.loop().execute(probeMonitor::close);
  }
}
