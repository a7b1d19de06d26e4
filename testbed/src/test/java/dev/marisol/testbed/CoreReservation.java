package dev.marisol.testbed;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.marisol.testbed.cluster.CoreSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.platform.launcher.LauncherSession;
import org.junit.platform.launcher.LauncherSessionListener;

/**
 * Confines each JVM of the integration tests, and the processes that it starts, to cores of its
 * own. Otherwise a chain that one test starts would put another test's generator behind schedule.
 */
public final class CoreReservation implements LauncherSessionListener {
  /** The inverse of the failsafe plugin's {@code forkCount} per core. */
  private static final int CORES_PER_JVM = 4;

  /** A reservation is a file lock, which lasts while its channel is open. */
  private static final List<FileChannel> OPEN_LOCK_FILES = new ArrayList<>();

  @Override
  public void launcherSessionOpened(LauncherSession session) {
    String lockDirectory = System.getProperty("marisol.coreLockDirectory");
    int setCount = Runtime.getRuntime().availableProcessors() / CORES_PER_JVM;
    if (lockDirectory == null || setCount < 2 || !OPEN_LOCK_FILES.isEmpty()) {
      return;
    }
    try {
      for (int index = 0; index < setCount; index++) {
        FileChannel lockFile =
            FileChannel.open(Path.of(lockDirectory, "cores-" + index + ".lock"), CREATE, WRITE);
        OPEN_LOCK_FILES.add(lockFile);
        if (lockFile.tryLock() != null) {
          CoreSet.divideCores(setCount).get(index).confineThread();
          return;
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    throw new IllegalStateException("other test JVMs hold all " + setCount + " sets of cores");
  }
}
