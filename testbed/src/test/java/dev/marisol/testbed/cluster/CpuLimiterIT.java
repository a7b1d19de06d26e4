package dev.marisol.testbed.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A busy host only lowers the CPU that a process gets, so the lower bounds here are loose. */
class CpuLimiterIT {
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Process process = new ProcessBuilder("sh", "-c", "while :; do :; done").start();
  private final CpuLimiter limiter = new CpuLimiter(process.pid(), timer, 1);

  CpuLimiterIT() throws IOException {}

  @AfterEach
  void stopProcess() {
    timer.shutdownNow();
    process.destroyForcibly();
  }

  @Test
  void holdsBusyProcessToItsLimitUntilTheLimitIsRemoved() throws Exception {
    limiter.setLimit(0.05);
    assertThat(measureCores(2000)).isBetween(0.025, 0.075);
    limiter.setLimit(Double.POSITIVE_INFINITY);
    assertThat(measureCores(500)).isGreaterThan(0.1);
  }

  @Test
  void doesNotContinuePausedProcess() throws Exception {
    limiter.setLimit(0.05);
    Thread.sleep(200);
    limiter.setPaused(true);
    LinuxCalls.sendSignal(process.pid(), LinuxCalls.SIGSTOP);
    limiter.setLimit(Double.POSITIVE_INFINITY);
    Thread.sleep(100);
    assertThat(measureCores(300)).isZero();
  }

  private double measureCores(long durationMillis) throws IOException, InterruptedException {
    long cpuNanos = ProcFiles.readCpuNanos(process.pid());
    Thread.sleep(durationMillis);
    return (double) (ProcFiles.readCpuNanos(process.pid()) - cpuNanos)
        / (double) MILLISECONDS.toNanos(durationMillis);
  }
}
