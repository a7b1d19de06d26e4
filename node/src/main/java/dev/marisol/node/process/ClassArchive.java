package dev.marisol.node.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * A class-data archive of the node's classes, which halves a node's start-up and lets all nodes
 * share one copy of the classes. The launcher's build saves one beside the jars. Without that, one
 * is built in a temporary directory, which is deleted when this JVM exits.
 */
public final class ClassArchive {
  /** An AOT cache also holds linked classes and call sites; see journal/cost-of-a-run.md. */
  private static final boolean IS_AOT_CACHE = Runtime.version().feature() >= 25;

  private static final Queue<Runnable> DELETIONS = new ConcurrentLinkedQueue<>();

  private ClassArchive() {}

  /** Builds the archive for this JDK and class path, and saves it beside the jars. */
  public static void main(String[] arguments) throws IOException {
    Optional<Path> archive = buildArchive().join();
    if (archive.isPresent()) {
      Files.move(archive.get(), getSavedFile(), StandardCopyOption.REPLACE_EXISTING);
    }
  }

  /** Deletes every temporary archive of this JVM, as its shutdown hook does. */
  public static synchronized void deleteArchives() {
    while (!DELETIONS.isEmpty()) {
      DELETIONS.remove().run();
    }
  }

  /** Completes with the JVM options that use the archive, or with none if it cannot be built. */
  static CompletableFuture<List<String>> prepareOptions() {
    return Files.exists(getSavedFile())
        ? CompletableFuture.completedFuture(listOptions(getSavedFile()))
        : buildArchive()
            .thenApply(archive -> archive.map(ClassArchive::listOptions).orElse(List.of()));
  }

  /** An archive is valid only for the JDK build that wrote it. */
  private static Path getSavedFile() {
    return JvmCommand.CLASS_PATH.get(0).resolveSibling("node-" + Runtime.version() + ".jsa");
  }

  /** Starts a training run, and completes with the archive that it wrote. */
  private static CompletableFuture<Optional<Path>> buildArchive() {
    if (!JvmCommand.CLASS_PATH.stream().allMatch(Files::isRegularFile)) {
      // The JVM archives classes only from jars.
      return CompletableFuture.completedFuture(Optional.empty());
    }
    try {
      Path directory = Files.createTempDirectory("marisol-classes");
      Path archive = directory.resolve("node.jsa");
      String option = IS_AOT_CACHE ? "-XX:AOTCacheOutput=" : "-XX:ArchiveClassesAtExit=";
      Process training =
          new ProcessBuilder(JvmCommand.buildTrainingCommand(option + archive))
              .directory(directory.toFile())
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .start();
      DELETIONS.add(() -> deleteFiles(training, directory));
      Runtime.getRuntime().addShutdownHook(new Thread(ClassArchive::deleteArchives));
      return training.onExit().thenApply(ended -> findArchive(archive, ended.exitValue()));
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot start the class archive's training run", exception);
    }
  }

  private static Optional<Path> findArchive(Path archive, int exitStatus) {
    if (exitStatus != 0 || !Files.exists(archive)) {
      LoggerFactory.getLogger(ClassArchive.class)
          .warn("nodes start without a class archive: its training ended with {}", exitStatus);
      return Optional.empty();
    }
    return Optional.of(archive);
  }

  private static List<String> listOptions(Path archive) {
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
