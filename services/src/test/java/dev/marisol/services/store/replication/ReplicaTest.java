package dev.marisol.services.store.replication;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.runtime.Environment;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.settings.Inventory;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.disk.ReplicaIdentity;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ReplicaTest {
  private static final Topology TOPOLOGY = new Topology(0, 0, 0, 1, 1);
  private static final Inventory INVENTORY = new Inventory(1, 1, 4);

  @Test
  void endsProcessInsteadOfSkippingEntryThatLedgerCannotApply() throws IOException {
    SimulatedWorld world = new SimulatedWorld(1, 1);
    Environment.Replication environment = world.getNode(0).startWithReplication().replication();
    List<ReplicaStatus> statuses = new ArrayList<>();
    Replica replica =
        new Replica(
            ReplicaIdentity.of(TOPOLOGY, INVENTORY, 0),
            TOPOLOGY,
            environment,
            new SplittableRandom(1),
            50,
            () -> new ReplicaTiming(0),
            statuses::add);
    environment.loop().execute(replica::start);
    world.runFor(SECONDS.toNanos(1));
    Leader leader = statuses.get(statuses.size() - 1).leader();

    List<Message> results = new ArrayList<>();
    environment
        .loop()
        .execute(
            () -> {
              TestBooking.bookSeat(
                  leader, new BookSeat(0, "invalid", 1, INVENTORY.seats()), results::add);
              TestBooking.bookSeat(leader, new BookSeat(0, "valid", 2, 0), results::add);
            });

    assertThatThrownBy(() -> world.runFor(SECONDS.toNanos(1)))
        .hasStackTraceContaining("cannot apply log index 2");
    assertThat(results).containsExactly(Refusal.OUTCOME_UNKNOWN, Refusal.OUTCOME_UNKNOWN);
    assertThat(leader.getLedger().countBookings()).isZero();
  }
}
