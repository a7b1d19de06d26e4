package dev.marisol.services.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.tier.Metric;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Shards of three replicas of which one is stopped while another restarts. */
class StoppedReplicaTest {
  private final SimulatedShard shard = new SimulatedShard(1, 3);

  @ParameterizedTest
  @CsvSource({"0, keep", "0, old", "0, empty", "2, keep", "2, old", "2, empty"})
  void servesEveryBookingAfterEachOtherReplicaRestarts(int stopped, String disk) {
    assertThat(shard.waitForLeader()).isZero();
    var backups = shard.copyDisks();
    shard.bookSeats(0, 0, 60);
    shard.getNode(stopped).kill();
    int bookingCount = 60;
    for (int offset = 1; offset <= 2; offset++) {
      int restarted = (stopped + offset) % 3;
      shard.bookSeats(shard.waitForLeader(), bookingCount++, 1);
      shard.restart(
          restarted,
          files ->
              switch (disk) {
                case "old" -> backups.get(restarted);
                case "empty" -> Map.of();
                default -> files;
              });
      shard.runForMillis(2000);
      shard.waitForBookingCount(restarted, bookingCount);
    }
    shard.start(stopped);
    shard.waitForBookingCount(stopped, bookingCount);
  }

  /** Only the stopped replica still holds the bookings. */
  @Test
  void laggingReplicaIsNoSoleWitness() {
    assertThat(shard.waitForLeader()).isZero();
    Map<String, byte[]> backup = shard.getDisk(1).copyFiles();
    shard.blockLink(0, 2);
    for (int rider = 0; rider < 8000; rider += 1000) {
      shard.bookSeats(0, rider, 1000);
    }
    shard.setLinkBytesPerSecond(125_000);
    shard.getNode(0).kill();
    shard.runForMillis(1000);
    assertThat(shard.getMetric(2, Metric.STORE_BOOKINGS)).isLessThan(8000);
    shard.restart(1, files -> backup);
    shard.runForMillis(5000);
    assertThat(shard.findLeader()).isEqualTo(-1);
    assertThat(shard.getMetric(1, Metric.STORE_AWAITED_REPLICAS)).isOne();
    shard.healLinks();
    shard.start(0);
    shard.waitForBookingCount(1, 8000);
  }

  @Test
  void returnOfStoppedReplicaEndsExclusion() {
    assertThat(shard.waitForLeader()).isZero();
    shard.getNode(1).kill();
    shard.runForMillis(1000);
    shard.start(1);
    shard.runForMillis(1000);
    Map<String, byte[]> backup = shard.getDisk(0).copyFiles();
    shard.isolate(2);
    shard.bookSeats(0, 0, 10);
    shard.getNode(1).pause();
    shard.restart(0, files -> backup);
    shard.healLink(0, 2);
    shard.healLink(2, 0);
    shard.runForMillis(5000);
    assertThat(shard.findLeader()).isEqualTo(-1);
  }

  @Test
  void unreachableReplicaIsNotExcluded() {
    assertThat(shard.waitForLeader()).isZero();
    shard.isolate(2);
    IntStream.of(0, 1).forEach(replica -> shard.redirectLink(replica, 2, Redirects.UNREACHABLE));
    shard.runForMillis(3000);
    shard.getNode(0).kill();
    shard.healLinks();
    shard.redirectLink(1, 2, new Topology(1, 0, 0, 1, 3).getStoreIndex(0, 2));
    shard.bookSeats(shard.waitForLeader(), 0, 1);
  }

  @Test
  @ExpectedToFail(
      value = "A silent replica may only be cut off, so the others do not exclude it",
      withExceptions = AssertionError.class)
  void servesAfterRestartBesideSilentReplica() {
    assertThat(shard.waitForLeader()).isZero();
    shard.bookSeats(0, 0, 60);
    shard.isolate(2);
    shard.runForMillis(3000);
    shard.restart(1, files -> files);
    shard.runForMillis(10_000);
    assertThat(shard.findLeader()).isNotEqualTo(-1);
  }

  @Test
  @ExpectedToFail(
      value = "The disks equal an old copy and a lagging replica's, beside a stopped one's commit",
      withExceptions = AssertionError.class)
  void servesAfterBothOtherReplicasRestartAtOnce() {
    assertThat(shard.waitForLeader()).isZero();
    shard.bookSeats(0, 0, 60);
    shard.getNode(2).kill();
    shard.runForMillis(3000);
    IntStream.of(0, 1).forEach(replica -> shard.getNode(replica).kill());
    IntStream.of(0, 1).forEach(shard::start);
    shard.runForMillis(10_000);
    assertThat(shard.findLeader()).isNotEqualTo(-1);
  }

  @Test
  @ExpectedToFail(
      value = "The exclusion of a stopped replica takes both others about 0.1 s",
      withExceptions = AssertionError.class)
  void servesAfterRestartJustAfterKill() {
    assertThat(shard.waitForLeader()).isZero();
    shard.getNode(2).kill();
    shard.runForMillis(10);
    shard.restart(1, files -> files);
    shard.runForMillis(10_000);
    assertThat(shard.findLeader()).isNotEqualTo(-1);
  }

  /** The excluded replica led and still runs, and reaches the others. */
  @Test
  void exclusionBehindFirewallLosesNoBooking() {
    assertThat(shard.waitForLeader()).isZero();
    shard.bookSeats(0, 0, 60);
    shard.setConnectionsRefused(0, true);
    shard.runForMillis(2000);
    shard.bookSeats(shard.waitForLeader(), 60, 1);
    shard.restart(1, files -> Map.of());
    shard.waitForBookingCount(1, 61);
    assertThat(shard.call(0, SimulatedShard.createRequest(61)))
        .isNotInstanceOf(BookingResult.class);
    shard.setConnectionsRefused(0, false);
    shard.waitForBookingCount(0, 61);
  }

  @Test
  @ExpectedToFail(
      value = "A firewall's refusal equals a stopped process's, so its replica must pass its gate",
      withExceptions = AssertionError.class)
  void servesAfterFirewallOpensAsAnotherReplicaStops() {
    assertThat(shard.waitForLeader()).isZero();
    shard.setConnectionsRefused(2, true);
    shard.runForMillis(3000);
    shard.getNode(0).kill();
    shard.setConnectionsRefused(2, false);
    shard.runForMillis(10_000);
    assertThat(shard.findLeader()).isNotEqualTo(-1);
  }

  /** An excluded replica would need both others for its gate. */
  @Test
  void partitionedReplicaIsNotExcluded() {
    assertThat(shard.waitForLeader()).isZero();
    shard.isolate(2);
    shard.runForMillis(30_000);
    shard.getNode(0).kill();
    shard.healLinks();
    shard.bookSeats(shard.waitForLeader(), 0, 1);
  }
}
