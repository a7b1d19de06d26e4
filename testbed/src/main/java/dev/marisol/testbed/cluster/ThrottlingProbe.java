package dev.marisol.testbed.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.testbed.run.JsonFiles;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.run.RunProgress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Stops and continues every node of a run at a fixed rate during its measured period, so that the
 * run shows what a stop by the {@link CpuLimiter} costs.
 */
public final class ThrottlingProbe implements ProgressListener, AutoCloseable {
  public static final double STOPS_PER_SECOND = 50;

  private static final long PERIOD_MILLIS = (long) (1000 / STOPS_PER_SECOND);

  private final Path runDirectory;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private volatile List<ClusterFile.Node> nodes = List.of();

  public ThrottlingProbe(Path runDirectory) {
    this.runDirectory = runDirectory;
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // A signal cannot throw.
  public void onProgress(RunProgress progress) {
    if (nodes.isEmpty()) {
      nodes = readNodes();
      timer.scheduleAtFixedRate(
          () -> sendSignal(LinuxCalls.SIGSTOP), 0, PERIOD_MILLIS, MILLISECONDS);
      timer.scheduleAtFixedRate(
          () -> sendSignal(LinuxCalls.SIGCONT), PERIOD_MILLIS / 4, PERIOD_MILLIS, MILLISECONDS);
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  private List<ClusterFile.Node> readNodes() {
    try {
      return JsonFiles.readFile(runDirectory.resolve(ClusterFile.FILE_NAME), ClusterFile.class)
          .nodes();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void sendSignal(int signal) {
    nodes.forEach(node -> LinuxCalls.sendSignal(node.pid(), signal));
  }
}
