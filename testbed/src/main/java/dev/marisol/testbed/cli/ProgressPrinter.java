package dev.marisol.testbed.cli;

import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.run.RunProgress;
import java.io.PrintWriter;
import java.util.List;

/**
 * Prints a run's progress as table rows: every second around a fault's start or end, else every 5.
 */
final class ProgressPrinter implements ProgressListener {
  private static final String ROW_FORMAT = "  %6s  %10s  %8s  %9s  %10s  %s";
  private static final int ROW_INTERVAL_SECONDS = 5;

  private final PrintWriter out;
  private final Runnable loadEndListener;
  private List<String> activeFaults = List.of();
  private long faultChangeSeconds = -ROW_INTERVAL_SECONDS;
  private boolean hasPrintedHeader;

  ProgressPrinter(PrintWriter out) {
    this(out, () -> {});
  }

  ProgressPrinter(PrintWriter out, Runnable loadEndListener) {
    this.out = out;
    this.loadEndListener = loadEndListener;
  }

  @Override
  public void onLoadEnded() {
    loadEndListener.run();
  }

  @Override
  public void onPhase(String description) {
    out.println("  " + description);
  }

  @Override
  public void onProgress(RunProgress progress) {
    long seconds = Math.round(progress.elapsed().toMillis() / 1000.0);
    if (!progress.activeFaults().equals(activeFaults)) {
      activeFaults = progress.activeFaults();
      faultChangeSeconds = seconds;
    }
    if (!hasPrintedHeader) {
      printRow("time", "offered/s", "goodput", "hit ratio", "store busy", "fault");
      hasPrintedHeader = true;
    } else if (seconds % ROW_INTERVAL_SECONDS != 0
        && seconds - faultChangeSeconds >= ROW_INTERVAL_SECONDS) {
      return;
    }
    printRow(
        seconds + " s",
        "%,.0f".formatted(progress.offeredRate()),
        formatRatio(progress.goodput()),
        formatRatio(progress.hitRatio()),
        formatRatio(progress.storeUtilization()),
        String.join("; ", activeFaults));
  }

  private void printRow(Object... cells) {
    out.println(ROW_FORMAT.formatted(cells).stripTrailing());
  }

  private static String formatRatio(double ratio) {
    return Double.isNaN(ratio) ? "-" : "%.1f%%".formatted(100 * ratio);
  }
}
