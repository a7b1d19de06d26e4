package dev.marisol.runtime.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.TcpStatistics;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.junit.jupiter.api.Test;

class TcpInfoTest {
  @Test
  void subtractsDuplicatesAndTheShortestRoundTrip() {
    ByteBuffer info = ByteBuffer.allocate(220).order(ByteOrder.nativeOrder());
    info.putInt(/* tcpi_unacked */ 24, 4)
        .putInt(/* tcpi_rtt */ 68, 85_000)
        .putInt(/* tcpi_total_retrans */ 100, 7)
        .putInt(/* tcpi_min_rtt */ 148, 80_000)
        .putInt(/* tcpi_dsack_dups */ 216, 6);
    assertThat(TcpInfo.parseStatistics(info))
        .isEqualTo(new TcpStatistics(1, MILLISECONDS.toNanos(5), 4));
  }
}
