package dev.marisol.testbed.service;

import dev.marisol.testbed.scenario.Fault;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The processes of one {@code command} fault. Once {@code start} has run, {@code stop} runs exactly
 * once: at the fault's end, when the run fails, or when this JVM is signalled. Thread-safe.
 */
final class CommandFault {
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(50);

  private final Fault.Command fault;
  private final CommandLog log;
  private @Nullable SessionCommand start;
  private @Nullable FaultWatchdog watchdog;
  private boolean isStopped;

  /** Why the fault may be in effect; null if it never started or is confirmed removed. */
  private @Nullable String unconfirmedReason;

  CommandFault(Fault.Command fault, CommandLog log) {
    this.fault = fault;
    this.log = log;
  }

  /** Starts the fault, and blocks until it is removed. Without a stop, that is when start exits. */
  void runFault() throws IOException, InterruptedException {
    long endNanos = System.nanoTime() + fault.duration().toNanos();
    try {
      SessionCommand command = startFault();
      Duration timeout =
          fault.stop().isEmpty()
              ? fault.duration().plus(Fault.Command.MAX_OVERRUN)
              : fault.duration();
      if (command.waitForExit(timeout) ? !command.hasSucceeded() : fault.stop().isEmpty()) {
        throw createFailure("start", command.describeFailure());
      }
      TimeUnit.NANOSECONDS.sleep(endNanos - System.nanoTime());
    } finally {
      stopFault();
    }
  }

  private synchronized SessionCommand startFault() throws IOException {
    if (isStopped) {
      throw new IOException("the run ended before the fault '" + fault.getLabel() + "'");
    }
    SessionCommand command = log.startHeldCommand(fault.start());
    watchdog = new FaultWatchdog(command, fault.stop(), fault.getLabel());
    start = command;
    unconfirmedReason = "its stop command did not finish";
    command.release();
    return command;
  }

  /** Does nothing after the first call, but waits until that has returned. */
  synchronized void stopFault() throws IOException, InterruptedException {
    SessionCommand command = isStopped ? null : start;
    isStopped = true;
    if (command == null) {
      return;
    }
    try {
      if (fault.stop().isEmpty()) {
        endStartWithoutStop(command);
      } else {
        runStop(command);
      }
    } finally {
      notifyWatchdog();
    }
  }

  /** What a successful start leaves running may be the service, which it has restarted. */
  private void endStartWithoutStop(SessionCommand command)
      throws IOException, InterruptedException {
    if (command.hasSucceeded()) {
      unconfirmedReason =
          command.hasProcesses()
              ? "its start command left the process group " + command.getGroupId() + " running"
              : null;
    } else {
      unconfirmedReason = "it has no stop command, and its start command did not complete";
      command.terminateProcesses();
    }
    notifyWatchdog();
  }

  /**
   * A start that still runs is ended first, so that it cannot take effect later. The children of
   * one that has exited are ended last, since stop may expect them.
   */
  private void runStop(SessionCommand startCommand) throws IOException, InterruptedException {
    if (startCommand.isRunning()) {
      startCommand.terminateProcesses();
    }
    notifyWatchdog();
    SessionCommand stop = log.startCommand(fault.stop(), Map.of());
    stop.waitForExit(COMMAND_TIMEOUT);
    String failure = stop.hasSucceeded() ? null : stop.describeFailure();
    unconfirmedReason = failure == null ? null : "its stop command " + failure;
    if (stop.isRunning()) {
      stop.terminateProcesses();
    }
    startCommand.terminateProcesses();
    if (failure != null) {
      throw createFailure("stop", failure);
    }
  }

  private void notifyWatchdog() {
    if (watchdog != null) {
      watchdog.reportProgress();
    }
  }

  /** Returns a warning if the fault may still be in effect, and nothing in later calls. */
  synchronized Optional<String> takeWarning() {
    Optional<String> reason = Optional.ofNullable(unconfirmedReason);
    unconfirmedReason = null;
    return reason.map(
        text ->
            "the fault '%s' may still be in effect: %s; see %s"
                .formatted(fault.getLabel(), text, log.getFile()));
  }

  private IOException createFailure(String key, String failure) {
    return new IOException(
        "the %s command of the fault '%s' %s; see %s"
            .formatted(key, fault.getLabel(), failure, log.getFile()));
  }
}
