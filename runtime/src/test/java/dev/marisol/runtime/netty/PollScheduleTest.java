package dev.marisol.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;

class PollScheduleTest {
  private final PollSchedule schedule = new PollSchedule(1000, List.of(100L, 400L));

  @Property(seed = "1", tries = 200)
  void alternatesBetweenItsPhases(@ForAll @LongRange(min = -5000, max = 5000) long timeNanos) {
    long first = schedule.getNextPollNanos(timeNanos);
    long second = schedule.getNextPollNanos(first);
    long third = schedule.getNextPollNanos(second);
    assertThat(first - timeNanos).isBetween(1L, 700L);
    assertThat(List.of(second - first, third - second)).containsExactlyInAnyOrder(300L, 700L);
  }

  @Example
  void appliesOnlyWhileTrafficIsDense() {
    TrafficMeter meter = new TrafficMeter(schedule);
    meter.recordEvents(1000);
    assertThat(meter.isDense(100_000, 0)).isTrue();
    meter.recordEvents(100);
    assertThat(meter.isDense(200_000, 0)).isFalse();
  }
}
