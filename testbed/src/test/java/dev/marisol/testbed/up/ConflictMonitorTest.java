package dev.marisol.testbed.up;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.replication.DirectoryConflict;
import dev.marisol.services.tier.Metric;
import dev.marisol.testbed.fault.LatestSamples;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two replicas contradict each other, so the third decides which is foreign. */
class ConflictMonitorTest {
  private final Topology topology = new Topology(1, 0, 0, 1, 3);
  private final SimulatedWorld world = new SimulatedWorld(1, 1);
  private final EventLoop loop = world.getLoop();
  private final LatestSamples samples = new LatestSamples(loop);
  private final CompletableFuture<?> elections =
      new ConflictMonitor(topology, loop, samples, new KnownMarks(ChainMarks.NONE))
          .failIfBlocked(new CompletableFuture<>());

  @Test
  void givesLateReplicaTheTimeOfAnElection() {
    reportUndecided(0, 1);
    runForSeconds(58);
    assertThat(elections).isNotDone();

    reportUndecided(2);
    runForSeconds(9);
    assertThat(elections).isNotDone();

    runForSeconds(2);
    assertThat(elections).isCompletedExceptionally();
  }

  @Test
  void reportsConflictAfterAnotherHostHasEnded() {
    reportUndecided(0, 1, 2);
    samples.removeSample(topology.getStoreIndex(0, 2));
    runForSeconds(11);

    assertThat(elections).isDone();
    assertThatThrownBy(elections::join).hasMessageContainingAll("store-0-0", "store-0-1");
  }

  @Test
  void namesTheBookingsOfAMatchingDirectoryBesideMismatchedOnes() {
    reportConflict(0, DirectoryConflict.NONE, 200);
    reportConflict(1, DirectoryConflict.LOG_LOST, 190);
    reportConflict(2, DirectoryConflict.LOG_LOST, 195);
    runForSeconds(11);

    assertThatThrownBy(elections::join)
        .hasMessageContainingAll("store-0-2 has 195", "store-0-0 match, and have at least 200");
  }

  private void reportUndecided(int... replicas) {
    IntStream.of(replicas)
        .forEach(replica -> reportConflict(replica, DirectoryConflict.UNDECIDED, 0));
  }

  private void reportConflict(int replica, DirectoryConflict conflict, int bookingCount) {
    Map<Metric, Integer> valuesByMetric =
        Map.of(
            Metric.STORE_DIRECTORY_CONFLICT,
            conflict.getCode(),
            Metric.STORE_BOOKINGS,
            bookingCount);
    long[] values =
        Arrays.stream(Metric.values())
            .mapToLong(metric -> valuesByMetric.getOrDefault(metric, 0))
            .toArray();
    samples.addSample(
        new LatestSamples.Sample(topology.getStoreIndex(0, replica), 1, loop.nanoTime(), values));
  }

  private void runForSeconds(int seconds) {
    world.runUntil(() -> false, SECONDS.toNanos(seconds));
  }
}
