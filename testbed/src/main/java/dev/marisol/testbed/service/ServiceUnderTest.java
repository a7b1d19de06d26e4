package dev.marisol.testbed.service;

import dev.marisol.checker.events.Event;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.testbed.cluster.ProcessGroup;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.load.RequestTemplate;
import dev.marisol.testbed.load.ServiceClients;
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
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * A user's own HTTP service, whose faults are the user's commands. Closing it, or the end of this
 * JVM by a signal, removes every fault that is still in effect.
 */
public final class ServiceUnderTest implements SystemUnderTest, AutoCloseable {
  /** Shares of the starting rate. A cold service, or a cold generator, cannot take all of it. */
  private static final List<Double> WARM_UP_RAMP =
      List.of(0.05, 0.1, 0.2, 0.35, 0.5, 0.7, 0.85, 1.0);

  private final Scenario scenario;
  private final ServiceSpec service;
  private final List<RequestTemplate> templates;
  private final RunContext context;
  private final ProcessGroup group;
  private final Supplier<CompletableFuture<?>> generatorStart;
  private final Map<Integer, CommandFault> commandsByIndex =
      new TreeMap<>(Comparator.reverseOrder());
  private final Map<Integer, String> activeLabelsByIndex = new TreeMap<>();
  private final Thread shutdownHook = new Thread(this::stopFaults, "stop-faults");
  private CompletableFuture<Void> healthy = new CompletableFuture<>();

  /** {@code generatorStart} is called only once the service has answered. */
  public ServiceUnderTest(
      Scenario scenario,
      RunContext context,
      ProcessGroup group,
      Supplier<CompletableFuture<?>> generatorStart) {
    this.generatorStart = generatorStart;
    this.scenario = scenario;
    this.context = context;
    this.group = group;
    service = Objects.requireNonNull(scenario.service());
    templates = RequestTemplate.createAll(service);
    List<String> secrets =
        templates.stream().flatMap(template -> template.listSecrets().stream()).distinct().toList();
    for (int index = 0; index < scenario.faults().size(); index++) {
      if (scenario.faults().get(index) instanceof Fault.Command command) {
        commandsByIndex.put(
            index,
            new CommandFault(command, group.resolveLogFile("fault-" + (index + 1)), secrets));
      }
    }
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  @Override
  public List<Step> listPreparationSteps() {
    Duration timeout = RunSequence.getStepTimeout(scenario);
    return List.of(
        new Step("checking that the service answers", timeout, this::probeUrls),
        new Step("starting the load generators", timeout, generatorStart),
        new Step(
            "warming up",
            timeout.plus(service.warmUp()),
            () -> warmUp().thenRun(this::watchHealth)));
  }

  private CompletableFuture<Void> probeUrls() {
    List<CompletableFuture<Void>> probes = new ArrayList<>();
    long id = RequestTemplate.createFirstId();
    for (URI url : service.urls()) {
      Caller client =
          ServiceClients.createClient(group.getLoop(), url, scenario.rider().protocol());
      ServiceProbe probe = new ServiceProbe(url, client, scenario.rider().calls().timeout());
      for (RequestTemplate template : templates) {
        probes.add(probe.probeRequest(template.getSpec().name(), template.createRequest(0, id--)));
      }
    }
    return Futures.runAll(probes, probe -> probe);
  }

  private CompletableFuture<Void> warmUp() {
    RateProfile profile = scenario.workload().rateProfile();
    long stepNanos = service.warmUp().toNanos() / WARM_UP_RAMP.size();
    CompletableFuture<Void> ramp = Futures.getCompleted();
    for (double share : WARM_UP_RAMP) {
      double rateFactor = share * profile.getRate(0) / profile.getMaxRate();
      ramp =
          ramp.thenCompose(
              done -> Futures.call(onDone -> context.load().warmUp(rateFactor, stepNanos, onDone)));
    }
    return ramp;
  }

  private void watchHealth() {
    Duration firstFaultTime =
        scenario.faults().stream()
            .map(Fault::at)
            .reduce(scenario.getTriggerStart(), BinaryOperator.minBy(Comparator.naturalOrder()));
    healthy =
        HealthGate.watchUntil(context, scenario.workload().rateProfile(), firstFaultTime)
            .whenComplete(
                (passed, failure) -> {
                  if (failure != null) {
                    group.fail(failure);
                  }
                });
  }

  @Override
  public CompletableFuture<Void> runFault(int faultIndex, Fault fault) {
    return healthy
        .thenCompose(passed -> startFault(faultIndex, fault))
        .thenRun(
            () -> {
              activeLabelsByIndex.remove(faultIndex);
              context
                  .recorder()
                  .recordEvent(timeNanos -> new Event.FaultEnded(timeNanos, faultIndex));
            });
  }

  /** A fault that is not a command is a surge, which the generators apply. */
  private CompletableFuture<Void> startFault(int faultIndex, Fault fault) {
    activeLabelsByIndex.put(faultIndex, fault.getLabel());
    context
        .recorder()
        .recordEvent(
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
    CommandFault command = commandsByIndex.get(faultIndex);
    return command == null
        ? Futures.sleep(context.loop(), fault.duration().toNanos())
        : Futures.call(onRemoved -> group.runBlocking(command::runFault, onRemoved));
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
    return List.of(
        new Step(
            "closing the history",
            RunSequence.getStepTimeout(scenario),
            () -> Futures.call(context.load()::readBack)));
  }

  @Override
  public void close() {
    stopFaults();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  /** Stops the latest fault first, and goes on after one that cannot be stopped. */
  private void stopFaults() {
    commandsByIndex.forEach(
        (index, command) -> {
          try {
            command.stopFault();
          } catch (IOException | InterruptedException e) {
            LoggerFactory.getLogger(ServiceUnderTest.class)
                .error("cannot stop fault {}: {}", index + 1, e.getMessage());
          }
        });
  }
}
