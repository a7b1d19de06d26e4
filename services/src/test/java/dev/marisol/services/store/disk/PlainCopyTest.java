package dev.marisol.services.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.marisol.runtime.file.FileStorage;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.settings.Inventory;
import io.microraft.model.impl.log.DefaultLogEntryOrBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Copies the real files of a running replica one by one, as {@code cp} does. */
class PlainCopyTest {
  private static final ReplicaIdentity IDENTITY =
      new ReplicaIdentity(0, 0, 1, 1, new Inventory(10, 10, 600));

  @TempDir private Path original;
  @TempDir private Path copy;
  private FileStorage storage;
  private DataDirectory directory;

  @BeforeEach
  void startReplica() throws IOException {
    storage = FileStorage.open(original);
    directory = startDirectory(storage);
  }

  @AfterEach
  void stopReplica() throws IOException {
    storage.close();
  }

  @RepeatedTest(40)
  void copyHasEveryBookingFromBeforeItBegan(RepetitionInfo repetition) throws IOException {
    SplittableRandom random = new SplittableRandom(repetition.getCurrentRepetition());
    runRandomSteps(random);
    bookSeats(1);
    int acknowledgedCount = directory.getLedger().countBookings();
    boolean isLogFirst = random.nextBoolean();
    copyFile(isLogFirst ? RaftLogFile.NAME : DataDirectory.LEDGER_NAME);
    runRandomSteps(random);
    copyFile(isLogFirst ? DataDirectory.LEDGER_NAME : RaftLogFile.NAME);

    Throwable refusal = catchThrowable(this::countRestoredBookings);
    if (refusal != null) {
      Files.createFile(copy.resolve(refusal.toString().replaceAll(".*(accept-loss-\\S+).*", "$1")));
    }
    assertThat(countRestoredBookings()).isGreaterThanOrEqualTo(acknowledgedCount);
  }

  @Test
  void unsavedBookingsThatAreNewerThanTheLogNeedNoOperator() throws IOException {
    bookSeats(3);
    copyFile(RaftLogFile.NAME);
    bookSeats(3);
    copyFile(DataDirectory.LEDGER_NAME);

    assertThat(countRestoredBookings()).isEqualTo(3);
  }

  @Test
  void saveRepairsTheFileAfterAFailedFlush() throws IOException {
    bookSeats(2);
    directory.saveLedger();
    bookSeats(1);
    Files.write(
        original.resolve(DataDirectory.LEDGER_NAME), new byte[3], StandardOpenOption.APPEND);
    bookSeats(2);
    saveSnapshot();
    copyFile(RaftLogFile.NAME);
    copyFile(DataDirectory.LEDGER_NAME);

    assertThat(countRestoredBookings()).isEqualTo(5);
  }

  private void runRandomSteps(SplittableRandom random) throws IOException {
    for (int step = random.nextInt(6); step > 0; step--) {
      bookSeats(1 + random.nextInt(3));
      switch (random.nextInt(4)) {
        case 0 -> directory.saveLedger();
        case 1 -> saveSnapshot();
        case 2 -> {
          storage.close();
          startReplica();
        }
        default -> {}
      }
    }
  }

  private void bookSeats(int count) throws IOException {
    RaftLogFile log = directory.getLog();
    for (int remaining = count; remaining > 0; remaining--) {
      long index = log.getLastPosition().index() + 1;
      BookSeat request = new BookSeat(0, "id-" + index, index, BookSeat.ANY_SEAT);
      log.appendEntry(
          new DefaultLogEntryOrBuilder().setIndex(index).setTerm(1).setOperation(request).build());
      log.recordCommit(index);
      log.sync();
      directory.getLedger().bookSeat(index, request);
      directory.flushBookings();
    }
  }

  private void saveSnapshot() throws IOException {
    LogPosition position = directory.getLog().getLastPosition();
    directory.saveSnapshot(position, directory.getLog().listTermStarts(position.index()));
  }

  private void copyFile(String name) throws IOException {
    Files.copy(original.resolve(name), copy.resolve(name));
  }

  private int countRestoredBookings() throws IOException {
    try (FileStorage restored = FileStorage.open(copy)) {
      return startDirectory(restored).getLedger().countBookings();
    }
  }

  private static DataDirectory startDirectory(FileStorage files) throws IOException {
    DataDirectory loaded = DataDirectory.load(files, IDENTITY);
    loaded.rewriteFiles(1, loaded.getLog().getLastPosition());
    return loaded;
  }
}
