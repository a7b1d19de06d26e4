package dev.marisol.testbed.service;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.List;

/**
 * A shell that removes a fault if this JVM is killed, which it sees as the end of its standard
 * input. It gets one line before the JVM runs {@code stop}, which may not be idempotent, and one
 * after.
 */
final class FaultWatchdog {
  private static final String SCRIPT =
      """
      message=$1
      shift
      if read -r line; then
        read -r line && exit
      else
        kill -s KILL -- "-$0" 2>/dev/null
        [ $# -gt 0 ] && "$@" >/dev/null 2>&1 && exit
      fi
      printf '%s\\n' "$message" >&2
      """;

  private final Process process;

  FaultWatchdog(SessionCommand start, List<String> stop, String faultLabel) throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "sh",
                "-c",
                SCRIPT,
                Long.toString(start.getGroupId()),
                "marisol was killed: the fault '" + faultLabel + "' may still be in effect."));
    arguments.addAll(stop);
    process =
        SessionCommand.createBuilder(arguments)
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.INHERIT)
            .start();
  }

  /** Is called once before {@code stop} starts, and once after it has ended. */
  void reportProgress() {
    try {
      process.getOutputStream().write('\n');
      process.getOutputStream().flush();
    } catch (IOException brokenPipe) {
      // The watchdog was killed. The fault must be removed all the same.
    }
  }
}
