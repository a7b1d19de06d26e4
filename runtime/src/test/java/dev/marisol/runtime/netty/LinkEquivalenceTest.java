package dev.marisol.runtime.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.Connection;
import dev.marisol.runtime.ConnectionHandler;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Frame;
import dev.marisol.runtime.Transport;
import dev.marisol.runtime.fault.LinkConditions;
import dev.marisol.runtime.fault.NetworkFaults;
import dev.marisol.runtime.fault.PacketConditions;
import dev.marisol.runtime.simulated.SimulatedWorld;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs each script of faults on sockets and on simulated links. Node 0 connects to node 1. */
@Timeout(60)
class LinkEquivalenceTest {
  private static final long STEP_NANOS = MILLISECONDS.toNanos(30);
  private static final LinkConditions LONG_DELAY = LinkConditions.ofDelay(SECONDS.toNanos(3600));
  private static final LinkConditions TOTAL_LOSS =
      LinkConditions.ofPackets(PacketConditions.ofLoss(1));

  /** Each step is the conditions of node 0, or the text that it sends. It closes after the last. */
  private record Script(LinkConditions client, LinkConditions server, List<Object> steps) {
    Script(Object... steps) {
      this(LinkConditions.HEALTHY, LinkConditions.HEALTHY, List.of(steps));
    }
  }

  private static final class Receiver implements ConnectionHandler {
    final List<String> texts = new ArrayList<>();
    final CompletableFuture<List<String>> result = new CompletableFuture<>();

    @Override
    public void onFrame(Frame frame) {
      texts.add(((TextMessage) frame.message()).text());
    }

    @Override
    public void onClose() {
      result.complete(texts);
    }
  }

  @Test
  void endOfDelayReleasesHeldFrames() {
    assertReceived(new Script(LONG_DELAY, "a", "b", LinkConditions.HEALTHY, "c"), "a", "b", "c");
  }

  @Test
  void closeLosesHeldFrames() {
    assertReceived(new Script("a", LONG_DELAY, "b"), "a");
  }

  @Test
  void partitionDropsFramesThatADelayReleases() {
    assertReceived(
        new Script(
            LONG_DELAY,
            "a",
            LinkConditions.ofPartition(Set.of(1)),
            "b",
            LinkConditions.HEALTHY,
            "c"),
        "c");
  }

  @Test
  void delayOfOneLinkDoesNotAffectTheOthers() {
    long delayNanos = LONG_DELAY.delayNanos();
    assertReceived(
        new Script(
            LinkConditions.ofDelay(delayNanos, Set.of(2)),
            "a",
            LinkConditions.ofDelay(delayNanos, Set.of(1)),
            "b"),
        "a");
  }

  @Test
  void partitionInEitherDirectionFailsAConnect() {
    assertReceived(
        new Script(LinkConditions.ofPartition(Set.of(1)), LinkConditions.HEALTHY, List.of("a")),
        "failed");
    assertReceived(
        new Script(LinkConditions.HEALTHY, LinkConditions.ofPartition(Set.of(0)), List.of("a")),
        "failed");
  }

  @Test
  void delayDoesNotHoldAHandshake() {
    assertReceived(new Script(LinkConditions.HEALTHY, LONG_DELAY, List.of("a")), "a");
  }

  @Test
  void lostPacketsAreSentAgainInOrder() {
    assertReceived(new Script(TOTAL_LOSS, "a", "b", LinkConditions.HEALTHY, "c"), "a", "b", "c");
  }

  @Test
  void connectionThatLosesEveryPacketIsReset() {
    List<Object> steps = new ArrayList<>(List.of("a", TOTAL_LOSS));
    steps.addAll(Collections.nCopies(100, "b"));
    assertReceived(new Script(LinkConditions.HEALTHY, LinkConditions.HEALTHY, steps), "a");
  }

  private static void assertReceived(Script script, String... expected) {
    assertThat(runOnSockets(script)).as("sockets").containsExactly(expected);
    assertThat(runSimulated(script)).as("simulation").containsExactly(expected);
  }

  private static List<String> runSimulated(Script script) {
    SimulatedWorld world = new SimulatedWorld(1, 3);
    Receiver receiver = new Receiver();
    world.getNode(1).setLinkConditions(script.server());
    world.getNode(1).start().transport().listen(connection -> receiver);
    Environment client = world.getNode(0).start();
    startClient(
        script, client.loop(), client.transport(), world.getNode(0)::setLinkConditions, receiver);
    world.runFor(SECONDS.toNanos(10));
    return receiver.result.getNow(List.of("still open"));
  }

  private static List<String> runOnSockets(Script script) {
    try (NettyEventLoop loop = NettyEventLoop.start("test", PollSchedule.IMMEDIATE)) {
      Receiver receiver = new Receiver();
      NetworkFaults serverFaults = new NetworkFaults(loop);
      serverFaults.setConditions(script.server());
      NettyTransport server =
          createTransport(
              loop, 1, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), serverFaults);
      loop.runAndWait(() -> server.listen(connection -> receiver));
      NetworkFaults clientFaults = new NetworkFaults(loop);
      NettyTransport client = createTransport(loop, 0, server.waitUntilListening(), clientFaults);
      loop.runAndWait(
          () -> startClient(script, loop, client, clientFaults::setConditions, receiver));
      return receiver.result.orTimeout(30, SECONDS).join();
    }
  }

  private static NettyTransport createTransport(
      NettyEventLoop loop, int nodeIndex, SocketAddress address, NetworkFaults faults) {
    return new NettyTransport(
        loop,
        TextMessage.CODEC,
        faults,
        new NettyTransport.Settings(nodeIndex, 3, address, node -> address, "token"));
  }

  private static void startClient(
      Script script,
      EventLoop loop,
      Transport transport,
      Consumer<LinkConditions> links,
      Receiver receiver) {
    links.accept(script.client());
    transport.connect(
        1,
        connection -> {
          scheduleStep(script.steps().iterator(), loop, connection, links);
          return new Receiver();
        },
        () -> receiver.result.complete(List.of("failed")));
  }

  private static void scheduleStep(
      Iterator<Object> steps,
      EventLoop loop,
      Connection connection,
      Consumer<LinkConditions> links) {
    loop.schedule(
        STEP_NANOS,
        () -> {
          if (!steps.hasNext()) {
            connection.close();
            return;
          }
          Object step = steps.next();
          if (step instanceof LinkConditions conditions) {
            links.accept(conditions);
          } else {
            connection.send(TextMessage.createFrame((String) step));
          }
          scheduleStep(steps, loop, connection, links);
        });
  }
}
