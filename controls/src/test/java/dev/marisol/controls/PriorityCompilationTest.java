package dev.marisol.controls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.admission.QueueDelayLimit;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** The compiler's defect JDK-8376400 needs a certain profile, and so a JVM of its own. */
class PriorityCompilationTest {
  @Test
  void firstCriticalRequestAfterCompilationIsNotTakenForDemoted() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xbatch",
                "-cp",
                System.getProperty("java.class.path"),
                ProfileMain.class.getName())
            .redirectErrorStream(true)
            .start();

    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  /** Gives both predicates a mixed profile, and their caller one of normal requests only. */
  static final class ProfileMain {
    private ProfileMain() {}

    public static void main(String[] arguments) {
      Priority[] priorities = {Priority.NORMAL, Priority.CRITICAL, Priority.ofDemotion(3)};
      double sum = 0;
      for (int index = 0; index < 3000; index++) {
        sum += priorities[index % 3].isDemoted() ? 1 : 0;
        sum += priorities[index % 3].isCritical() ? 1 : 0;
      }
      for (int index = 0; index < 300_000; index++) {
        sum += getLimitNanos(priorities[0]);
      }
      System.out.println(sum + getLimitNanos(priorities[1]));
    }

    private static double getLimitNanos(Priority priority) {
      return QueueDelayLimit.DEFAULT.getLimitNanos(priority, Deadline.NONE, 0);
    }
  }
}
