package dev.marisol.testbed.simulation;

import dev.marisol.services.settings.Control;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.run.RunProgress;
import dev.marisol.testbed.scenario.RateProfile;
import dev.marisol.testbed.scenario.Scenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Ends a run once its live figures show that it is overloaded or collapsed. No figures can show
 * that it will not collapse later. journal/sweep.md compares these rules with complete runs.
 */
public final class EarlyStop implements ProgressListener {
  /** Why a run was stopped. */
  public enum Finding {
    OVERLOADED,
    COLLAPSED
  }

  public static final double HEALTHY_GOODPUT = 0.99;

  private static final int PRE_TRIGGER_SECONDS = 10;
  private static final int COLLAPSED_SECONDS = 8;
  private static final double COLLAPSED_GOODPUT = 0.5;

  /** Below this multiple of the store's capacity, a backlog may still drain. */
  private static final double SUSTAINING_DEMAND = 1.1;

  /** Below this multiple, the backlog from before the last change must have timed out first. */
  private static final double CERTAIN_DEMAND = 20;

  private final Scenario scenario;

  /** The time after which neither a fault nor the rate profile changes anything. */
  private final Duration lastChange;

  private final List<RunProgress> beforeTrigger = new ArrayList<>();
  private final List<RunProgress> afterLastChange = new ArrayList<>();
  private @Nullable Finding finding;

  public EarlyStop(Scenario scenario) {
    this.scenario = scenario;
    List<RateProfile.Point> points = scenario.workload().rateProfile().points();
    Duration profileEnd = points.get(points.size() - 1).at();
    lastChange =
        profileEnd.compareTo(scenario.getTriggerEnd()) > 0 ? profileEnd : scenario.getTriggerEnd();
  }

  /**
   * An action or an autoscaler can still end a collapse that has settled. While a waiting room
   * empties, its polls keep goodput low without any collapse.
   */
  public static boolean isApplicable(Scenario scenario, ControlSet controls) {
    return scenario.actions().isEmpty()
        && scenario.autoscalers().isEmpty()
        && !controls.has(Control.WAITING_ROOM)
        && !controls.equals(ControlSet.RESCUE);
  }

  public Optional<Finding> getFinding() {
    return Optional.ofNullable(finding);
  }

  @Override
  public boolean isStopRequested() {
    return finding != null;
  }

  @Override
  public void onProgress(RunProgress progress) {
    Duration untilTrigger = scenario.getTriggerStart().minus(progress.elapsed());
    if (!untilTrigger.isNegative()) {
      if (untilTrigger.toSeconds() < PRE_TRIGGER_SECONDS && !Double.isNaN(progress.goodput())) {
        beforeTrigger.add(progress);
        finding = isOverloaded() ? Finding.OVERLOADED : null;
      }
    } else if (progress.elapsed().compareTo(lastChange) > 0 && progress.activeFaults().isEmpty()) {
      afterLastChange.add(progress);
      if (afterLastChange.size() >= COLLAPSED_SECONDS
          && listLatestSeconds().stream().allMatch(this::isCollapsed)
          && !isImproving()) {
        finding = Finding.COLLAPSED;
      }
    }
  }

  /** Returns whether the mean stays under the bound even if the remaining seconds lose nothing. */
  private boolean isOverloaded() {
    double lostSeconds = beforeTrigger.stream().mapToDouble(second -> 1 - second.goodput()).sum();
    return lostSeconds > (1 - HEALTHY_GOODPUT) * PRE_TRIGGER_SECONDS;
  }

  /**
   * Goodput is low, and the store would stay overloaded if every attempt at every layer timed out.
   */
  private boolean isCollapsed(RunProgress second) {
    double hitRatio = Double.isNaN(second.hitRatio()) ? 0 : second.hitRatio();
    // In a collapse, journeys end before their bookings.
    double bookingShare =
        scenario.workload().hasJourneys() ? 0 : scenario.workload().bookingShare();
    double queriesPerRequest = 1 - (1 - bookingShare) * hitRatio;
    int attemptsPerQuery =
        (scenario.summarizeRiderRetries().getMin() + 1)
            * (scenario.gateway().calls().retries() + 1)
            * (scenario.booking().calls().retries() + 1);
    double demand =
        second.offeredRate() * queriesPerRequest * attemptsPerQuery / scenario.store().capacity();
    Duration backlogEnd =
        lastChange
            .plus(scenario.gateway().queueTimeout())
            .plus(scenario.booking().queueTimeout())
            .plus(scenario.store().queueTimeout());
    return second.goodput() < COLLAPSED_GOODPUT
        && demand
            >= (second.elapsed().compareTo(backlogEnd) < 0 ? CERTAIN_DEMAND : SUSTAINING_DEMAND);
  }

  private boolean isImproving() {
    List<RunProgress> seconds = listLatestSeconds();
    double trend = 0;
    for (int index = 0; index < COLLAPSED_SECONDS; index++) {
      trend += seconds.get(index).goodput() * (index < COLLAPSED_SECONDS / 2 ? -1 : 1);
    }
    return trend > 0;
  }

  private List<RunProgress> listLatestSeconds() {
    return afterLastChange.subList(
        afterLastChange.size() - COLLAPSED_SECONDS, afterLastChange.size());
  }
}
