package dev.marisol.runtime.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.runtime.FileChangedException;
import java.io.IOException;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileStorageTest {
  @TempDir Path directory;

  @Test
  void keepsOnlySyncedBytesAfterReopening() throws IOException {
    Path nested = directory.resolve("data/replica");
    try (FileStorage storage = FileStorage.open(nested)) {
      storage.append("log", new byte[] {1});
      storage.append("log", new byte[] {2});
      storage.sync("log");
      storage.append("log", new byte[] {3});
    }
    try (FileStorage storage = FileStorage.open(nested)) {
      assertThat(storage.readFile("log")).containsExactly(1, 2);
      storage.append("log", new byte[] {4});
      storage.sync("log");
      assertThat(storage.readFile("log")).containsExactly(1, 2, 4);
    }
  }

  @Test
  void appendsToTheReplacementOfAFile() throws IOException {
    try (FileStorage storage = FileStorage.open(directory)) {
      storage.append("log", new byte[] {1});
      storage.replaceFile("log", new byte[] {7});
      storage.append("log", new byte[] {8});
      storage.sync("log");
      assertThat(storage.readFile("log")).containsExactly(7, 8);
    }
  }

  @Test
  void overwritesTheStartOfOnlyItsOwnFile() throws IOException {
    try (FileStorage storage = FileStorage.open(directory)) {
      storage.replaceFile("log", new byte[] {1, 2});
      storage.overwriteFileStart("log", new byte[] {7});
      storage.append("log", new byte[] {3});
      storage.sync("log");
      assertThat(storage.readFile("log")).containsExactly(7, 2, 3);

      Files.write(directory.resolve("log"), new byte[] {9});
      assertThatIOException()
          .isThrownBy(() -> storage.overwriteFileStart("log", new byte[] {8}))
          .isInstanceOf(FileChangedException.class);
      assertThat(storage.readFile("log")).containsExactly(9);
      Files.delete(directory.resolve("log"));
      assertThatIOException()
          .isThrownBy(() -> storage.overwriteFileStart("log", new byte[] {8}))
          .isInstanceOf(FileChangedException.class);
    }
  }

  @Test
  void listsOnlyTheCallersFilesInOrder() throws IOException {
    try (FileStorage storage = FileStorage.open(directory)) {
      for (String name : new String[] {"c", "a", "b"}) {
        storage.replaceFile(name, new byte[0]);
      }
      assertThat(storage.listFiles()).containsExactly("a", "b", "c");
    }
  }

  @Test
  void neverUsesAnotherDirectoryAtItsPath() throws IOException {
    Path path = directory.resolve("replica");
    try (FileStorage old = FileStorage.open(path)) {
      old.append("log", new byte[] {1});
      Files.move(path, directory.resolve("moved"));
      try (FileStorage current = FileStorage.open(path)) {
        current.replaceFile("log", new byte[] {2});
        assertThatIOException()
            .isThrownBy(() -> old.replaceFile("log", new byte[] {3}))
            .withMessageContaining("removed or replaced");
        assertThatIOException().isThrownBy(() -> old.sync("log"));
        assertThatIOException().isThrownBy(() -> old.append("other", new byte[] {4}));
        assertThatIOException().isThrownBy(() -> old.readFile("log"));
        assertThatIOException().isThrownBy(old::listFiles);
        assertThat(current.listFiles()).containsExactly("log");
        assertThat(current.readFile("log")).containsExactly(2);
      }
    }
  }

  @Test
  void locksDirectoryAgainAfterLockFileIsDeleted() throws IOException {
    try (FileStorage storage = FileStorage.open(directory)) {
      storage.replaceFile("log", new byte[] {1});
      storage.append("log", new byte[] {2});
      Files.delete(directory.resolve(".lock"));
      storage.sync("log");
      assertThat(storage.readFile("log")).containsExactly(1, 2);
      assertThatThrownBy(() -> FileStorage.open(directory))
          .isInstanceOf(OverlappingFileLockException.class);
    }
  }

  @Test
  void doesNotLockDirectoryAgainAfterAnotherOwnerWroteToIt() throws IOException {
    try (FileStorage old = FileStorage.open(directory)) {
      old.replaceFile("log", new byte[] {1});
      Files.delete(directory.resolve(".lock"));
      try (FileStorage other = FileStorage.open(directory)) {
        other.replaceFile("log", new byte[] {2});
      }
      Files.delete(directory.resolve(".lock"));
      assertThatIOException().isThrownBy(() -> old.replaceFile("log", new byte[] {3}));
      assertThat(directory.resolve(".lock")).doesNotExist();
    }
  }

  @Test
  void freesSpaceOfFailedOrInterruptedReplacement() throws IOException {
    Path temporary = Files.write(directory.resolve(".replacement"), new byte[100]);
    Files.createDirectories(directory.resolve("log/child"));
    try (FileStorage storage = FileStorage.open(directory)) {
      assertThat(temporary).doesNotExist();
      assertThatIOException().isThrownBy(() -> storage.replaceFile("log", new byte[100]));
      assertThat(temporary).doesNotExist();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "../log", "a/b", ".lock"})
  void rejectsInvalidFileName(String name) throws IOException {
    try (FileStorage storage = FileStorage.open(directory)) {
      assertThatIllegalArgumentException().isThrownBy(() -> storage.append(name, new byte[1]));
    }
  }
}
