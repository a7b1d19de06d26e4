package dev.marisol.runtime.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.marisol.runtime.TcpStatistics;
import org.junit.jupiter.api.Test;

class WritePacerTest {
  private final WritePacer pacer = new WritePacer(0);
  private long nowNanos;

  @Test
  void healthyConnectionKeepsOnlyTheLeastInterval() {
    assertThat(writeAfter(20, TcpStatistics.NONE)).isZero();
    assertThat(pacer.getDelayNanos(nowNanos + 1000, 3000)).isEqualTo(2000);
    assertThat(pacer.getDelayNanos(nowNanos + 3000, 3000)).isZero();
  }

  @Test
  void retransmissionsDoubleTheIntervalUpToItsLimitAndItThenDecays() {
    assertThat(writeAfter(20, new TcpStatistics(1, 0, 0))).isZero();
    assertThat(writeAfter(20, new TcpStatistics(2, 0, 0))).isEqualTo(4);
    assertThat(writeAfter(20, new TcpStatistics(3, 0, 0))).isCloseTo(8, within(0.3));
    for (int count = 4; count <= 10; count++) {
      writeAfter(20, new TcpStatistics(count, 0, 0));
    }
    TcpStatistics last = new TcpStatistics(10, 0, 0);
    assertThat(writeAfter(20, last)).isEqualTo(32);
    assertThat(writeAfter(500, last)).isEqualTo(16);
    assertThat(writeAfter(2500, last)).isZero();
  }

  @Test
  void longRoundTripCountsOnlyIfDelayedAcknowledgementsCannotExplainIt() {
    long roundTripNanos = MILLISECONDS.toNanos(40);
    for (int index = 0; index < 3; index++) {
      assertThat(writeAfter(20, new TcpStatistics(0, roundTripNanos, 2))).isZero();
    }
    assertThat(writeAfter(20, new TcpStatistics(0, roundTripNanos, 3))).isEqualTo(20);
  }

  @Test
  void stallOfAHostIsNeitherLossNorQueue() {
    assertThat(writeAfter(20, new TcpStatistics(1, MILLISECONDS.toNanos(40), 10))).isZero();
    assertThat(writeAfter(20, new TcpStatistics(0, MILLISECONDS.toNanos(12), 3))).isZero();
    assertThat(writeAfter(20, new TcpStatistics(0, MILLISECONDS.toNanos(1), 3))).isZero();
  }

  @Test
  void announcesItsOwnRiseButNotAnAdoptedOne() {
    writeAfter(20, new TcpStatistics(1, 0, 0));
    long timeNanos = MILLISECONDS.toNanos(40);
    assertThat(pacer.recordWrite(timeNanos, () -> new TcpStatistics(1, 0, 0)))
        .isEqualTo(MILLISECONDS.toNanos(4));
    pacer.adoptInterval(timeNanos, MILLISECONDS.toNanos(50));
    assertThat(pacer.recordWrite(2 * timeNanos, () -> new TcpStatistics(1, 0, 0)))
        .isEqualTo(WritePacer.NO_RISE);
  }

  @Test
  void limitsTheIntervalThatARemoteEndCanImpose() {
    pacer.adoptInterval(0, Long.MIN_VALUE);
    assertThat(writeAfter(0, TcpStatistics.NONE)).isZero();
    pacer.adoptInterval(0, Long.MAX_VALUE);
    assertThat(writeAfter(0, TcpStatistics.NONE)).isEqualTo(100);
  }

  /** Returns the interval after the write, in milliseconds. */
  private double writeAfter(long elapsedMillis, TcpStatistics statistics) {
    nowNanos += MILLISECONDS.toNanos(elapsedMillis);
    pacer.recordWrite(nowNanos, () -> statistics);
    return pacer.getDelayNanos(nowNanos, 0) / 1e6;
  }
}
