package dev.marisol.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.settings.Cells;
import dev.marisol.services.settings.Topology;
import dev.marisol.testing.Seeds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RiderScheduleTest {
  private static final long SECOND = 1_000_000_000;

  static LongStream streamSeeds() {
    return Seeds.streamSeeds(5);
  }

  private static RiderState drawRider(SplittableRandom random, long dueNanos) {
    RiderState rider = new RiderState();
    rider.journeyId = random.nextLong(Long.MAX_VALUE);
    rider.dueNanos = dueNanos;
    rider.waitStartNanos = random.nextBoolean() ? RiderState.NOT_WAITING : random.nextLong();
    rider.key = random.nextInt(20_000_000);
    rider.gateway = random.nextInt(2000);
    rider.requestIndex = random.nextInt(200);
    rider.sentCount = random.nextInt(PopulationDraws.MAX_SENT_COUNT);
    rider.refreshCount = random.nextInt(21);
    rider.isSingleBooking = random.nextBoolean();
    rider.hasStartRecord = random.nextBoolean();
    rider.session =
        random.nextBoolean()
            ? null
            : new RequestFactory(random.nextInt(), 1, new Cells(new Topology(1, 1, 1, 1, 1)), "");
    rider.ticket = random.nextBoolean() ? null : "ticket" + random.nextInt();
    return rider;
  }

  private static List<Object> listFields(RiderState rider) {
    return Arrays.asList(
        rider.journeyId,
        rider.dueNanos,
        rider.waitStartNanos,
        rider.key,
        rider.gateway,
        rider.requestIndex,
        rider.sentCount,
        rider.refreshCount,
        rider.isSingleBooking,
        rider.hasStartRecord,
        rider.session,
        rider.ticket);
  }

  /** The delays range from a nanosecond to several turns of the wheel. */
  @ParameterizedTest
  @MethodSource("streamSeeds")
  void returnsEveryRiderUnchangedAtItsTime(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long nowNanos = -3 * SECOND;
    RiderSchedule schedule = new RiderSchedule(nowNanos);
    PriorityQueue<Long> expectedTimes = new PriorityQueue<>();
    Map<Long, List<Object>> fieldsById = new HashMap<>();
    for (int round = 0; round < 20_000; round++) {
      RiderState added = drawRider(random, nowNanos + random.nextLong(1L << random.nextInt(40)));
      expectedTimes.add(added.dueNanos);
      fieldsById.put(added.journeyId, listFields(added));
      schedule.addRider(added);
      assertThat(schedule.getEarliestDueNanos()).isLessThanOrEqualTo(expectedTimes.element());

      nowNanos += random.nextLong(1L << random.nextInt(30));
      for (RiderState due; (due = schedule.pollDueRider(nowNanos)) != null; ) {
        assertThat(due.dueNanos).isEqualTo(expectedTimes.remove()).isLessThanOrEqualTo(nowNanos);
        assertThat(listFields(due)).isEqualTo(fieldsById.remove(due.journeyId));
      }
      assertThat(schedule.getEarliestDueNanos()).isGreaterThan(nowNanos);
    }

    List<List<Object>> remaining = new ArrayList<>();
    schedule.removeAllRiders(rider -> remaining.add(listFields(rider)));
    assertThat(remaining).isNotEmpty().containsExactlyInAnyOrderElementsOf(fieldsById.values());
    assertThat(schedule.getEarliestDueNanos()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void reusesTheRowsOfRidersWhoHaveLeft() {
    SplittableRandom random = new SplittableRandom(1);
    RiderSchedule schedule = new RiderSchedule(0);
    for (int second = 0; second < 20; second++) {
      for (int index = 0; index < 5000; index++) {
        schedule.addRider(drawRider(random, (second + 1) * SECOND));
      }
      int dueCount = 0;
      while (schedule.pollDueRider((second + 1) * SECOND) != null) {
        dueCount++;
      }
      assertThat(dueCount).isEqualTo(5000);
    }

    assertThat(schedule.countAllocatedRows()).isEqualTo(5000);
  }
}
