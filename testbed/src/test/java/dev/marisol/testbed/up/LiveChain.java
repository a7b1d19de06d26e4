package dev.marisol.testbed.up;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.testbed.MarisolProcess;
import dev.marisol.testbed.cli.MarisolCommand;
import dev.marisol.testbed.cluster.ClusterFile;
import dev.marisol.testbed.run.JsonFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.apache.commons.lang3.ArrayUtils;

/** Runs commands on the directory of a chain that is up. */
record LiveChain(Path directory) {
  /** Returns all of the command's output. */
  String runCommand(int expectedStatus, String command, String... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int status =
        MarisolCommand.execute(
            writer, writer, ArrayUtils.insert(0, arguments, command, directory.toString()));
    assertThat(status).as("%s", output).isEqualTo(expectedStatus);
    return output.toString();
  }

  /** Runs {@code marisol fault} with {@code arguments}, split at spaces. */
  String injectFault(int expectedStatus, String arguments) {
    return runCommand(expectedStatus, "fault", arguments.split(" ", -1));
  }

  String getStatus() {
    return runCommand(0, "status");
  }

  long getPid(String nodeName) throws IOException {
    return JsonFiles.readFile(directory.resolve(ClusterFile.FILE_NAME), ClusterFile.class)
        .nodes()
        .stream()
        .filter(node -> node.name().equals(nodeName))
        .findFirst()
        .orElseThrow()
        .pid();
  }

  void waitForStatus(String regex) throws Exception {
    MarisolProcess.waitUntil(
        regex, () -> Pattern.compile(regex, Pattern.DOTALL).matcher(getStatus()).find());
  }

  void waitUntilHealthy() throws Exception {
    waitForStatus("^(?=.* leader )(.* (leader|follower) ){3}.*active faults: none");
  }

  static void sendSignal(String signal, long pid) throws Exception {
    assertThat(new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + pid).start().waitFor())
        .isZero();
  }
}
