package dev.marisol.services.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.marisol.runtime.Storage;
import dev.marisol.runtime.file.FileStorage;
import dev.marisol.runtime.simulated.SimulatedDisk;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.settings.Inventory;
import dev.marisol.services.store.ledger.BookingLedger;
import io.microraft.model.impl.log.DefaultLogEntryOrBuilder;
import io.microraft.model.log.LogEntry;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
  private static final Inventory INVENTORY = new Inventory(10, 10, 100);
  private static final ReplicaIdentity REPLICATED = new ReplicaIdentity(1, 2, 5, 3, INVENTORY);
  private static final ReplicaIdentity UNREPLICATED = new ReplicaIdentity(0, 0, 1, 1, INVENTORY);
  private static final int SNAPSHOT_INDEX = 4;
  private static final int LAST_INDEX = 7;

  @Test
  void restoresTermVoteSnapshotAndEntries() throws IOException {
    DataDirectory directory = DataDirectory.load(createDisk(REPLICATED), REPLICATED);
    assertThat(directory.getLedger().countBookings()).isEqualTo(SNAPSHOT_INDEX);
    assertThat(directory.getLog().getTerm()).isEqualTo(3);
    assertThat(directory.getLog().getVote()).isEqualTo(2);
    assertThat(directory.getLog().getEntries())
        .extracting(LogEntry::getOperation)
        .containsExactly(createRequest(5), createRequest(6), createRequest(7));
  }

  @Test
  void entryReplacesEntriesFromItsIndexOn() throws IOException {
    SimulatedDisk disk = createDisk(REPLICATED);
    RaftLogFile log = DataDirectory.load(disk, REPLICATED).getLog();
    log.appendEntry(createEntry(3, 6));
    log.sync();
    assertThat(loadPosition(disk, REPLICATED)).isEqualTo(new LogPosition(3, 6));
  }

  @Test
  void snapshotDropsEntriesThatDoNotFollowFromIt() throws IOException {
    SimulatedDisk disk = createDisk(REPLICATED);
    DataDirectory.load(disk, REPLICATED)
        .saveSnapshot(new LogPosition(3, 6), List.of(new TermStart(3, 6, 1)));
    assertThat(loadPosition(disk, REPLICATED)).isEqualTo(new LogPosition(3, 6));
  }

  @Test
  void detectsEveryFlippedByte() throws IOException {
    for (ReplicaIdentity identity : List.of(REPLICATED, UNREPLICATED)) {
      SimulatedDisk disk = createDisk(identity);
      Map<String, byte[]> files = disk.copyFiles();
      for (byte[] bytes : files.values()) {
        for (int offset = 0; offset < bytes.length; offset++) {
          bytes[offset] ^= 0x10;
          disk.restoreFiles(files);
          bytes[offset] ^= 0x10;
          if (identity.equals(REPLICATED)) {
            assertThat(loadPosition(disk, identity).index()).isLessThan(LAST_INDEX);
          } else {
            assertThatThrownBy(() -> DataDirectory.load(disk, identity))
                .isInstanceOf(DataDirectoryException.class)
                .hasMessageContaining("no other replica");
          }
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"-1, 8", "-22, 7", "-61, 7", "64, 8"})
  void onlyReplicaDropsTornTailAndAppendsAfterIt(int sizeChange, int expectedIndex)
      throws IOException {
    SimulatedDisk disk = createDisk(UNREPLICATED);
    byte[] bytes = appendWithoutSyncMark(disk, 1);
    disk.replaceFile(RaftLogFile.NAME, Arrays.copyOf(bytes, bytes.length + sizeChange));
    DataDirectory directory = DataDirectory.load(disk, UNREPLICATED);
    assertThat(directory.getLog().getLastPosition().index()).isEqualTo(expectedIndex);

    directory.rewriteFiles(3, directory.getLog().getLastPosition());
    directory.getLog().appendEntry(createEntry(3, expectedIndex + 1));
    directory.getLog().sync();
    assertThat(loadPosition(disk, UNREPLICATED)).isEqualTo(new LogPosition(3, expectedIndex + 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 21, 100_000})
  void onlyReplicaDropsRecordThatIsZeroFilledFromAnyOffset(int extraBytes) throws IOException {
    SimulatedDisk disk = createDisk(UNREPLICATED);
    int intactSize = disk.readFile(RaftLogFile.NAME).length;
    byte[] bytes = appendWithoutSyncMark(disk, 1);
    int entryEnd = intactSize + 12 + ByteBuffer.wrap(bytes).getInt(intactSize);
    for (int offset = intactSize; offset < entryEnd; offset++) {
      writeZeroFilledLog(disk, bytes, offset, entryEnd + extraBytes);
      assertThat(loadPosition(disk, UNREPLICATED).index()).isEqualTo(LAST_INDEX);
    }
  }

  /** Some of the sectors begin with a record, and the others inside one. */
  @ParameterizedTest
  @CsvSource({"true, accept-loss-", "false, truncate"})
  void onlyReplicaRefusesZeroedSectorOfSeveralSyncs(boolean hasSyncMark, String repair)
      throws IOException {
    SimulatedDisk disk = createDisk(UNREPLICATED);
    appendEntries(disk, 4000, 1);
    byte[] bytes = readLog(disk, hasSyncMark);
    for (int offset = 512; offset + 512 <= bytes.length; offset += 512) {
      writeZeroFilledLog(disk, bytes, offset, offset + 512);
      assertThatThrownBy(() -> DataDirectory.load(disk, UNREPLICATED), "offset %d", offset)
          .hasMessageContainingAll("acknowledged bookings", repair);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyReplicaDropsLargeWriteThatIsAllZeros(boolean hasSyncMark) throws IOException {
    SimulatedDisk disk = createDisk(UNREPLICATED);
    byte[] bytes = readLog(disk, hasSyncMark);
    writeZeroFilledLog(disk, bytes, bytes.length, 100_000);
    assertThat(loadPosition(disk, UNREPLICATED).index()).isEqualTo(LAST_INDEX);
  }

  @Test
  void onlyReplicaDropsLargeWriteThatIsPartlyZeros() throws IOException {
    SimulatedDisk disk = createDisk(UNREPLICATED);
    byte[] bytes = appendWithoutSyncMark(disk, 20);
    writeZeroFilledLog(disk, bytes, 512, bytes.length);
    assertThatCode(() -> DataDirectory.load(disk, UNREPLICATED)).doesNotThrowAnyException();
  }

  @Test
  void onlyReplicaDropsWriteThatLacksAnEarlierSector() throws IOException {
    SimulatedDisk disk = createDisk(UNREPLICATED);
    int intactSize = disk.readFile(RaftLogFile.NAME).length;
    byte[] bytes = appendWithoutSyncMark(disk, 20);
    Arrays.fill(bytes, intactSize, 512, (byte) 0);
    disk.replaceFile(RaftLogFile.NAME, bytes);
    assertThat(loadPosition(disk, UNREPLICATED).index()).isEqualTo(LAST_INDEX);
  }

  @Test
  void onlyReplicaDropsTornBookingOfFormatVersion2() throws IOException {
    SimulatedDisk disk = createDisk(UNREPLICATED);
    int intactSize = readLog(disk, false).length;
    appendEntries(disk, 1, 1);
    byte[] bytes = readLog(disk, false);
    int entryEnd = intactSize + 12 + ByteBuffer.wrap(bytes).getInt(intactSize);
    for (int offset = intactSize; offset < entryEnd; offset++) {
      for (int size : List.of(offset, entryEnd, entryEnd + 21)) {
        writeZeroFilledLog(disk, bytes, offset, size);
        assertThat(loadPosition(disk, UNREPLICATED).index()).isEqualTo(LAST_INDEX);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyReplicaRefusesLossOfAnySyncedTail(boolean isZeroFilled) throws IOException {
    SimulatedDisk disk = createDisk(UNREPLICATED);
    appendEntries(disk, 3, 1);
    byte[] bytes = disk.readFile(RaftLogFile.NAME);
    for (int offset = 0; offset < bytes.length; offset++) {
      writeZeroFilledLog(disk, bytes, offset, isZeroFilled ? bytes.length : offset);
      assertThatThrownBy(() -> DataDirectory.load(disk, UNREPLICATED), "offset %d", offset)
          .hasMessageContaining("no other replica");
    }
  }

  @Test
  void acceptanceFileAllowsOnlyTheLossThatItNames() throws IOException {
    SimulatedDisk disk = createDisk(UNREPLICATED);
    appendEntries(disk, 3, 1);
    disk.truncateFile(RaftLogFile.NAME, disk.readFile(RaftLogFile.NAME).length - 1);
    String refusal = catchThrowable(() -> DataDirectory.load(disk, UNREPLICATED)).toString();
    disk.replaceFile(refusal.replaceAll(".*(accept-loss-\\S+).*", "$1"), new byte[0]);

    DataDirectory directory = DataDirectory.load(disk, UNREPLICATED);
    assertThat(directory.getLog().getLastPosition().index()).isEqualTo(LAST_INDEX + 2);
    directory.rewriteFiles(4, directory.getLog().getLastPosition());
    directory.getLog().appendEntry(createEntry(4, LAST_INDEX + 3));
    directory.getLog().sync();
    disk.truncateFile(RaftLogFile.NAME, disk.readFile(RaftLogFile.NAME).length - 1);
    assertThatThrownBy(() -> DataDirectory.load(disk, UNREPLICATED))
        .hasMessageContaining("accept-loss-");
  }

  @Test
  void findsEveryFlippedByteAndTruncationOfFilesInUse() throws IOException {
    SimulatedDisk disk = createDisk(REPLICATED);
    DataDirectory directory = DataDirectory.load(disk, REPLICATED);
    assertThat(directory.hasIntactFiles(disk::openFile)).isTrue();
    directory.rewriteFiles(3, directory.getLog().getLastPosition());
    directory.getLog().appendEntry(createEntry(3, LAST_INDEX + 1));
    directory.getLog().sync();
    directory.getLedger().bookSeat(SNAPSHOT_INDEX + 1, createRequest(SNAPSHOT_INDEX + 1));
    directory.saveLedger();
    for (String name : disk.listFiles()) {
      byte[] bytes = disk.readFile(name);
      for (int offset = 0; offset < bytes.length; offset++) {
        byte[] flipped = bytes.clone();
        flipped[offset] ^= 0x10;
        for (byte[] damaged : List.of(flipped, Arrays.copyOf(bytes, offset))) {
          disk.replaceFile(name, damaged);
          assertThat(directory.hasIntactFiles(disk::openFile)).isFalse();
        }
      }
      // A write may be in progress.
      disk.replaceFile(name, Arrays.copyOf(bytes, bytes.length + 5));
      assertThat(directory.hasIntactFiles(disk::openFile)).isTrue();
    }
  }

  @Test
  void findsOtherValidLogOfTheSameSize() throws IOException {
    SimulatedDisk disk = createDisk(REPLICATED);
    DataDirectory directory = DataDirectory.load(disk, REPLICATED);
    directory.rewriteFiles(3, directory.getLog().getLastPosition());
    byte[] olderLog = disk.readFile(RaftLogFile.NAME);
    directory.rewriteFiles(4, directory.getLog().getLastPosition());
    assertThat(disk.readFile(RaftLogFile.NAME)).hasSameSizeAs(olderLog);
    disk.replaceFile(RaftLogFile.NAME, olderLog);
    assertThat(directory.hasIntactFiles(disk::openFile)).isFalse();
  }

  @Test
  void matchesLedgerWithEntryThatHasRequestId() throws IOException {
    DataDirectory directory = DataDirectory.load(createDisk(REPLICATED), REPLICATED);
    int index = LAST_INDEX + 1;
    BookSeat request = createRequest(index).withRequestId(9);
    directory
        .getLog()
        .appendEntry(
            new DefaultLogEntryOrBuilder()
                .setTerm(2)
                .setIndex(index)
                .setOperation(request)
                .build());
    directory.getLedger().bookSeat(index, request);
    assertThat(directory.readHistory(List.of()).isLedgerAhead()).isFalse();
  }

  @Test
  void rewritesShortenedLedgerAfterFailedWrite() throws IOException {
    SimulatedDisk disk = createDisk(UNREPLICATED);
    DataDirectory directory = DataDirectory.load(disk, UNREPLICATED);
    byte[] ledgerBytes = disk.readFile(DataDirectory.LEDGER_NAME);
    disk.truncateFile(DataDirectory.LEDGER_NAME, ledgerBytes.length - 1);
    directory.reloadLog().rewriteFiles(3, directory.getLog().getLastPosition());
    assertThat(disk.readFile(DataDirectory.LEDGER_NAME)).isEqualTo(ledgerBytes);
  }

  @ParameterizedTest
  @CsvSource({
    "bookings.log, true, 1", "bookings.log, true, 3", "bookings.log, false, 3",
    "raft.log, true, 1", "raft.log, true, 3", "raft.log, false, 3"
  })
  void rewritesFileThatIsDeletedOrShortenedWhileInUse(
      String name, boolean isDeleted, int faultIndex, @TempDir Path path) throws IOException {
    try (FileStorage storage = FileStorage.open(path)) {
      DataDirectory directory = DataDirectory.load(storage, UNREPLICATED);
      directory.rewriteFiles(2, LogPosition.EMPTY);
      for (int index = 1; index <= LAST_INDEX; index++) {
        if (index == faultIndex && isDeleted) {
          Files.delete(path.resolve(name));
        } else if (index == faultIndex) {
          byte[] bytes = storage.readFile(name);
          Files.write(path.resolve(name), Arrays.copyOf(bytes, bytes.length - 1));
        }
        directory.getLog().appendEntry(createEntry(2, index));
        directory.getLog().sync();
        directory.getLedger().bookSeat(index, createRequest(index));
        directory.saveLedger();
      }
      DataDirectory reloaded = DataDirectory.load(storage, UNREPLICATED);
      assertThat(reloaded.getLog().getEntries()).hasSize(LAST_INDEX);
      assertThat(reloaded.getLedger().countBookings()).isEqualTo(LAST_INDEX);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "bookings.log, delete", "bookings.log, truncate", "bookings.log, overwrite",
    "raft.log, delete", "raft.log, truncate", "raft.log, overwrite"
  })
  void repairsDamagedFileWithoutAFurtherWrite(String name, String damage, @TempDir Path path)
      throws IOException {
    try (FileStorage storage = FileStorage.open(path)) {
      DataDirectory directory = DataDirectory.load(storage, UNREPLICATED);
      directory.rewriteFiles(2, LogPosition.EMPTY);
      for (int index = 1; index <= LAST_INDEX; index++) {
        directory.getLedger().bookSeat(index, createRequest(index));
      }
      directory.saveSnapshot(new LogPosition(2, LAST_INDEX), List.of(new TermStart(2, 1, 5)));
      byte[] bytes = storage.readFile(name);
      switch (damage) {
        case "delete" -> Files.delete(path.resolve(name));
        case "truncate" -> Files.write(path.resolve(name), new byte[0]);
        default -> {
          bytes[bytes.length / 2] ^= 1;
          Files.write(path.resolve(name), bytes);
          directory.reportDamage(storage::openFile);
        }
      }

      directory.repairFiles();

      assertThat(directory.hasIntactFiles(storage::openFile)).isTrue();
      assertThat(DataDirectory.load(storage, UNREPLICATED).getLedger().countBookings())
          .isEqualTo(LAST_INDEX);
    }
  }

  /** The ledger takes several writes, and a kill can follow any call of the storage. */
  @ParameterizedTest
  @CsvSource({"0, false", "5, false", "-1, false", "-1, true"})
  void rewriteOfReplacedLedgerNeverShortensItsValidBookings(
      int sizeChange, boolean followsFailedWrite, @TempDir Path path) throws IOException {
    int bookingCount = 20_000;
    ReplicaIdentity identity = new ReplicaIdentity(0, 0, 1, 1, new Inventory(100, 100, 100));
    Path ledgerPath = path.resolve(DataDirectory.LEDGER_NAME);
    List<Long> sizes = new ArrayList<>();
    try (FileStorage files = FileStorage.open(path)) {
      InvocationHandler recordSize =
          (proxy, method, arguments) -> {
            sizes.add(ledgerPath.toFile().length());
            try {
              return method.invoke(files, arguments);
            } catch (InvocationTargetException failure) {
              throw failure.getCause();
            }
          };
      Storage storage =
          (Storage)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(), new Class<?>[] {Storage.class}, recordSize);
      DataDirectory directory = DataDirectory.load(storage, identity);
      LogPosition position = new LogPosition(1, bookingCount);
      directory.rewriteFiles(1, position);
      BookingLedger ledger = directory.getLedger();
      for (int index = 0; index < bookingCount; index++) {
        ledger.bookSeat(index + 1L, new BookSeat(index / 100, "id-" + index, 1, index % 100));
      }
      directory.saveSnapshot(position, List.of(new TermStart(1, 1, 1)));
      byte[] bytes = Files.readAllBytes(ledgerPath);
      Path copy =
          Files.write(path.resolve("copy"), Arrays.copyOf(bytes, bytes.length + sizeChange));
      Files.move(copy, ledgerPath, StandardCopyOption.REPLACE_EXISTING);
      sizes.clear();

      ledger.bookSeat(bookingCount + 1L, new BookSeat(bookingCount / 100, "last", 1, 0));
      if (followsFailedWrite) {
        directory.reloadLog().rewriteFiles(1, new LogPosition(1, bookingCount + 1L));
      } else {
        directory.saveLedger();
      }

      int lastRecordBytes = 49;
      assertThat(Collections.min(sizes))
          .isEqualTo(bytes.length - (sizeChange < 0 ? lastRecordBytes : 0));
      assertThat(Files.readAllBytes(ledgerPath)).startsWith(bytes);
      assertThat(DataDirectory.load(files, identity).getLedger().countBookings())
          .isEqualTo(bookingCount + 1);
    }
  }

  /** Only records that equal those in memory may stay. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rewritesLedgerThatIsReplacedByAnotherChains(boolean hasSameIdentity, @TempDir Path path)
      throws IOException {
    byte[] foreign =
        createDisk(hasSameIdentity ? UNREPLICATED : REPLICATED).readFile(DataDirectory.LEDGER_NAME);
    try (FileStorage storage = FileStorage.open(path)) {
      DataDirectory directory = DataDirectory.load(storage, UNREPLICATED);
      directory.rewriteFiles(2, LogPosition.EMPTY);
      BookingLedger ledger = directory.getLedger();
      for (int index = 1; index <= LAST_INDEX; index++) {
        if (index == LAST_INDEX) {
          Files.write(path.resolve(DataDirectory.LEDGER_NAME), foreign);
        }
        ledger.bookSeat(index, createRequest(index == 2 ? 99 : index));
        directory.saveSnapshot(new LogPosition(2, index), List.of(new TermStart(2, 1, 1)));
      }
      assertThat(DataDirectory.load(storage, UNREPLICATED).getLedger().getHash(LAST_INDEX))
          .isEqualTo(ledger.getHash(LAST_INDEX));
    }
  }

  @Test
  void onlyReplicaRefusesZerosBeforeLaterRecord() throws IOException {
    SimulatedDisk disk = createDisk(UNREPLICATED);
    byte[] bytes = disk.readFile(RaftLogFile.NAME);
    Arrays.fill(bytes, bytes.length - 70, bytes.length - 20, (byte) 0);
    disk.replaceFile(RaftLogFile.NAME, bytes);
    assertThatThrownBy(() -> DataDirectory.load(disk, UNREPLICATED))
        .hasMessageContaining("no other replica");
  }

  @ParameterizedTest
  @ValueSource(strings = {RaftLogFile.NAME, DataDirectory.LEDGER_NAME})
  void onlyReplicaRefusesMissingFile(String name) throws IOException {
    SimulatedDisk disk = createDisk(UNREPLICATED);
    Map<String, byte[]> files = disk.copyFiles();
    files.remove(name);
    disk.restoreFiles(files);
    assertThatThrownBy(() -> DataDirectory.load(disk, UNREPLICATED)).hasMessageContaining(name);
  }

  @Test
  void refusesShardThatLostCommittedEntries() throws IOException {
    DataDirectory directory = DataDirectory.load(createDisk(REPLICATED), REPLICATED);
    assertThatThrownBy(() -> directory.rewriteFiles(3, LogPosition.EMPTY))
        .isInstanceOf(DataDirectoryException.class);
  }

  @ParameterizedTest
  @CsvSource({"0,2,5,3,100", "1,0,5,3,100", "1,2,4,3,100", "1,2,5,5,100", "1,2,5,3,99"})
  void refusesOtherSettings(int shard, int replica, int shardCount, int replicaCount, int seats)
      throws IOException {
    SimulatedDisk disk = createDisk(REPLICATED);
    ReplicaIdentity other =
        new ReplicaIdentity(shard, replica, shardCount, replicaCount, new Inventory(10, 10, seats));
    assertThatThrownBy(() -> DataDirectory.load(disk, other))
        .isInstanceOf(DataDirectoryException.class)
        .hasMessageContainingAll(REPLICATED.toString(), other.toString());
  }

  @Test
  void refusesOtherFormatVersion() throws IOException {
    SimulatedDisk disk = createDisk(REPLICATED);
    RecordFile file = new RecordFile(disk, "other", REPLICATED, false);
    file.appendRecord(output -> output.writeInt(5));
    file.sync();
    disk.replaceFile(RaftLogFile.NAME, disk.readFile("other"));
    assertThatThrownBy(() -> DataDirectory.load(disk, REPLICATED))
        .hasMessage("raft.log has format version 5, expected 1 to 4");
  }

  /** The checksums are valid, so the payloads reach the decoders. */
  @Property(seed = "1", tries = 1000)
  void keepsValidPrefixBeforeArbitraryRecord(
      @ForAll boolean inLedger,
      @ForAll @IntRange(max = 6) int type,
      @ForAll @Size(max = 60) byte[] payload)
      throws IOException {
    SimulatedDisk disk = createDisk(REPLICATED);
    RecordFile file =
        new RecordFile(
            disk, inLedger ? DataDirectory.LEDGER_NAME : RaftLogFile.NAME, REPLICATED, false);
    file.appendRecord(output -> output.writeByte(type).writeBytes(payload));
    file.sync();
    BookingLedger ledger = DataDirectory.load(disk, REPLICATED).getLedger();
    assertThat(ledger.getBooking(SNAPSHOT_INDEX - 1).request())
        .isEqualTo(createRequest(SNAPSHOT_INDEX));
  }

  @Property(seed = "1", tries = 300)
  void treatsArbitraryFileAsEmpty(@ForAll byte[] contents) throws IOException {
    SimulatedDisk disk = createDisk(REPLICATED);
    disk.replaceFile(RaftLogFile.NAME, contents);
    assertThat(loadPosition(disk, REPLICATED)).isEqualTo(LogPosition.EMPTY);
  }

  private static void appendEntries(Storage disk, int syncCount, int entriesPerSync)
      throws IOException {
    RaftLogFile log = DataDirectory.load(disk, UNREPLICATED).getLog();
    for (int count = 1; count <= syncCount * entriesPerSync; count++) {
      log.appendEntry(createEntry(3, LAST_INDEX + count));
      if (count % entriesPerSync == 0) {
        log.sync();
      }
    }
  }

  /** Returns the log as a crash leaves it between one write of entries and that of the mark. */
  private static byte[] appendWithoutSyncMark(Storage disk, int entryCount) throws IOException {
    byte[] previousBytes = disk.readFile(RaftLogFile.NAME);
    appendEntries(disk, 1, entryCount);
    return ByteBuffer.wrap(disk.readFile(RaftLogFile.NAME)).put(previousBytes).array();
  }

  private static byte[] readLog(Storage disk, boolean hasSyncMark) throws IOException {
    byte[] bytes = disk.readFile(RaftLogFile.NAME);
    return hasSyncMark ? bytes : Version1Files.removeSyncMark(bytes);
  }

  private static void writeZeroFilledLog(Storage disk, byte[] bytes, int zeroOffset, int size)
      throws IOException {
    disk.replaceFile(RaftLogFile.NAME, Arrays.copyOf(Arrays.copyOf(bytes, zeroOffset), size));
  }

  private static LogPosition loadPosition(Storage disk, ReplicaIdentity identity)
      throws IOException {
    return DataDirectory.load(disk, identity).getLog().getLastPosition();
  }

  private static SimulatedDisk createDisk(ReplicaIdentity identity) throws IOException {
    SimulatedDisk disk = new SimulatedWorld(1, 1).getNode(0).getDisk();
    DataDirectory directory = DataDirectory.load(disk, identity);
    directory.rewriteFiles(3, LogPosition.EMPTY);
    for (int index = 1; index <= LAST_INDEX; index++) {
      directory.getLog().appendEntry(createEntry(2, index));
      if (index <= SNAPSHOT_INDEX) {
        directory.getLedger().bookSeat(index, createRequest(index));
      }
    }
    directory.saveSnapshot(
        new LogPosition(2, SNAPSHOT_INDEX), directory.getLog().listTermStarts(SNAPSHOT_INDEX));
    return disk;
  }

  private static LogEntry createEntry(int term, int index) {
    return new DefaultLogEntryOrBuilder()
        .setTerm(term)
        .setIndex(index)
        .setOperation(createRequest(index))
        .build();
  }

  private static BookSeat createRequest(int index) {
    return new BookSeat(1, "id-" + index, index, index);
  }
}
