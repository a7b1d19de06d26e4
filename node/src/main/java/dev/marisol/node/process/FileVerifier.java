package dev.marisol.node.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.services.store.disk.DataDirectory;
import dev.marisol.services.store.disk.FileOpener;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares the files of a running replica with what it has synced. */
final class FileVerifier {
  /** An attempt fails if a snapshot replaces the log meanwhile. */
  private static final int ATTEMPT_COUNT = 3;

  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(50);
  private static final long MIN_SCRUB_INTERVAL_NANOS = SECONDS.toNanos(2);

  /** The pause after a pass, relative to its duration. So scrubbing takes at most 2% of a core. */
  private static final int SCRUB_INTERVAL_RATIO = 50;

  private static final Logger LOGGER = LoggerFactory.getLogger(FileVerifier.class);

  private FileVerifier() {}

  /**
   * Starts a thread that reads the files again and again, since their attributes do not show an
   * overwritten byte.
   *
   * @param directory gives the replica's directory, or nothing while it does not run Raft
   */
  static void startScrubbing(Supplier<Optional<DataDirectory>> directory, String path) {
    Thread thread =
        new Thread(
            () -> {
              while (true) {
                long startNanos = System.nanoTime();
                directory.get().ifPresent(current -> hasIntactFiles(current, path));
                long readNanos = System.nanoTime() - startNanos;
                LockSupport.parkNanos(
                    Math.max(MIN_SCRUB_INTERVAL_NANOS, SCRUB_INTERVAL_RATIO * readNanos));
              }
            },
            "file-scrubber");
    thread.setDaemon(true);
    thread.start();
  }

  /**
   * Blocks while it reads every file of {@code directory} at {@code path}. If they are damaged, the
   * replica rewrites them.
   */
  static boolean hasIntactFiles(DataDirectory directory, String path) {
    FileOpener opener = name -> new BufferedInputStream(Files.newInputStream(Path.of(path, name)));
    try {
      for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
        if (directory.hasIntactFiles(opener)) {
          return true;
        }
        LockSupport.parkNanos(RETRY_DELAY_NANOS);
      }
      LOGGER.error("the files in {} are damaged; the replica rewrites them", path);
      directory.reportDamage(opener);
    } catch (IOException failure) {
      LOGGER.error("cannot verify the files in {}: {}", path, failure.toString());
    }
    return false;
  }
}
