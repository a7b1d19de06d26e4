package dev.marisol.node.process;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * A class-data archive of the node's classes, which halves a node's start-up and lets all nodes
 * share one copy of the classes. It lives in a temporary directory until this JVM exits.
 */
public final class ClassArchive {
  /** An AOT cache also holds linked classes and call sites; see journal/cost-of-a-run.md. */
  private static final boolean IS_AOT_CACHE = Runtime.version().feature() >= 25;

  private static final Queue<Runnable> DELETIONS = new ConcurrentLinkedQueue<>();

  private ClassArchive() {}

  /** Deletes every archive of this JVM, as its shutdown hook does. */
  public static synchronized void deleteArchives() {
    while (!DELETIONS.isEmpty()) {
      DELETIONS.remove().run();
    }
  }

  /**
   * Starts a training run that writes the archive.
   *
   * @param buildCommand returns the training command, given its additional JVM option
   * @return the JVM options that use the archive; none if it cannot be built
   */
  static CompletableFuture<List<String>> buildArchive(
      Function<String, List<String>> buildCommand, String classPath) {
    if (Arrays.stream(classPath.split(File.pathSeparator))
        .anyMatch(entry -> !Files.isRegularFile(Path.of(entry)))) {
      // The JVM archives classes only from jars.
      return CompletableFuture.completedFuture(List.of());
    }
    try {
      Path directory = Files.createTempDirectory("marisol-classes");
      Path archive = directory.resolve("node.jsa");
      String option = IS_AOT_CACHE ? "-XX:AOTCacheOutput=" : "-XX:ArchiveClassesAtExit=";
      Process training =
          new ProcessBuilder(buildCommand.apply(option + archive))
              .directory(directory.toFile())
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .start();
      DELETIONS.add(() -> deleteFiles(training, directory));
      Runtime.getRuntime().addShutdownHook(new Thread(ClassArchive::deleteArchives));
      return training.onExit().thenApply(ended -> listOptions(archive, ended.exitValue()));
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot start the class archive's training run", exception);
    }
  }

  private static List<String> listOptions(Path archive, int exitStatus) {
    if (exitStatus != 0 || !Files.exists(archive)) {
      LoggerFactory.getLogger(ClassArchive.class)
          .warn("nodes start without a class archive: its training ended with {}", exitStatus);
      return List.of();
    }
    // Replaying the training would compile the code of all four tiers in every node.
    return IS_AOT_CACHE
        ? List.of("-XX:AOTCache=" + archive, "-XX:-AOTReplayTraining")
        : List.of("-XX:SharedArchiveFile=" + archive);
  }

  private static void deleteFiles(Process training, Path directory) {
    // The training JVM writes an AOT cache in a child process.
    training.descendants().forEach(ProcessHandle::destroyForcibly);
    training.destroyForcibly().onExit().join();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
