package dev.marisol.testbed.service;

import dev.marisol.testbed.load.RequestTemplate;
import dev.marisol.testbed.load.TlsProperties;
import dev.marisol.testbed.scenario.Fault;
import dev.marisol.testbed.scenario.ServiceSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The user's commands of one run: {@code reset}, the faults and {@code verify}. Closing it, or the
 * end of this JVM by a signal, removes every fault and names those that may remain. Its methods
 * block, and are thread-safe.
 */
final class ServiceCommands implements AutoCloseable {
  /** For {@code reset} and {@code verify}. */
  static final Duration TIMEOUT = Duration.ofMinutes(10);

  private static final String ANSWERED_IDS_VARIABLE = "MARISOL_ANSWERED_IDS";

  private final ServiceSpec service;
  private final List<CommandLog> logs = new ArrayList<>();
  private final CommandLog resetLog;
  private final CommandLog verifyLog;
  private final Map<Integer, CommandFault> faultsByIndex = new TreeMap<>(Comparator.reverseOrder());
  private final Thread shutdownHook = new Thread(this::stopCommands, "stop-commands");
  private @Nullable SessionCommand latestCommand;
  private boolean isStopped;

  ServiceCommands(ServiceSpec service, List<Fault> faults, Function<String, Path> logFilesByName) {
    this.service = service;
    List<String> secrets =
        Stream.concat(
                RequestTemplate.createAll(service).stream()
                    .flatMap(template -> template.listSecrets().stream()),
                TlsProperties.listPasswords().stream())
            .distinct()
            .toList();
    resetLog = new CommandLog(logFilesByName.apply("reset"), secrets);
    verifyLog = new CommandLog(logFilesByName.apply("verify"), secrets);
    logs.addAll(List.of(resetLog, verifyLog));
    for (int index = 0; index < faults.size(); index++) {
      if (faults.get(index) instanceof Fault.Command command) {
        CommandLog log = new CommandLog(logFilesByName.apply("fault-" + (index + 1)), secrets);
        logs.add(log);
        faultsByIndex.put(index, new CommandFault(command, log));
      }
    }
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  void runReset() throws IOException, InterruptedException {
    int exitStatus = runCommand("reset", service.reset(), Map.of(), resetLog);
    if (exitStatus != 0) {
      throw new IOException(
          "service.reset exited with status %d; see %s".formatted(exitStatus, resetLog.getFile()));
    }
  }

  void runFault(int faultIndex) throws IOException, InterruptedException {
    Objects.requireNonNull(faultsByIndex.get(faultIndex)).runFault();
  }

  /** Returns the exit status of {@code verify}, which is given the ids in {@code idFile}. */
  int runVerify(Path idFile) throws IOException, InterruptedException {
    return runCommand(
        "verify",
        service.verify(),
        Map.of(ANSWERED_IDS_VARIABLE, idFile.toAbsolutePath().toString()),
        verifyLog);
  }

  private int runCommand(
      String key, List<String> arguments, Map<String, String> variables, CommandLog log)
      throws IOException, InterruptedException {
    SessionCommand command;
    synchronized (this) {
      if (isStopped) {
        throw new IOException("the run ended before service." + key);
      }
      command = log.startCommand(arguments, variables);
      latestCommand = command;
    }
    if (!command.waitForExit(TIMEOUT)) {
      throw new IOException(
          "service.%s did not exit within %d minutes; see %s"
              .formatted(key, TIMEOUT.toMinutes(), log.getFile()));
    }
    return command.getExitStatus();
  }

  @Override
  public void close() {
    stopCommands();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  /** Stops the latest fault first, and goes on after one that cannot be stopped. */
  private synchronized void stopCommands() {
    isStopped = true;
    for (CommandFault fault : faultsByIndex.values()) {
      try {
        fault.stopFault();
      } catch (IOException | InterruptedException e) {
        printWarning(String.valueOf(e.getMessage()));
      }
      fault.takeWarning().ifPresent(ServiceCommands::printWarning);
    }
    try {
      if (latestCommand != null && latestCommand.isRunning()) {
        latestCommand.terminateProcesses();
      }
      for (CommandLog log : logs) {
        log.flush();
      }
    } catch (IOException | InterruptedException e) {
      printWarning("cannot end service.reset or service.verify: " + e);
    }
  }

  @SuppressWarnings("SystemOut") // A shutdown hook has no other way to the user.
  private static void printWarning(String warning) {
    System.err.println("marisol: " + warning);
  }
}
