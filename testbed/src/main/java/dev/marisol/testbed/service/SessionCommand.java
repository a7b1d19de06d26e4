package dev.marisol.testbed.service;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.lang3.SystemUtils;

/**
 * A user's command that leads a session and a process group of its own. A signal to the group of
 * this JVM does not reach it, and its children can be found after it has exited.
 */
final class SessionCommand {
  /** Both replace themselves with the command, whose pid is then the id of its group. */
  private static final List<String> NEW_SESSION =
      SystemUtils.IS_OS_LINUX
          ? List.of("setsid")
          : List.of("perl", "-MPOSIX", "-e", "setsid; exec {$ARGV[0]} @ARGV; exit 127", "--");

  private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(2);
  private static final long POLL_MILLIS = 20;

  private final Process process;

  /** {@code process} was started from a builder of {@link #createBuilder}. */
  SessionCommand(Process process) {
    this.process = process;
  }

  static ProcessBuilder createBuilder(List<String> arguments) {
    return new ProcessBuilder(Stream.concat(NEW_SESSION.stream(), arguments.stream()).toList());
  }

  /** Lets a command of {@link CommandLog#startHeldCommand} run. */
  void release() throws IOException {
    try (OutputStream input = process.getOutputStream()) {
      input.write('\n');
    }
  }

  long getGroupId() {
    return process.pid();
  }

  /** Returns whether the command has exited. */
  boolean waitForExit(Duration timeout) throws InterruptedException {
    return process.waitFor(timeout.toNanos(), NANOSECONDS);
  }

  boolean isRunning() {
    return process.isAlive();
  }

  int getExitStatus() {
    return process.exitValue();
  }

  boolean hasSucceeded() {
    return !isRunning() && getExitStatus() == 0;
  }

  String describeFailure() {
    return isRunning() ? "did not exit in time" : "exited with status " + getExitStatus();
  }

  /** Returns whether the command or a process of its group still exists. */
  boolean hasProcesses() throws IOException, InterruptedException {
    return isRunning() || signalGroup("0");
  }

  /** Sends SIGTERM to the group and to any descendant that has left it, and SIGKILL 2 s later. */
  void terminateProcesses() throws IOException, InterruptedException {
    List<ProcessHandle> tree =
        isRunning()
            ? Stream.concat(Stream.of(process.toHandle()), process.descendants()).toList()
            : List.of();
    signalGroup("TERM");
    tree.forEach(ProcessHandle::destroy);
    long endNanos = System.nanoTime() + TERMINATION_TIMEOUT.toNanos();
    while (hasProcesses() || tree.stream().anyMatch(ProcessHandle::isAlive)) {
      if (System.nanoTime() - endNanos > 0) {
        signalGroup("KILL");
        tree.forEach(ProcessHandle::destroyForcibly);
        waitForExit(TERMINATION_TIMEOUT);
        return;
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** Returns whether any process got the signal. The JDK has no call for a group. */
  private boolean signalGroup(String signal) throws IOException, InterruptedException {
    return createBuilder(List.of("sh", "-c", "kill -s $0 -- -$1", signal, "" + getGroupId()))
            .redirectError(Redirect.DISCARD)
            .start()
            .waitFor()
        == 0;
  }
}
