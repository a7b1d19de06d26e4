package dev.marisol.testbed;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.testbed.cli.MarisolCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.commons.lang3.ArrayUtils;

/** The command line in a JVM of its own, which a test can signal. */
public final class MarisolProcess implements AutoCloseable {
  private static final long TIMEOUT_SECONDS = 240;

  private final Process process;
  private final Path outputFile;

  /** Starts the command, with its output in a new file in {@code temporaryDirectory}. */
  public MarisolProcess(Path temporaryDirectory, String... arguments) throws IOException {
    // A build that a script started in the background ignores SIGINT, and so would the command.
    List<String> command = new ArrayList<>(List.of("env", "--default-signal=INT"));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));
    command.add("-Djava.io.tmpdir=" + temporaryDirectory);
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.add(MarisolCommand.class.getName());
    command.addAll(List.of(arguments));
    outputFile = Files.createTempFile(temporaryDirectory, "marisol", ".txt");
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("MARISOL_TOKEN", "0123456789abcdef");
    process = builder.redirectErrorStream(true).redirectOutput(outputFile.toFile()).start();
  }

  /** Starts the command as one of three hosts on loopback. */
  public static MarisolProcess startHost(
      Path temporaryDirectory, int hostIndex, int basePort, String... arguments)
      throws IOException {
    return new MarisolProcess(
        temporaryDirectory,
        ArrayUtils.addAll(
            arguments,
            "--hosts=127.0.0.1,127.0.0.1,127.0.0.1",
            "--bind=127.0.0.1",
            "--host-index=" + hostIndex,
            "--base-port=" + basePort));
  }

  public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      assertThat(System.nanoTime() - startNanos)
          .as("nanoseconds until %s", description)
          .isLessThan(SECONDS.toNanos(TIMEOUT_SECONDS));
      Thread.sleep(50);
    }
  }

  public ProcessHandle getHandle() {
    return process.toHandle();
  }

  public String readOutput() throws IOException {
    return Files.readString(outputFile);
  }

  /** Waits until the command has printed {@code text}, and fails if it exits first. */
  public void waitForOutput(String text) throws Exception {
    waitUntil(text, () -> !process.isAlive() || readOutput().contains(text));
    assertThat(readOutput()).contains(text);
  }

  public int waitForExit() throws Exception {
    waitUntil("the exit", () -> !process.isAlive());
    return process.exitValue();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
