package dev.marisol.testbed.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.testbed.scenario.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommandFaultIT {
  @TempDir Path directory;

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isLessThan(Duration.ofMinutes(2));
      Thread.sleep(20);
    }
  }

  private List<String> createCommand(String script) {
    return script.isEmpty()
        ? List.of()
        : List.of("sh", "-c", "cd \"$0\"; " + script, "" + directory);
  }

  private CommandFault createFault(String start, String stop) {
    return new CommandFault(
        new Fault.Command(
            Duration.ZERO, Duration.ofSeconds(1), createCommand(start), createCommand(stop)),
        new CommandLog(directory.resolve("log"), List.of()));
  }

  private long readPid() throws IOException {
    return Long.parseLong(Files.readString(directory.resolve("pid")).strip());
  }

  /** A zombie has no command. */
  private static boolean isRunning(long pid) {
    return ProcessHandle.of(pid).flatMap(process -> process.info().command()).isPresent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"wait", "exit"})
  void childOfStartThatIgnoresSigtermEndsWithTheFault(String lastCommand) throws Exception {
    CommandFault fault =
        createFault("(trap '' TERM; exec sleep 300) & echo $! >pid; " + lastCommand, "true");

    fault.runFault();

    waitUntil(() -> !isRunning(readPid()));
    assertThat(fault.takeWarning()).isEmpty();
  }

  @Test
  void childOfASuccessfulStartWithoutStopIsKeptAndNamed() throws Exception {
    CommandFault fault = createFault("sleep 300 & echo $! >pid", "");

    fault.runFault();

    boolean isKept = isRunning(readPid());
    ProcessHandle.of(readPid()).ifPresent(ProcessHandle::destroyForcibly);
    assertThat(isKept).isTrue();
    assertThat(fault.takeWarning()).get().asString().contains("may still be in effect");
  }

  @Test
  void failedStopRunsOnceAndLeavesAWarning() throws Exception {
    CommandFault fault = createFault("true", "echo stop; exit 5");

    assertThatThrownBy(fault::runFault).hasMessageContaining("exited with status 5");
    fault.stopFault();

    assertThat(directory.resolve("log")).hasContent("stop");
    assertThat(fault.takeWarning()).get().asString().contains("may still be in effect");
  }

  @Test
  void backgroundChildThatPrintsASecretLateIsRedactedAndSurvives() throws Exception {
    CommandLog log = new CommandLog(directory.resolve("log"), List.of("s3cr3t"));
    String script = "(until [ -e go ]; do sleep 0.1; done; echo s3cr3t; sleep 0.2; echo end) &";

    assertThat(log.startCommand(createCommand(script), Map.of()).waitForExit(Duration.ofMinutes(1)))
        .isTrue();
    log.flush();
    Files.createFile(directory.resolve("go"));

    waitUntil(() -> Files.readString(log.getFile()).contains("end"));
    assertThat(log.getFile()).hasContent("[redacted]\nend");
  }
}
