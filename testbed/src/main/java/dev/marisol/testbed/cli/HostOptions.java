package dev.marisol.testbed.cli;

import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.hosts.HostAddressCheck;
import dev.marisol.testbed.hosts.HostList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The options that spread a chain over several machines. */
final class HostOptions {
  @Option(
      names = "--hosts",
      required = true,
      paramLabel = "LIST",
      split = ",",
      hideParamSyntax = true,
      description =
          "Comma-separated names or addresses, optionally as NAME@ZONE, in the same order on every"
              + " host. Each needs the same secret in MARISOL_TOKEN.")
  private List<String> names = List.of();

  @Option(
      names = "--host-index",
      required = true,
      paramLabel = "N",
      description = "This host's index in the list, from 0.")
  private int localIndex;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The first of one port per host and three per node. Default: 10000.")
  private int basePort = 10_000;

  @Option(
      names = "--bind",
      paramLabel = "ADDRESS",
      description = "The local address to listen on. Default: 0.0.0.0.")
  private String bindHost = "0.0.0.0";

  @Option(
      names = "--generator-hosts",
      paramLabel = "N",
      description = "run: puts load generators on the first N hosts only. Default: on all.")
  private @Nullable Integer generatorHostCount;

  /** Returns the hosts, or throws a usage error if they cannot run {@code topology}. */
  HostList createHostList(CommandLine command, Topology topology) {
    try {
      HostList hosts =
          HostList.parseEntries(
              names,
              localIndex,
              Objects.requireNonNullElse(generatorHostCount, names.size()),
              basePort,
              bindHost,
              Objects.requireNonNullElse(System.getenv("MARISOL_TOKEN"), ""));
      hosts.checkTopology(topology);
      HostAddressCheck.verifyAddress(hosts);
      return hosts;
    } catch (IllegalArgumentException exception) {
      throw new ParameterException(command, exception.getMessage(), exception);
    }
  }
}
