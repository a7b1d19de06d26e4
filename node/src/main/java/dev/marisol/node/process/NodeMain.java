package dev.marisol.node.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.marisol.services.store.disk.DataDirectoryException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;

/**
 * The main class of a node. It reads a {@link NodeLaunch} and then {@link NodeCommand}s from
 * standard input, writes {@link NodeEvent}s to standard output, and exits at the end of its input.
 */
public final class NodeMain {
  /** The exit status after an uncaught exception on any thread. The log ends with its cause. */
  public static final int FAILURE_STATUS = 70;

  private NodeMain() {}

  public static void main(String[] arguments) throws IOException {
    Thread.setDefaultUncaughtExceptionHandler(NodeMain::haltOnFailure);
    PrintStream events = System.out;
    // Some libraries print to standard output.
    System.setOut(System.err);
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    String line = input.readLine();
    if (line != null) {
      NodeProcess node =
          NodeProcess.start(
              NodeProtocol.LAUNCH.decode(line),
              event -> events.println(NodeProtocol.encodeEvent(event)));
      while ((line = input.readLine()) != null) {
        node.submitCommand(NodeProtocol.COMMANDS.decode(line));
      }
    }
    // Everything acknowledged is already durable, so a node has no shutdown procedure.
    Runtime.getRuntime().halt(0);
  }

  /** A node whose state may be inconsistent must not answer again. */
  static void haltOnFailure(Thread thread, Throwable failure) {
    try {
      System.err.println("fatal error on thread " + thread.getName());
      failure.printStackTrace();
      Throwable cause = failure;
      while (cause.getCause() != null) {
        cause = cause.getCause();
      }
      System.err.println(cause instanceof DataDirectoryException ? cause.getMessage() : cause);
    } finally {
      Runtime.getRuntime().halt(FAILURE_STATUS);
    }
  }
}
