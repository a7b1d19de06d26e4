package dev.marisol.testbed.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.marisol.node.process.NodeMain;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A child JVM that takes lines on its standard input and confirms each in order on its standard
 * output. Its pipes are served by worker threads; everything else is confined to the event loop.
 */
final class ChildProcess {
  private final ProcessGroup group;
  private final String name;
  private final Process process;
  private final Path logFile;
  private final Writer input;
  private final Queue<Runnable> confirmations = new ArrayDeque<>();
  private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
  private final CompletableFuture<Void> exit = new CompletableFuture<>();
  private boolean isKilled;
  private boolean hasExited;
  private volatile Optional<String> failure = Optional.empty();

  ChildProcess(ProcessGroup group, String name, Process process, Path logFile) {
    this.group = group;
    this.name = name;
    this.process = process;
    this.logFile = logFile;
    input = process.outputWriter(UTF_8);
  }

  long getPid() {
    return process.pid();
  }

  /** Returns why the child ended, if it has and was not killed. */
  Optional<String> findFailure() {
    return hasExited && !isKilled
        ? failure.or(() -> Optional.of("exit status " + process.exitValue()))
        : Optional.empty();
  }

  /** Passes each decoded output line to {@code handler}, and runs {@code onExit} after the last. */
  <T> void readEvents(Function<String, T> decoder, Consumer<T> handler, Runnable onExit) {
    group.runBlocking(
        () -> {
          try (BufferedReader output = process.inputReader(UTF_8)) {
            StringBuilder line = new StringBuilder();
            // A line without its terminator was cut off by a kill, and is dropped.
            for (int character = output.read(); character >= 0; character = output.read()) {
              if (character == '\n') {
                T event = decoder.apply(line.toString());
                group.getLoop().execute(() -> handler.accept(event));
                line.setLength(0);
              } else {
                line.append((char) character);
              }
            }
          } catch (RuntimeException invalidLine) {
            // A JVM that crashes prints its report to standard output.
            failure = Optional.of("invalid output: " + invalidLine);
            process.toHandle().destroyForcibly();
          }
          if (process.waitFor() == NodeMain.FAILURE_STATUS) {
            failure = readLastLogLine();
          }
        },
        () -> handleExit(onExit));
  }

  /**
   * Sends a line; {@code onConfirmed} runs at its {@link #confirmLine}, or when the child exits.
   */
  void sendLine(String line, Runnable onConfirmed) {
    if (hasExited) {
      onConfirmed.run();
      return;
    }
    confirmations.add(onConfirmed);
    writeLine(line);
  }

  /** Sends a line that the child does not confirm. */
  void writeLine(String line) {
    lastWrite =
        lastWrite.thenRunAsync(
            () -> {
              try {
                input.append(line).append('\n').flush();
              } catch (IOException brokenPipe) {
                // The child has exited, which readEvents reports.
              }
            },
            group.getWorkers());
  }

  /** Records that the child has carried out its oldest unconfirmed line. */
  void confirmLine() {
    confirmations.remove().run();
  }

  /** Sends SIGKILL. */
  void kill(Runnable onExited) {
    if (hasExited) {
      onExited.run();
      return;
    }
    isKilled = true;
    // Process.destroyForcibly would also close the pipes while a worker reads them.
    process.toHandle().destroyForcibly();
    var unused = exit.thenRun(() -> group.getLoop().execute(onExited));
  }

  /** Sends the signal named {@code signal}, such as {@code STOP}. The JDK has no call for that. */
  void sendSignal(String signal, Runnable onSent) {
    group.runBlocking(
        () -> {
          ProcessBuilder kill =
              new ProcessBuilder("sh", "-c", "kill -s \"$0\" \"$1\"", signal, "" + getPid());
          if (process.isAlive() && kill.start().waitFor() != 0 && process.isAlive()) {
            throw new IOException("cannot send SIG" + signal + " to " + name);
          }
        },
        onSent);
  }

  private Optional<String> readLastLogLine() {
    try {
      return new String(Files.readAllBytes(logFile), UTF_8)
          .lines()
          .reduce((previous, last) -> last);
    } catch (IOException unreadable) {
      return Optional.empty();
    }
  }

  private void handleExit(Runnable onExit) {
    hasExited = true;
    findFailure().ifPresent(cause -> group.reportDeath(name, cause + "; see " + logFile));
    onExit.run();
    while (!confirmations.isEmpty()) {
      confirmLine();
    }
    exit.complete(null);
  }
}
