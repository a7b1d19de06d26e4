package dev.marisol.testbed.simulation;

import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.run.RunProgress;
import dev.marisol.testbed.scenario.Scenario;
import java.util.Optional;

/**
 * Ends the repeat of a collapse once a busy store sustains it, since no lower CPU cost relieves the
 * store. A collapse that only the CPU sustains leaves the store idle, and runs to its end.
 */
final class StoreCollapseStop implements ProgressListener {
  private static final double MIN_STORE_UTILIZATION = 0.5;

  private final Scenario scenario;
  private EarlyStop earlyStop;

  StoreCollapseStop(Scenario scenario) {
    this.scenario = scenario;
    earlyStop = new EarlyStop(scenario);
  }

  @Override
  public void onProgress(RunProgress progress) {
    if (progress.storeUtilization() >= MIN_STORE_UTILIZATION) {
      earlyStop.onProgress(progress);
    } else if (!isStopRequested()) {
      earlyStop = new EarlyStop(scenario);
    }
  }

  @Override
  public boolean isStopRequested() {
    return earlyStop.getFinding().equals(Optional.of(EarlyStop.Finding.COLLAPSED));
  }
}
