package dev.marisol.runtime.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.runtime.Connection;
import dev.marisol.runtime.ConnectionHandler;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.Frame;
import dev.marisol.runtime.Message;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulatedWorldTest {
  private static final long MILLISECOND = 1_000_000;
  private static final Message PAYLOAD = new Message() {};

  /** One end of a connection between nodes 0 and 1, with what it has received. */
  private static final class Endpoint implements ConnectionHandler {
    final List<Long> callIds = new ArrayList<>();
    final List<Long> arrivalNanos = new ArrayList<>();
    final List<Long> lagNanos = new ArrayList<>();
    final Environment environment;
    Connection connection;
    int closeCount;

    Endpoint(Environment environment) {
      this.environment = environment;
    }

    ConnectionHandler open(Connection opened) {
      connection = opened;
      return this;
    }

    void send(long callId) {
      connection.send(new Frame.Reply(callId, 0, PAYLOAD));
    }

    @Override
    public void onFrame(Frame frame) {
      callIds.add(((Frame.Reply) frame).callId());
      arrivalNanos.add(environment.loop().nanoTime());
      lagNanos.add(environment.loop().getLagNanos());
    }

    @Override
    public void onClose() {
      closeCount++;
    }
  }

  private record Link(SimulatedWorld world, Endpoint client, Endpoint server) {
    static Link open(long seed) {
      SimulatedWorld world = new SimulatedWorld(seed, 2);
      Endpoint client = new Endpoint(world.getNode(0).start());
      Endpoint server = new Endpoint(world.getNode(1).start());
      server.environment.transport().listen(server::open);
      client.environment.transport().connect(1, client::open, () -> {});
      world.runFor(MILLISECOND);
      return new Link(world, client, server);
    }

    List<Long> sendBurst() {
      LongStream.range(0, 100).forEach(client::send);
      world.runFor(MILLISECOND);
      return server.arrivalNanos;
    }
  }

  private final Link link = Link.open(1);
  private final SimulatedWorld world = link.world();

  @Test
  void runsTimersByTimeThenSubmissionAndSkipsCancelledOnes() {
    record Firing(long timeNanos, int index) {}
    SplittableRandom random = new SplittableRandom(1);
    List<Firing> expected = new ArrayList<>();
    List<Firing> actual = new ArrayList<>();
    for (int count = 0; count < 20_000; count++) {
      int index = count;
      long delayNanos = (1_000L * random.nextInt(20)) << random.nextInt(18);
      var timer =
          world
              .getLoop()
              .schedule(delayNanos, () -> actual.add(new Firing(world.nanoTime(), index)));
      if (delayNanos > 0 && random.nextBoolean()) {
        timer.cancel();
      } else {
        expected.add(new Firing(world.nanoTime() + delayNanos, index));
      }
      world.runFor(random.nextInt(3) * 64_000L);
    }
    world.runFor(10_000 * MILLISECOND);
    expected.sort(Comparator.comparingLong(Firing::timeNanos));
    assertThat(actual).isEqualTo(expected);
  }

  @Test
  void deliversFramesInOrderAtTimesThatTheSeedFixes() {
    assertThat(link.sendBurst())
        .isEqualTo(Link.open(1).sendBurst())
        .isNotEqualTo(Link.open(2).sendBurst());
    assertThat(link.server().callIds).hasSize(100).isSorted();
  }

  @Test
  void killDeliversSentFramesThenClosesAndRefusesConnections() {
    List<String> calls = new ArrayList<>();
    link.server().environment.loop().schedule(1, () -> calls.add("timer"));
    link.server().send(7);
    world.getNode(1).kill();
    link.client()
        .environment
        .transport()
        .connect(1, link.client()::open, () -> calls.add("refused"));
    world.runFor(MILLISECOND);
    assertThat(link.client().callIds).containsExactly(7L);
    assertThat(link.client().closeCount).isEqualTo(1);
    assertThat(calls).containsExactly("refused");
  }

  @Test
  void simultaneousCloseNotifiesEachEndOnce() {
    link.client().connection.close();
    link.server().connection.close();
    world.runFor(MILLISECOND);
    assertThat(List.of(link.client().closeCount, link.server().closeCount)).containsOnly(1);
  }

  @Test
  void pauseHoldsInputAndReportsLagOnce() {
    world.getNode(1).pause();
    link.client().send(1);
    world.runFor(500 * MILLISECOND);
    assertThat(link.server().callIds).isEmpty();
    world.getNode(1).resume();
    link.client().send(2);
    world.runFor(MILLISECOND);
    assertThat(link.server().callIds).containsExactly(1L, 2L);
    assertThat(link.server().lagNanos).containsExactly(500 * MILLISECOND, 0L);
  }

  @Test
  void partitionDropsOneDirectionWithoutClosing() {
    world.getNode(0).setBlockedDestinations(List.of(1));
    link.client().send(1);
    link.server().send(2);
    world.getNode(0).setBlockedDestinations(List.of());
    link.client().send(3);
    world.runFor(MILLISECOND);
    assertThat(link.server().callIds).containsExactly(3L);
    assertThat(link.client().callIds).containsExactly(2L);
    assertThat(link.client().closeCount).isZero();
  }

  @Test
  void removingDelayReleasesFramesInOrder() {
    world.getNode(0).setDelay(100 * MILLISECOND);
    link.client().send(1);
    world.runFor(50 * MILLISECOND);
    assertThat(link.server().callIds).isEmpty();

    world.getNode(0).setDelay(0);
    link.client().send(2);
    world.runFor(MILLISECOND);
    assertThat(link.server().callIds).containsExactly(1L, 2L);
  }

  @Test
  void uncaughtExceptionNamesNodeAndSeed() {
    link.server().environment.loop().execute(() -> Integer.parseInt("x"));
    assertThatThrownBy(() -> world.runFor(1))
        .hasMessageContainingAll("node 1", "seed 1")
        .hasCauseInstanceOf(NumberFormatException.class);
  }
}
