package dev.marisol.testbed.cluster;

import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.fault.ClusterScaler;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.fault.HostGroup;
import dev.marisol.testbed.load.GeneratorCommand;
import dev.marisol.testbed.load.RiderSample;
import dev.marisol.testbed.phase.LiveWarmUp;
import dev.marisol.testbed.phase.RunContext;
import dev.marisol.testbed.scenario.Scenario;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The load that this host sends to a live chain: the scenario's riders, at a rate that can change.
 * The generators start with the first load. Confined to the group's event loop.
 */
public final class LiveLoad {
  private final ProcessGroup group;
  private final Scenario scenario;
  private final ControlSet controls;
  private final ClusterLayout layout;
  private final ClusterScaler scaler;
  private final Consumer<RiderSample> sampleSink;

  /** Booking ids derive from the seed, and must differ from those of every earlier load. */
  private final SecureRandom seeds = new SecureRandom();

  private @Nullable ProcessLoad generators;

  /** Changes run one after the other. */
  private CompletableFuture<?> latestChange = Futures.getCompleted();

  private double rate;
  private int shareCount = 1;

  /** Creates a load of zero, whose riders behave as in a run that starts with {@code controls}. */
  public LiveLoad(
      ProcessGroup group,
      Scenario scenario,
      ControlSet controls,
      ClusterLayout layout,
      ClusterScaler scaler,
      Consumer<RiderSample> sampleSink) {
    this.group = group;
    this.scenario = scenario;
    this.controls = controls;
    this.layout = layout;
    this.scaler = scaler;
    this.sampleSink = sampleSink;
    scaler.addListener(this::setMembership);
  }

  /** Returns the requests/s of this host's share. */
  public double getRate() {
    return rate;
  }

  /** Returns whether a generator has died since the rate was last set. */
  public boolean hasFailed() {
    return generators != null && generators.hasFailedGenerator();
  }

  /**
   * Warms up the JVMs and preloads the caches, as a run does. The gateways must still refuse real
   * trains and the store must hold no booking, since a preloaded entry shows every seat as free.
   */
  public CompletableFuture<Void> warmUpEmptyChain(ProcessCluster cluster) {
    return startGenerators()
        .thenCompose(
            load ->
                LiveWarmUp.prepareChain(
                    new RunContext(
                        group.getLoop(), load, HostGroup.SINGLE_HOST, group.getRecorder()),
                    cluster,
                    scenario.topology(),
                    scaler::hasNode,
                    WarmUpPlan.createForHost(scenario, group, load).listSteps(controls)));
  }

  /**
   * Completes once the generators send one of {@code newShareCount} equal shares of {@code
   * chainRate}. Their samples are extrapolated to all shares.
   */
  public CompletableFuture<Void> setShare(double chainRate, int newShareCount) {
    shareCount = newShareCount;
    rate = chainRate / newShareCount;
    return enqueueChange();
  }

  /** Replaces the generators if a host has joined, since they do not know its gateways. */
  public void updateGateways() {
    if (generators != null && !generators.knowsGateways()) {
      var unused = enqueueChange();
    }
  }

  private CompletableFuture<Void> enqueueChange() {
    CompletableFuture<Void> change =
        latestChange.handle((done, failure) -> rate).thenCompose(this::applyRate);
    latestChange = change;
    return change;
  }

  private CompletableFuture<Void> applyRate(double requestsPerSecond) {
    if (generators == null && requestsPerSecond == 0) {
      return Futures.getCompleted();
    }
    long originNanos = group.getLoop().nanoTime() - group.getRecorder().getElapsedNanos();
    GeneratorCommand command =
        new GeneratorCommand.SetRate(requestsPerSecond, seeds.nextLong(), originNanos);
    return startGenerators()
        .thenCompose(load -> Futures.call(onDone -> load.sendCommand(command, onDone)));
  }

  /**
   * Replaces the generators if one has died, or if a host that joined has new gateways. The
   * previous ones keep sending until their successors have started.
   */
  private CompletableFuture<ProcessLoad> startGenerators() {
    if (generators != null && !generators.hasFailedGenerator() && generators.knowsGateways()) {
      return CompletableFuture.completedFuture(generators);
    }
    ProcessLoad previous = generators;
    ProcessLoad load = new ProcessLoad(group, scenario, layout);
    generators = load;
    return load.startLiveGenerators(
            controls, sample -> sampleSink.accept(sample.extrapolate(shareCount)))
        .thenApply(
            started -> {
              if (previous != null) {
                previous.killGenerators();
              }
              load.setMembership(scaler.getMembership());
              return load;
            });
  }

  private void setMembership(ChainMembership membership) {
    if (generators != null && generators.knowsGateways()) {
      generators.setMembership(membership);
    }
  }
}
