package dev.marisol.testbed.cli;

import dev.marisol.testbed.run.OutputDirectory;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code --output} option. */
final class OutputOption {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description = "The output directory. Default: a new one under runs/.")
  private @Nullable Path directory;

  /** Returns the directory that was given, which need not exist. */
  Optional<Path> findDirectory() {
    return Optional.ofNullable(directory);
  }

  /** Returns the output directory, which exists. A default one is named after {@code name}. */
  Path createDirectory(String name) {
    try {
      return directory == null
          ? OutputDirectory.createDefault(name)
          : requireWritable(Files.createDirectories(directory));
    } catch (IOException e) {
      throw new ParameterException(
          spec.commandLine(), "--output must be a writable directory: " + e, e);
    }
  }

  private static Path requireWritable(Path path) throws IOException {
    if (!Files.isWritable(path)) {
      throw new AccessDeniedException(path.toString());
    }
    return path;
  }
}
