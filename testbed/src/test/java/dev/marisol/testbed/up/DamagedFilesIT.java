package dev.marisol.testbed.up;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.testbed.MarisolProcess;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The files of a running replica are damaged, and no request follows. */
@Timeout(300)
@EnabledOnOs(OS.LINUX)
class DamagedFilesIT {
  @Test
  void idleReplicaRewritesItsFilesFromMemory(@TempDir Path root) throws Exception {
    try (LoopbackChain chain = new LoopbackChain(root, 1, 1, 1)) {
      chain.startHosts(0);
      chain.createClient().bookSeats(0, 5);
      Path ledger = root.resolve("0/data/store-0-0/bookings.log");
      Path log = ledger.resolveSibling("raft.log");
      long ledgerSize = Files.size(ledger);

      Files.delete(log);
      MarisolProcess.waitUntil("a new raft.log", () -> Files.exists(log));
      Files.delete(ledger);
      MarisolProcess.waitUntil(
          "a new bookings.log", () -> Files.exists(ledger) && Files.size(ledger) >= ledgerSize);
      byte[] intact = Files.readAllBytes(ledger);
      int offset = intact.length / 2;
      try (FileChannel file = FileChannel.open(ledger, StandardOpenOption.WRITE)) {
        file.write(ByteBuffer.wrap(new byte[] {(byte) ~intact[offset]}), offset);
      }
      MarisolProcess.waitUntil(
          "the repair of bookings.log", () -> Arrays.equals(Files.readAllBytes(ledger), intact));

      chain.stopHosts(0);
      chain.startHosts(0);
      assertThat(chain.createClient().listMissingBookings(5)).isEmpty();
    }
  }
}
