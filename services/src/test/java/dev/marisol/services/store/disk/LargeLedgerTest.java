package dev.marisol.services.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.file.FileStorage;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.settings.Inventory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeLedgerTest {
  private static final int BOOKING_COUNT = 400_000;
  private static final int SEAT_COUNT = 100;

  @Test
  void reopensLedgerThatFillsHalfOfHeap(@TempDir Path directory) throws Exception {
    for (int expectedCount : List.of(0, BOOKING_COUNT)) {
      Process process =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-Xmx90m",
                  "-Xmn8m",
                  "-XX:+UseSerialGC",
                  "-cp",
                  System.getProperty("java.class.path"),
                  FillLedgerMain.class.getName(),
                  directory.toString())
              .redirectErrorStream(true)
              .start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      assertThat(process.waitFor()).as(output).isZero();
      assertThat(output).contains("loaded " + expectedCount + " bookings");
    }
  }

  /** Opens the directory in its argument, and fills it up to {@link #BOOKING_COUNT} bookings. */
  static final class FillLedgerMain {
    private FillLedgerMain() {}

    public static void main(String[] arguments) throws IOException {
      LogPosition position = new LogPosition(1, BOOKING_COUNT);
      try (FileStorage storage = FileStorage.open(Path.of(arguments[0]))) {
        DataDirectory directory =
            DataDirectory.load(
                storage, new ReplicaIdentity(0, 0, 1, 1, new Inventory(100, 100, SEAT_COUNT)));
        directory.rewriteFiles(1, position);
        int loadedCount = directory.getLedger().countBookings();
        for (int index = loadedCount; index < BOOKING_COUNT; index++) {
          directory
              .getLedger()
              .bookSeat(
                  index + 1L,
                  new BookSeat(index / SEAT_COUNT, "x".repeat(58) + index, 1, BookSeat.ANY_SEAT));
        }
        directory.saveSnapshot(position, List.of(new TermStart(1, 1, 1)));
        System.out.println("loaded " + loadedCount + " bookings");
      }
    }
  }
}
