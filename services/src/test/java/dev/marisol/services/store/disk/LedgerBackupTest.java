package dev.marisol.services.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.file.FileStorage;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.settings.Inventory;
import dev.marisol.services.store.ledger.HighWaterMark;
import dev.marisol.services.store.ledger.LedgerDigest;
import dev.marisol.services.store.ledger.SavedBooking;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which files a repeated restore of a backup of 50 bookings may overwrite. */
class LedgerBackupTest {
  private static final ReplicaIdentity IDENTITY =
      new ReplicaIdentity(0, 1, 1, 3, new Inventory(10, 10, 100));

  @TempDir private Path root;
  private HighWaterMark mark;

  @BeforeEach
  void restoreBackup() throws IOException {
    mark = saveAndRestore("own", 1, "a", 50);
  }

  @Test
  void acceptsARestoreThatEndedAtAnyByte() throws IOException {
    assertThat(hasOnlyRestoredData("own")).isTrue();

    Files.delete(root.resolve("own/raft.log"));
    Path ledger = root.resolve("own/bookings.log");
    byte[] contents = Files.readAllBytes(ledger);
    Random random = new Random(1);
    for (int round = 0; round < 50; round++) {
      // The header is written atomically. A power loss can leave later bytes as zeros.
      byte[] written = Arrays.copyOf(contents, random.nextInt(44, contents.length));
      Files.write(ledger, random.nextBoolean() ? written : Arrays.copyOf(written, contents.length));
      assertThat(hasOnlyRestoredData("own")).as("%d bytes", written.length).isTrue();
    }
  }

  @Test
  void refusesLaterOtherAndUnreadableBookings() throws IOException {
    saveAndRestore("later", 1, "a", 51);
    saveAndRestore("other", 1, "b", 10);
    byte[] contents = Files.readAllBytes(root.resolve("own/bookings.log"));
    contents[contents.length / 2] ^= 1;
    Files.write(root.resolve("own/bookings.log"), contents);

    for (String name : List.of("later", "other", "own")) {
      assertThat(hasOnlyRestoredData(name)).as(name).isFalse();
    }
  }

  /** A log can hold committed bookings that its ledger lacks. */
  @Test
  void refusesTheLogOfAnotherHistory() throws IOException {
    saveAndRestore("other", 1L << 40, "a", 50);

    assertThat(hasOnlyRestoredData("other")).isFalse();
  }

  /** Writes a backup to {@code NAME-backup}, and restores it to {@code NAME}. */
  private HighWaterMark saveAndRestore(String name, long idBits, String idPrefix, int bookingCount)
      throws IOException {
    List<SavedBooking> bookings =
        IntStream.range(0, bookingCount)
            .mapToObj(
                seat -> new SavedBooking(seat + 2, seat, new BookSeat(0, idPrefix + seat, 1, seat)))
            .toList();
    LedgerDigest digest = LedgerDigest.EMPTY;
    for (SavedBooking booking : bookings) {
      digest = digest.addBooking(booking);
    }
    HighWaterMark expected =
        new HighWaterMark(LedgerBackup.createShardId(idBits), bookingCount, digest.hash());
    try (FileStorage source = FileStorage.open(root.resolve(name + "-backup"));
        FileStorage destination = FileStorage.open(root.resolve(name))) {
      LedgerBackup backup = new LedgerBackup(source, IDENTITY);
      backup.createFile();
      backup.appendBookings(bookings);
      LedgerBackup.restoreReplica(source::openFile, destination, IDENTITY, expected);
    }
    return expected;
  }

  private boolean hasOnlyRestoredData(String name) throws IOException {
    try (FileStorage source = FileStorage.open(root.resolve("own-backup"));
        FileStorage destination = FileStorage.open(root.resolve(name))) {
      return LedgerBackup.hasOnlyRestoredData(source::openFile, destination, IDENTITY, mark);
    }
  }
}
