package dev.marisol.testbed.fault;

import dev.marisol.checker.events.Event;
import dev.marisol.node.assembly.NodeConditions;
import dev.marisol.services.membership.HashRanges;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.scenario.Action;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.Target;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Applies an operator's actions to a cluster. Confined to the runner's event loop. */
public final class ActionExecutor {
  private final FaultInjector injector;
  private final Consumer<LongFunction<Event>> eventSink;
  private Scenario chain;
  private ControlSet controls;

  /** Creates an executor for a cluster that started with {@code scenario} and {@code controls}. */
  public ActionExecutor(
      Scenario scenario,
      ControlSet controls,
      FaultInjector injector,
      Consumer<LongFunction<Event>> eventSink) {
    this.chain = scenario;
    this.controls = controls;
    this.injector = injector;
    this.eventSink = eventSink;
  }

  public ControlSet getControls() {
    return controls;
  }

  /**
   * Starts {@code action}, whatever its {@code at}. Completes when every node has confirmed its
   * end.
   *
   * @param actionIndex unique among the actions of this executor, and the same on every host
   */
  public CompletableFuture<Void> executeAction(int actionIndex, Action action) {
    return executeAction(actionIndex, action, action.duration());
  }

  /** Executes {@code action} for {@code duration} in place of its own. */
  public CompletableFuture<Void> executeAction(int actionIndex, Action action, Duration duration) {
    List<Target> targets = action instanceof Action.Restart restart ? restart.targets() : List.of();
    String newControls =
        action instanceof Action.SetControls change ? change.controls().name() : null;
    return injector
        .resolveTargets("action/" + actionIndex, targets)
        .thenApply(injector::selectExistingNodes)
        .thenCompose(
            nodes -> {
              recordStart(actionIndex, action, newControls, nodes);
              return applyAction(actionIndex, action, duration, nodes);
            })
        .thenRun(() -> recordEnd(actionIndex));
  }

  /** Executes a {@code scale} action whose nodes and {@code ranges} one host has chosen for all. */
  public CompletableFuture<Void> resizeTier(int actionIndex, Tier tier, HashRanges ranges) {
    recordStart(
        actionIndex,
        new Action.Scale(Duration.ZERO, tier, ranges.listOwners().size()),
        null,
        Set.of());
    return injector
        .getScaler()
        .setHomeRanges(getStartKey(actionIndex), tier, ranges)
        .thenRun(() -> recordEnd(actionIndex));
  }

  private void recordStart(
      int actionIndex, Action action, @Nullable String newControls, Set<Integer> nodes) {
    eventSink.accept(
        timeNanos ->
            new Event.ActionStarted(
                timeNanos, actionIndex, action.getLabel(), newControls, List.copyOf(nodes)));
  }

  private void recordEnd(int actionIndex) {
    eventSink.accept(timeNanos -> new Event.ActionEnded(timeNanos, actionIndex));
  }

  private static String getStartKey(int actionIndex) {
    return "action/" + actionIndex + "/started";
  }

  private CompletableFuture<Void> applyAction(
      int actionIndex, Action action, Duration duration, Set<Integer> nodes) {
    return switch (action.type()) {
      case SET_CONTROLS -> {
        controls = ((Action.SetControls) action).controls();
        yield injector.reconfigureNodes(chain.toChainSettings(controls));
      }
      case SET -> {
        chain = ((Action.SetKey) action).chain();
        yield injector.reconfigureNodes(chain.toChainSettings(controls));
      }
      case THROTTLE ->
          injector.imposeConditions(
              new TreeSet<>(Target.parse(Tier.GATEWAY.getName(), chain.topology()).nodeIndexes()),
              NodeConditions.ofThrottle(((Action.Throttle) action).admittedShare()),
              duration);
      case RESTART -> injector.restartNodes(nodes, duration);
      case SCALE -> {
        Action.Scale scale = (Action.Scale) action;
        yield injector
            .getScaler()
            .resizeTier(getStartKey(actionIndex), scale.tier(), scale.count());
      }
    };
  }
}
