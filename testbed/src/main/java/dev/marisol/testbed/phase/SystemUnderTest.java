package dev.marisol.testbed.phase;

import dev.marisol.testbed.scenario.Action;
import dev.marisol.testbed.scenario.Fault;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * What a run puts under load: the chain, on real processes or simulated, or a user's own service.
 * Methods do not block. They are called on the runner's event loop, and their futures complete
 * there.
 */
public interface SystemUnderTest {
  /** One step before or after the measured period, which fails the run after {@code timeout}. */
  record Step(String description, Duration timeout, Supplier<CompletableFuture<?>> operation) {}

  /** Returns the steps after which the system is in its steady state. */
  List<Step> listPreparationSteps();

  /** Starts {@code fault} and records it. Completes when it is confirmed removed. */
  CompletableFuture<Void> runFault(int faultIndex, Fault fault);

  /** Starts {@code action} and records it. Completes when it has ended. */
  CompletableFuture<Void> runAction(int actionIndex, Action action);

  /** Returns the labels of the faults that have started and are not confirmed removed. */
  List<String> listActiveFaults();

  /** Returns the steps that follow the last attempt and close the rider histories. */
  List<Step> listFinalSteps();
}
