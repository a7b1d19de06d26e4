package dev.marisol.services.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.BookingResult.Status;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A shard tells another attempt of the request that created a booking from a rider's repeat. */
class BookingCreatorTest {
  private static final BookSeat REQUEST = new BookSeat(4, "a", 42, 9).withRequestId(1);
  private static final BookingResult CREATED = new BookingResult(Status.CREATED, 9, 42);

  @Test
  void nextLeaderKnowsTheCreator() {
    SimulatedShard shard = new SimulatedShard(1, 3);
    int firstLeader = shard.waitForLeader();
    assertThat(shard.call(firstLeader, REQUEST)).isEqualTo(CREATED);
    shard.getNode(firstLeader).kill();
    int leader = shard.waitForLeader();

    assertThat(shard.call(leader, REQUEST)).isEqualTo(CREATED);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(shard.call(leader, REQUEST.withRequestId(2)))
          .isEqualTo(new BookingResult(Status.EXISTING, 9, 42));
    }
  }

  @Test
  void restartedLeaderKnowsTheCreator() {
    SimulatedShard shard = new SimulatedShard(1, 1);
    shard.call(shard.waitForLeader(), REQUEST);
    shard.restart(0, files -> files);

    assertThat(shard.call(shard.waitForLeader(), REQUEST)).isEqualTo(CREATED);
    assertThat(shard.call(0, REQUEST.withRequestId(2)))
        .isEqualTo(new BookingResult(Status.EXISTING, 9, 42));
  }

  @Test
  void replicasThatReceivedSnapshotsKnowTheCreator() {
    SimulatedShard shard = new SimulatedShard(1, 3);
    shard.call(shard.waitForLeader(), REQUEST);
    shard.bookSeats(shard.findLeader(), 100, 500);
    for (int replica : new int[] {0, 1, 2}) {
      shard.restart(replica, files -> Map.of());
      shard.waitForBookingCount(replica, 501);
      shard.runForMillis(1000);
    }

    assertThat(shard.call(shard.waitForLeader(), REQUEST)).isEqualTo(CREATED);
  }
}
