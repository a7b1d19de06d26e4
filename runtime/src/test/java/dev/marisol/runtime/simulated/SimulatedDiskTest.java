package dev.marisol.runtime.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.marisol.runtime.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
  private static final long MILLISECOND = 1_000_000;

  private final SimulatedWorld world = new SimulatedWorld(1, 1);
  private final SimulatedNode node = world.getNode(0);
  private final EventLoop loop = node.startWithReplication().replication().loop();
  private final SimulatedDisk disk = node.getDisk();

  private void appendAndSync(String name, byte[] bytes) {
    loop.execute(
        () -> {
          disk.append(name, bytes);
          try {
            disk.sync(name);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  @Test
  void killKeepsOnlySyncedBytes() throws IOException {
    appendAndSync("log", new byte[] {1, 2});
    world.runFor(MILLISECOND);
    disk.append("log", new byte[] {3});
    disk.append("other", new byte[] {4});
    node.kill();
    disk.sync("log");
    assertThat(disk.listFiles()).containsExactly("log");
    assertThat(disk.readFile("log")).containsExactly(1, 2);
  }

  @Test
  void killDuringSyncTearsTheAppendAndUndoesLaterOperations() throws IOException {
    disk.restoreFiles(Map.of("snapshot", new byte[] {9}));
    loop.execute(
        () -> {
          try {
            disk.append("log", new byte[1000]);
            disk.sync("log");
            disk.replaceFile("new", new byte[1]);
            disk.overwriteFileStart("snapshot", new byte[] {7});
            disk.replaceFile("snapshot", new byte[] {8});
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    world.runFor(MILLISECOND / 10);
    node.kill();
    assertThat(disk.listFiles()).containsExactly("log", "snapshot");
    assertThat(disk.readFile("log").length).isBetween(1, 999);
    assertThat(disk.readFile("snapshot")).containsExactly(9);
  }

  @Test
  void syncBlocksItsOwnLoopOnly() {
    List<String> order = new ArrayList<>();
    appendAndSync("log", new byte[1]);
    loop.execute(() -> order.add("blocked loop"));
    world.getLoop().schedule(MILLISECOND / 10, () -> order.add("other loop"));
    world.runFor(MILLISECOND);
    assertThat(order).containsExactly("other loop", "blocked loop");
    assertThat(loop.getBusyNanos()).isBetween(MILLISECOND / 10, MILLISECOND);
  }

  @Test
  void restoresAnOldCopy() throws IOException {
    appendAndSync("log", new byte[] {1});
    world.runFor(MILLISECOND);
    Map<String, byte[]> copy = disk.copyFiles();
    appendAndSync("log", new byte[] {2});
    world.runFor(MILLISECOND);
    node.kill();
    disk.restoreFiles(copy);
    assertThat(disk.readFile("log")).containsExactly(1);
  }

  @Test
  void fullDiskFailsSyncAndReplacement() {
    disk.setCapacityBytes(2);
    disk.append("log", new byte[3]);
    assertThatIOException().isThrownBy(() -> disk.sync("log"));
    assertThatIOException().isThrownBy(() -> disk.replaceFile("snapshot", new byte[3]));
    assertThat(disk.getUsedBytes()).isZero();
  }
}
