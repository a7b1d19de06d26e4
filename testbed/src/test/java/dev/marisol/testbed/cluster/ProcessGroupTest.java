package dev.marisol.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.node.process.JvmCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ProcessGroupTest {
  private static final String SCHED_OTHER = "0";
  private static final String SCHED_IDLE = "5";

  @TempDir private Path directory;

  /** Runs until its standard input ends. */
  public static final class IdleMain {
    private IdleMain() {}

    public static void main(String[] arguments) throws IOException {
      System.err.println("started");
      System.in.readAllBytes();
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void lowersThePriorityOfOnlyTheOptimizingCompiler() throws Exception {
    try (ProcessGroup group = new ProcessGroup(directory, List.of(), event -> {})) {
      long pid =
          group.startProcess("idle", JvmCommand.buildGeneratorCommand(IdleMain.class, 1)).getPid();
      while (!Files.readString(group.resolveLogFile("idle")).contains("started")) {
        Thread.sleep(20);
      }

      group.lowerCompilerPriority();

      assertThat(readPolicy(pid, "C2 Compiler")).isEqualTo(SCHED_IDLE);
      assertThat(readPolicy(pid, "C1 Compiler")).isEqualTo(SCHED_OTHER);
      assertThat(readPolicy(pid, "java")).isEqualTo(SCHED_OTHER);
    }
  }

  private static String readPolicy(long pid, String threadName) throws IOException {
    int threadId = ProcFiles.findThreadIds(pid, threadName).get(0);
    String stat = Files.readString(Path.of("/proc/" + pid + "/task/" + threadId + "/stat"));
    return stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[38];
  }
}
