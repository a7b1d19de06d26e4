package dev.marisol.testbed.cli;

import dev.marisol.testbed.run.ExitStatus;
import dev.marisol.testbed.up.ControlClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code marisol fault}. Its arguments are the keys of an entry of a scenario's {@code faults}. */
@Command(
    name = "fault",
    description =
        "Applies one fault to the cluster that is up, and returns once it is in effect. The"
            + " cluster removes it after its duration.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  marisol fault demo restart store-0-leader --duration 5s --disk empty --wait",
      "  marisol fault demo slowdown store --duration 5s --factor 5",
      "  marisol fault demo partition cache-0,cache-1 --duration 5s --from store"
    })
final class FaultCommand implements Callable<Integer> {
  private final Map<String, String> keys = new LinkedHashMap<>();

  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "DIR", description = "The --output of marisol up.")
  private Path directory = Path.of("");

  @Option(names = "--wait", description = "Returns only when the fault is confirmed removed.")
  private boolean waitsForRemoval;

  @Parameters(
      index = "1",
      paramLabel = "TYPE",
      description =
          "restart, drain, kill, flush, pause, partition, delay, packet_loss, packet_limit, slowdown,"
              + " error, slow_disk or cpu_limit.")
  void setType(String type) {
    keys.put("type", type);
  }

  @Parameters(
      index = "2",
      paramLabel = "TARGET",
      description = "Comma-separated tiers, nodes, shards or roles, such as store-0-leader.")
  void setTarget(String names) {
    keys.put("target", formatList(names));
  }

  @Option(names = "--duration", paramLabel = "D", description = "All types but kill and flush.")
  void setDuration(String duration) {
    keys.put("duration", duration);
  }

  @Option(
      names = "--disk",
      paramLabel = "STATE",
      description = "restart: keep, empty, old or power_loss.")
  void setDisk(String disk) {
    keys.put("disk", disk);
  }

  @Option(
      names = "--from",
      paramLabel = "TARGET",
      description = "partition, delay: default every other node.")
  void setFrom(String names) {
    keys.put("from", formatList(names));
  }

  @Option(
      names = "--direction",
      paramLabel = "NAME",
      description = "partition: both, inbound or outbound.")
  void setDirection(String direction) {
    keys.put("direction", direction);
  }

  @Option(
      names = "--latency",
      paramLabel = "D",
      description = "delay, slow_disk: the added latency.")
  void setLatency(String latency) {
    keys.put("latency", latency);
  }

  @Option(
      names = "--factor",
      paramLabel = "F",
      description = "slowdown: multiplies the service time.")
  void setFactor(String factor) {
    keys.put("factor", factor);
  }

  @Option(
      names = "--share",
      paramLabel = "F",
      description = "error: the share of requests that fail; packet_loss: of packets.")
  void setShare(String share) {
    keys.put("share", share);
  }

  @Option(
      names = "--packet-rate",
      paramLabel = "N",
      description = "packet_limit: packets per second for each process.")
  void setPacketRate(String packetRate) {
    keys.put("packet_rate", packetRate);
  }

  @Option(
      names = "--max-queue-delay",
      paramLabel = "D",
      description = "packet_limit: the longest wait of a packet. Default: 25ms.")
  void setMaxQueueDelay(String delay) {
    keys.put("max_queue_delay", delay);
  }

  @Option(names = "--cpu", paramLabel = "CORES", description = "cpu_limit: cores for each process.")
  void setCpu(String cores) {
    keys.put("cpu", cores);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    spec.commandLine()
        .getOut()
        .print(new ControlClient(directory).injectFault(keys, waitsForRemoval));
    return ExitStatus.EXPECTED;
  }

  private static String formatList(String names) {
    return names.contains(",") ? "[" + names + "]" : names;
  }
}
