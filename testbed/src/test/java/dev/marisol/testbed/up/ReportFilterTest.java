package dev.marisol.testbed.up;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.ledger.HighWaterMark;
import dev.marisol.testbed.repair.RepairReport;
import dev.marisol.testbed.repair.ReplicaLocations;
import dev.marisol.testbed.up.ReportFilter.Accepted;
import dev.marisol.testbed.up.ReportFilter.Claims;
import dev.marisol.testbed.up.ReportFilter.Decision;
import dev.marisol.testbed.up.ReportFilter.Foreign;
import dev.marisol.testbed.up.ReportFilter.Outdated;
import dev.marisol.testbed.up.ReportFilter.Superseded;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ReportFilterTest {
  private static final Topology TOPOLOGY = new Topology(0, 0, 0, 1, 3);
  private static final ChainMarks MARKS = ChainMarks.fromList(List.of(new HighWaterMark(7, 3, 5)));
  private static final ChainMarks RESTORED_MARKS =
      MARKS.restoreAt(9, Set.of()).raiseMark(0, new HighWaterMark(7, 1, 2));
  private static final RepairReport MOVED =
      RepairReport.NONE.withLocations(ReplicaLocations.ORIGINAL.withGeneration(0, 259));

  private long nowNanos;

  @Test
  void reportOfAnotherChainOrFromBeforeARestoreIsNotAccepted() {
    ChainMarks foreign = ChainMarks.fromList(List.of(new HighWaterMark(8, 9, 5)));

    assertThat(
            new Host(MARKS, RepairReport.NONE)
                .receiveReport(new Claims(foreign, Set.of(0), MOVED, true)))
        .isEqualTo(new Foreign(0, false));
    assertThat(
            new Host(MARKS.restoreAt(9, Set.of()), RepairReport.NONE)
                .receiveReport(new Claims(MARKS, Set.of(0), MOVED, true)))
        .isEqualTo(new Outdated());
  }

  /**
   * The replacement of a host has no repairs, and its restore must not erase those of the others.
   */
  @Test
  void hostDropsItsRepairsOnlyIfTheShardHasRunSinceTheRestore() {
    Claims pending = new Claims(MARKS.restoreAt(9, Set.of()), Set.of(), RepairReport.NONE, true);
    Claims served = new Claims(RESTORED_MARKS, Set.of(), RepairReport.NONE, true);

    assertThat(new Host(MARKS, MOVED).receiveReport(pending)).isInstanceOf(Accepted.class);
    for (ChainMarks own : List.of(MARKS, MARKS.restoreAt(5, Set.of()))) {
      assertThat(new Host(own, MOVED).receiveReport(served))
          .isEqualTo(new Superseded(RepairReport.NONE));
    }
  }

  /** As after a drill, in which a copy of the chain was restored and served. */
  @Test
  void restoredCopyAndChainAreForeignToEachOther() {
    assertThat(
            new Host(ChainMarks.NONE, RepairReport.NONE)
                .receiveReport(new Claims(RESTORED_MARKS, Set.of(), RepairReport.NONE, false)))
        .isEqualTo(new Foreign(0, true));
    assertThat(
            new Host(MARKS, MOVED)
                .receiveReport(new Claims(RESTORED_MARKS, Set.of(), RepairReport.NONE, false)))
        .isEqualTo(new Foreign(0, true));
    assertThat(
            new Host(RESTORED_MARKS, RepairReport.NONE)
                .receiveReport(new Claims(MARKS, Set.of(0), MOVED, true)))
        .isEqualTo(new Foreign(0, false));
  }

  @Test
  void servingChainTakesNoResizeOrRetirementFromAHostThatStarts() {
    RepairReport retired =
        RepairReport.NONE.withLocations(new ReplicaLocations(Map.of(), Map.of(3, 1)));
    Host serving = new Host(MARKS, RepairReport.NONE);
    serving.filter.recordServing();
    Host resized = new Host(MARKS, RepairReport.NONE);
    resized.hasLaterResize = true;
    Host extended = new Host(MARKS, RepairReport.NONE);
    extended.hasSavedHost = true;

    serving.receiveReport(new Claims(MARKS, Set.of(), retired, false));

    assertThat(serving.repairs).isEqualTo(RepairReport.NONE);
    for (Host starting : List.of(resized, extended, new Host(MARKS, retired))) {
      assertThat(starting.receiveReport(serving.createClaims()))
          .isEqualTo(new Superseded(RepairReport.NONE));
    }
  }

  @Test
  void storedLocationCountsOnlyOnceTheShardHasHadNoLeaderForSeconds() {
    Host host = new Host(MARKS, RepairReport.NONE);
    host.filter.recordLeader(0, true);

    nowNanos += SECONDS.toNanos(2);
    host.receiveReport(new Claims(MARKS, Set.of(), MOVED, true));
    assertThat(host.repairs).isEqualTo(RepairReport.NONE);

    nowNanos += SECONDS.toNanos(2);
    host.receiveReport(new Claims(MARKS, Set.of(), MOVED, true));
    assertThat(host.repairs).isEqualTo(MOVED);
  }

  /** Host 0 has the leader, which commits moves. The others restart on the files of any copy. */
  @Property(seed = "1", tries = 200)
  void everyHostEndsWithTheLeadersLocationsWhateverItsFilesHeld(@ForAll long seed) {
    Random random = new Random(seed);
    List<Host> hosts = new ArrayList<>();
    IntStream.range(0, 4).forEach(index -> hosts.add(new Host(MARKS, RepairReport.NONE)));
    Host leaderHost = hosts.get(0);
    ReplicaLocations committed = ReplicaLocations.ORIGINAL;
    for (int step = 0; step < 60; step++) {
      hosts.forEach(host -> host.filter.recordLeader(0, host.equals(leaderHost)));
      switch (random.nextInt(6)) {
        case 0 -> {
          committed = addRandomMove(committed, random);
          leaderHost.repairs = RepairReport.NONE.withLocations(committed);
        }
        case 1 ->
            hosts.set(
                1 + random.nextInt(3),
                new Host(MARKS, RepairReport.NONE.withLocations(addRandomMove(committed, random))));
        default ->
            hosts.get(random.nextInt(4)).receiveReport(hosts.get(random.nextInt(4)).createClaims());
      }
      assertThat(leaderHost.repairs.locations()).isEqualTo(committed);
    }

    for (Host host : hosts) {
      host.receiveReport(leaderHost.createClaims());
      assertThat(host.repairs.locations()).isEqualTo(committed);
    }
  }

  private static ReplicaLocations addRandomMove(ReplicaLocations locations, Random random) {
    int node = random.nextInt(3);
    return locations.withGeneration(node, locations.getGeneration(node) + 256 + random.nextInt(4));
  }

  private final class Host {
    final ChainMarks marks;
    boolean hasLaterResize;
    boolean hasSavedHost;
    ReportFilter filter;
    RepairReport repairs;

    Host(ChainMarks marks, RepairReport repairs) {
      this.marks = marks;
      this.repairs = repairs;
      filter = new ReportFilter(TOPOLOGY, marks, () -> nowNanos);
    }

    Claims createClaims() {
      return new Claims(marks, filter.listConfirmedShards(), repairs, true);
    }

    Decision receiveReport(Claims report) {
      Decision decision =
          filter.filterReport(
              report,
              marks,
              repairs,
              new ReportFilter.LaterMembership(hasLaterResize, hasSavedHost));
      if (decision instanceof Accepted accepted) {
        repairs =
            repairs.withLocations(repairs.locations().mergeWith(accepted.repairs().locations()));
      } else if (decision instanceof Superseded superseded) {
        filter = new ReportFilter(TOPOLOGY, marks, () -> nowNanos);
        repairs = superseded.repairs();
      }
      return decision;
    }
  }
}
