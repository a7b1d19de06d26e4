package dev.marisol.testbed.up;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.testbed.MarisolProcess;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.commons.lang3.ArrayUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class LiveLoadIT {
  @TempDir Path directory;

  /** The chain has one train and ten days, so a preload would cover the booked key. */
  @Test
  void showsStoredBookingsWhenAChainIsReopenedWithALoad() throws Exception {
    Path chain = directory.resolve("chain");
    try (MarisolProcess up = startChain(chain)) {
      up.waitForOutput("Serving");
      new BookingClient(chain).bookSeats(0, 1);
      up.getHandle().destroy();
      assertThat(up.waitForExit()).isZero();
    }

    try (MarisolProcess up = startChain(chain, "--load=0")) {
      up.waitForOutput("Serving");
      BookingClient client = new BookingClient(chain);
      assertThat(client.countSoldSeats(0)).isOne();

      assertThat(new LiveChain(chain).runCommand(0, "load", "100%")).contains("200 requests/s");
      MarisolProcess.waitUntil("the load books seats", () -> client.countSoldSeats(0) > 1);
    }
  }

  private MarisolProcess startChain(Path chain, String... options) throws IOException {
    return new MarisolProcess(
        directory,
        ArrayUtils.addAll(
            new String[] {
              "up",
              "--scale=1",
              "--set=topology={gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}",
              "--set=inventory={trains: 1, days: 10}",
              "--set=workload={rate: 200, booking_share: 0.2}",
              "--output=" + chain
            },
            options));
  }
}
