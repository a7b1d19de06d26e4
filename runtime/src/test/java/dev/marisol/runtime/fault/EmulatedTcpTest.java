package dev.marisol.runtime.fault;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.simulated.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

class EmulatedTcpTest {
  private final SimulatedWorld world = new SimulatedWorld(1, 0);
  private final List<Long> deliveryMillis = new ArrayList<>();
  private int packetCount;

  @Test
  void laterWriteWaitsForALostOneAndRevealsItsLoss() {
    EmulatedTcp tcp = createTcp(Set.of(1));
    writeAndWait(tcp, 5);
    writeAndWait(tcp, 1000);
    assertThat(deliveryMillis).containsExactly(5L, 5L);
    assertThat(tcp.getStatistics().retransmissionCount()).isOne();
  }

  @Test
  void lostRetransmissionStallsLaterWritesUntilTheTimeout() {
    EmulatedTcp tcp = createTcp(Set.of(1, 3));
    writeAndWait(tcp, 5);
    writeAndWait(tcp, 5);
    writeAndWait(tcp, 5);
    writeAndWait(tcp, 1000);
    assertThat(deliveryMillis).containsExactly(205L, 205L, 205L, 205L);
    assertThat(packetCount).as("the last two writes share a packet").isEqualTo(5);
  }

  @Test
  void timeoutDoublesAfterTheProbe() {
    EmulatedTcp tcp = createTcp(Set.of(1, 2, 3, 4));
    writeAndWait(tcp, 1599);
    assertThat(tcp.isUnreachable()).isFalse();
    world.runFor(SECONDS.toNanos(1));
    assertThat(deliveryMillis).containsExactly(200L + 200 + 400 + 800);
  }

  @Test
  void inputCostsAPacketUnlessAWriteAcknowledgesIt() {
    EmulatedTcp tcp = createTcp(Set.of());
    tcp.recordRead();
    writeAndWait(tcp, 100);
    assertThat(packetCount).isOne();
    tcp.recordRead();
    tcp.recordRead();
    assertThat(packetCount).isEqualTo(2);
    tcp.recordRead();
    world.runFor(MILLISECONDS.toNanos(40));
    assertThat(packetCount).isEqualTo(3);
  }

  @Test
  void queueSendsAtItsRateAndDropsWhatWouldWaitTooLong() {
    PacketQueue queue = new PacketQueue(1);
    PacketConditions limit = PacketConditions.ofLimit(1000, MILLISECONDS.toNanos(10));
    for (int index = 0; index <= 10; index++) {
      assertThat(queue.offerPacket(0, limit)).isEqualTo(MILLISECONDS.toNanos(index));
    }
    assertThat(queue.offerPacket(0, limit)).isEqualTo(PacketQueue.DROPPED);
  }

  @RepeatedTest(50)
  void deliversEveryWriteOnceAndInOrderAfterRandomFaults(RepetitionInfo repetition) {
    SplittableRandom random = new SplittableRandom(repetition.getCurrentRepetition());
    NetworkFaults faults = new NetworkFaults(world.getLoop(), new PacketQueue(random.nextLong()));
    List<Integer> delivered = new ArrayList<>();
    EmulatedTcp tcp = null;
    for (int index = 0; index < 500; index++) {
      if (index % 100 == 0) {
        faults.setConditions(
            LinkConditions.ofPackets(
                new PacketConditions(
                    random.nextDouble(0.4),
                    random.nextInt(20, 2000),
                    random.nextLong(SECONDS.toNanos(1)))));
      }
      int writeIndex = index;
      tcp = requireNonNull(faults.selectTcp(tcp));
      tcp.write(random.nextInt(1 << random.nextInt(19)), () -> delivered.add(writeIndex));
      world.runFor(random.nextLong(MILLISECONDS.toNanos(10)));
    }
    faults.setConditions(LinkConditions.HEALTHY);
    world.runFor(SECONDS.toNanos(300));
    assertThat(delivered).isEqualTo(IntStream.range(0, 500).boxed().toList());
    assertThat(requireNonNull(tcp).getUndeliveredBytes()).isZero();
    assertThat(faults.selectTcp(tcp)).isNull();
  }

  /** Packets are numbered from 1. */
  private EmulatedTcp createTcp(Set<Integer> droppedNumbers) {
    return new EmulatedTcp(
        world.getLoop(), () -> droppedNumbers.contains(++packetCount) ? PacketQueue.DROPPED : 0);
  }

  private void writeAndWait(EmulatedTcp tcp, long waitMillis) {
    tcp.write(100, () -> deliveryMillis.add(NANOSECONDS.toMillis(world.nanoTime())));
    world.runFor(MILLISECONDS.toNanos(waitMillis));
  }
}
