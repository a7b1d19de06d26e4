package dev.marisol.testbed.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.commons.lang3.ArrayUtils;

/** Runs a main class in a process that exits when its heap is exhausted. */
final class BoundedHeap {
  private BoundedHeap() {}

  /** Returns the output of the process, including its standard error. */
  static String runMain(int heapMebibytes, Class<?> mainClass, String... arguments)
      throws IOException, InterruptedException {
    String[] command = {
      Path.of(System.getProperty("java.home"), "bin", "java").toString(),
      "-Xmx" + heapMebibytes + "m",
      "-XX:+UseSerialGC",
      "-XX:ActiveProcessorCount=2",
      "-XX:+ExitOnOutOfMemoryError",
      "-cp",
      System.getProperty("java.class.path"),
      mainClass.getName()
    };
    Process process =
        new ProcessBuilder(ArrayUtils.addAll(command, arguments)).redirectErrorStream(true).start();
    try {
      return new String(process.getInputStream().readAllBytes(), UTF_8);
    } finally {
      process.destroyForcibly().waitFor();
    }
  }
}
