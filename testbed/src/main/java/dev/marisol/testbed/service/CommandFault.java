package dev.marisol.testbed.service;

import dev.marisol.testbed.scenario.Fault;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The processes of one {@code command} fault. Once {@code start} has run, {@code stop} runs exactly
 * once: at the fault's end, when the run fails, or when this JVM gets SIGINT or SIGTERM.
 * Thread-safe.
 */
final class CommandFault {
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(50);
  private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(2);

  /** The status of a process that SIGINT ended. */
  private static final int INTERRUPTED_STATUS = 130;

  private final Fault.Command fault;
  private final Path logFile;
  private final List<String> secrets;
  private @Nullable Process startProcess;
  private boolean isStopped;

  /** The commands write to {@code logFile}, from which {@code secrets} are removed afterwards. */
  CommandFault(Fault.Command fault, Path logFile, List<String> secrets) {
    this.fault = fault;
    this.logFile = logFile;
    this.secrets = secrets;
  }

  /** Starts the fault, and blocks until it is removed. Without a stop, that is when start exits. */
  void runFault() throws IOException, InterruptedException {
    long endNanos = System.nanoTime() + fault.duration().toNanos();
    Process process = startFault();
    try {
      Duration timeout =
          fault.stop().isEmpty() ? fault.duration().plus(COMMAND_TIMEOUT) : fault.duration();
      boolean hasExited = process.waitFor(timeout.toNanos(), TimeUnit.NANOSECONDS);
      if (hasExited ? process.exitValue() != 0 : fault.stop().isEmpty()) {
        throw new IOException(describeFailure("start", process));
      }
      TimeUnit.NANOSECONDS.sleep(endNanos - System.nanoTime());
    } finally {
      stopFault();
    }
  }

  private synchronized Process startFault() throws IOException {
    if (isStopped) {
      throw new IOException("the run ended before the fault '" + fault.getLabel() + "'");
    }
    startProcess = launchCommand(fault.start());
    return startProcess;
  }

  /** Ends a start that still runs, so that it cannot take effect later, and then runs stop. */
  synchronized void stopFault() throws IOException, InterruptedException {
    Process process = isStopped ? null : startProcess;
    isStopped = true;
    if (process != null) {
      try {
        terminateProcess(process);
        if (!fault.stop().isEmpty()) {
          runStop();
        }
      } finally {
        redactLog();
      }
    }
  }

  private void runStop() throws IOException, InterruptedException {
    Process process = runCommand(fault.stop());
    // A terminal sends Ctrl-C to the running commands too.
    if (!process.isAlive() && process.exitValue() == INTERRUPTED_STATUS) {
      process = runCommand(fault.stop());
    }
    if (process.isAlive() || process.exitValue() != 0) {
      String message = describeFailure("stop", process) + ". The fault may still be in effect.";
      terminateProcess(process);
      throw new IOException(message);
    }
  }

  private Process runCommand(List<String> arguments) throws IOException, InterruptedException {
    Process process = launchCommand(arguments);
    process.waitFor(COMMAND_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    return process;
  }

  private Process launchCommand(List<String> arguments) throws IOException {
    Process process =
        new ProcessBuilder(arguments)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
            .start();
    process.getOutputStream().close();
    return process;
  }

  private static void terminateProcess(Process process) throws InterruptedException {
    if (process.isAlive()) {
      List<ProcessHandle> tree =
          Stream.concat(Stream.of(process.toHandle()), process.descendants()).toList();
      tree.forEach(ProcessHandle::destroy);
      if (!process.waitFor(TERMINATION_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
        tree.forEach(ProcessHandle::destroyForcibly);
      }
    }
  }

  private String describeFailure(String key, Process process) {
    return "the %s command of the fault '%s' %s; see %s"
        .formatted(
            key,
            fault.getLabel(),
            process.isAlive()
                ? "did not exit in time"
                : "exited with status " + process.exitValue(),
            logFile);
  }

  /** Latin-1 keeps every byte, and a secret is ASCII. */
  private void redactLog() throws IOException {
    for (String secret : secrets) {
      String text = Files.readString(logFile, StandardCharsets.ISO_8859_1);
      Files.writeString(logFile, text.replace(secret, "[redacted]"), StandardCharsets.ISO_8859_1);
    }
  }
}
