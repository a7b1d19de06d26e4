package dev.marisol.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.RequestContext;
import dev.marisol.node.assembly.NodeAssembly;
import dev.marisol.node.assembly.RunningNode;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.StoreMessage.PollChanges;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.tier.Metric;
import org.junit.jupiter.api.Test;

class StoreArrivalsTest {
  private static final int STORE = 3;

  @Test
  void countsEveryQueryAndNoPollEvenAtAReplicaThatDoesNotLead() {
    SimulatedWorld world = new SimulatedWorld(1, STORE + 1);
    RunningNode node =
        NodeAssembly.startNode(
            SmallChain.createSettings(ControlSet.ON),
            STORE,
            world.getNode(STORE).startWithReplication());

    node.handle(new ReadAvailability(0), RequestContext.DEFAULT, reply -> {});
    node.handle(new BookSeat(0, "a", 1, 1), RequestContext.DEFAULT.asRetry(), reply -> {});
    node.handle(new PollChanges(0), RequestContext.DEFAULT, reply -> {});

    assertThat(node.getMetrics().getValue(Metric.STORE_ARRIVALS)).isEqualTo(2);
    assertThat(node.getMetrics().getValue(Metric.STORE_FIRST_ARRIVALS)).isOne();
  }
}
