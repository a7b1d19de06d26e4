package dev.marisol.node.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.services.store.disk.DataDirectory;
import dev.marisol.services.store.disk.FileOpener;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares the files of a running replica with what it has synced. */
final class FileVerifier {
  /** An attempt fails if a snapshot replaces the log meanwhile. */
  private static final int ATTEMPT_COUNT = 3;

  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(50);
  private static final Logger LOGGER = LoggerFactory.getLogger(FileVerifier.class);

  private FileVerifier() {}

  /** Blocks while it reads every file of {@code directory} at {@code path}. */
  static boolean hasIntactFiles(DataDirectory directory, String path) {
    FileOpener opener = name -> new BufferedInputStream(Files.newInputStream(Path.of(path, name)));
    try {
      for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
        if (directory.hasIntactFiles(opener)) {
          return true;
        }
        LockSupport.parkNanos(RETRY_DELAY_NANOS);
      }
      LOGGER.error("the files in {} are damaged; restart the replica to repair them", path);
    } catch (IOException failure) {
      LOGGER.error("cannot verify the files in {}: {}", path, failure.toString());
    }
    return false;
  }
}
