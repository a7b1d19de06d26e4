package dev.marisol.node.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.node.assembly.NodeAssembly;
import dev.marisol.node.assembly.RunningNode;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.simulated.SimulatedNode;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.StatusMessage.ReadCapacity;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.ControlSet;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** A switch of controls replaces a gateway's service, and ends the timers of the previous one. */
class ControlSwitchRepliesTest {
  private static final int STORE = 3;
  private static final int REQUEST_COUNT = 1000;
  private static final List<String> CONTROL_SETS = List.of("on", "on-with-waiting-room", "off");

  @Property(seed = "1", tries = 40)
  void everyRequestGetsOneReplyAcrossSwitchesAndPauses(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SimulatedWorld world = new SimulatedWorld(seed, STORE + 1);
    Environment gateway = world.getNode(0).start();
    List<RunningNode> nodes = startChain(world, gateway);
    int[] replyCounts = new int[REQUEST_COUNT];

    for (int index = 0; index < REQUEST_COUNT; index++) {
      int requestIndex = index;
      Deadline deadline =
          Deadline.of(gateway.loop(), gateway.loop().nanoTime(), SECONDS.toNanos(1));
      nodes
          .get(0)
          .handle(
              drawRequest(random, index),
              new RequestContext(deadline, Priority.NORMAL, /* isRetry= */ false),
              reply -> replyCounts[requestIndex]++);
      if (index % 200 == 100) {
        SimulatedNode paused = world.getNode(random.nextInt(1, STORE + 1));
        nodes.forEach(RunningNode::flushCache);
        paused.pause();
        world.getLoop().schedule(MILLISECONDS.toNanos(random.nextInt(100, 1500)), paused::resume);
      }
      if (random.nextInt(50) == 0) {
        String controls = CONTROL_SETS.get(random.nextInt(CONTROL_SETS.size()));
        nodes.get(0).setControls(SmallChain.createSettings(ControlSet.parse(controls)));
      }
      world.runFor(MILLISECONDS.toNanos(10));
    }
    world.runFor(SECONDS.toNanos(30));

    assertThat(replyCounts).containsOnly(1);
  }

  private static List<RunningNode> startChain(SimulatedWorld world, Environment gateway) {
    ChainSettings settings = SmallChain.createSettings(ControlSet.ON);
    List<RunningNode> nodes = new ArrayList<>();
    nodes.add(NodeAssembly.startNode(settings, 0, gateway));
    for (int nodeIndex = 1; nodeIndex <= STORE; nodeIndex++) {
      SimulatedNode node = world.getNode(nodeIndex);
      nodes.add(
          NodeAssembly.startNode(
              settings,
              nodeIndex,
              nodeIndex == STORE ? node.startWithReplication() : node.start()));
    }
    world.runFor(SECONDS.toNanos(3));
    return nodes;
  }

  private static Message drawRequest(SplittableRandom random, int index) {
    int key = random.nextInt(100);
    return switch (random.nextInt(20)) {
      case 0 -> new ReadCapacity();
      case 1 -> new BookSeat(key, "order-" + index, index, BookSeat.ANY_SEAT);
      default -> new ReadAvailability(key);
    };
  }
}
