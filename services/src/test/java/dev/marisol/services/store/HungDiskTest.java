package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.services.protocol.Refusal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A shard of one replica whose sync does not return for minutes. All times are virtual. */
class HungDiskTest {
  private final SimulatedShard shard = new SimulatedShard(1, 1);
  private final List<Object> outcomes = new ArrayList<>();

  @Test
  void savesBookingsAsSoonAsTheDiskReturns() {
    shard.waitForLeader();
    shard.getDisk(0).setAddedLatency(MINUTES.toNanos(5));
    shard.send(0, SimulatedShard.createRequest(0), HOURS.toNanos(1), outcomes::add);
    shard.runForMillis(1000);
    shard.getDisk(0).setAddedLatency(0);
    shard.waitUntil("the end of the sync", MINUTES.toMillis(6), () -> !outcomes.isEmpty());

    shard.bookSeats(0, 1, 1);
  }

  @Test
  void refusesRepeatOfAnOpenBookingAtOnce() {
    shard.enableFailover(1000);
    shard.enableCoalescing();
    shard.enableWorkers();
    shard.waitForLeader();
    shard.runForMillis(3000);
    shard.getDisk(0).setAddedLatency(MINUTES.toNanos(5));
    sendBooking();
    shard.runForMillis(5000);
    assertThat(outcomes).containsExactly(CallFailure.TIMEOUT);
    outcomes.clear();

    sendBooking();
    shard.runForMillis(20);

    assertThat(outcomes).containsExactly(Refusal.OUTCOME_UNKNOWN);
  }

  private void sendBooking() {
    shard.send(
        0,
        SimulatedShard.createRequest(0),
        shard.createContext(1000),
        MILLISECONDS.toNanos(1000),
        outcomes::add);
  }
}
