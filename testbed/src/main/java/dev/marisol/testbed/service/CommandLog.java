package dev.marisol.testbed.service;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** Starts a user's commands with their output in one file, which never holds a secret. */
final class CommandLog {
  private static final long FLUSH_TIMEOUT_MILLIS = 1000;

  private final Path file;
  private final List<String> secrets;
  private final List<Process> redactors = new CopyOnWriteArrayList<>();

  CommandLog(Path file, List<String> secrets) {
    this.file = file;
    this.secrets = secrets;
  }

  Path getFile() {
    return file;
  }

  /** Starts a command with an empty standard input, and {@code variables} added. Thread-safe. */
  SessionCommand startCommand(List<String> arguments, Map<String, String> variables)
      throws IOException {
    Process process = startProcess(arguments, variables);
    process.getOutputStream().close();
    return new SessionCommand(process);
  }

  /**
   * Starts a command's process, which runs the command only after {@link SessionCommand#release}.
   */
  SessionCommand startHeldCommand(List<String> arguments) throws IOException {
    List<String> held = new ArrayList<>(List.of("sh", "-c", "read -r line && exec \"$@\"", "sh"));
    held.addAll(arguments);
    return new SessionCommand(startProcess(held, Map.of()));
  }

  private Process startProcess(List<String> arguments, Map<String, String> variables)
      throws IOException {
    ProcessBuilder command = SessionCommand.createBuilder(arguments).redirectErrorStream(true);
    command.environment().putAll(variables);
    Redirect output = Redirect.appendTo(file.toFile());
    List<Process> pipeline =
        ProcessBuilder.startPipeline(
            secrets.isEmpty()
                ? List.of(command.redirectOutput(output))
                : List.of(command, RedactorMain.createBuilder(secrets).redirectOutput(output)));
    redactors.addAll(pipeline.subList(1, pipeline.size()));
    return pipeline.get(0);
  }

  /** Waits briefly for the output so far. A command's background child can keep the log open. */
  void flush() throws InterruptedException {
    for (Process redactor : redactors) {
      redactor.waitFor(FLUSH_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }
  }
}
