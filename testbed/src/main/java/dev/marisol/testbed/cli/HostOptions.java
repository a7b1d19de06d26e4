package dev.marisol.testbed.cli;

import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.hosts.HostAddressCheck;
import dev.marisol.testbed.hosts.HostList;
import dev.marisol.testbed.hosts.SharedSecret;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The options that spread a chain over several machines. */
final class HostOptions {
  private static final String SPARE_FACTOR_KEY = "topology.spare_factor";

  /** Without {@code --bind}, this host's entry may have any local address. */
  private static final String ALL_ADDRESSES = "0.0.0.0";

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
      names = "--load-hosts",
      paramLabel = "LIST",
      split = ",",
      hideParamSyntax = true,
      description =
          "run: further hosts that run all load generators and no node. Their indexes follow those of --hosts.")
  private List<String> loadNames = List.of();

  @Option(
      names = "--host-index",
      paramLabel = "N",
      description =
          "This host's index, from 0. Default: that of the one entry with an address of this machine.")
  private @Nullable Integer localIndex;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The first of one port per host and three per node. Default: 10000.")
  private int basePort = 10_000;

  @Option(
      names = "--bind",
      paramLabel = "ADDRESS",
      description =
          "The local address to listen on; 0.0.0.0 is all of them. Default: this host's entry of the list.")
  private @Nullable String bindHost;

  @Option(
      names = "--generator-hosts",
      paramLabel = "N",
      description = "Puts load generators on the first N hosts only. Default: on all.")
  private @Nullable Integer generatorHostCount;

  /** Derived once, since that is slow by design and each planned run needs a host list. */
  private @Nullable String sharedKey;

  /** Gives a run that scales enough spares to reach its counts with half of its hosts. */
  static ScenarioDocument addSpares(ScenarioDocument document) {
    Topology topology = document.resolve().topology();
    return topology.countSlots() > topology.countNodes()
            && document.findText(SPARE_FACTOR_KEY).equals(Optional.of("1"))
        ? document.withValue(SPARE_FACTOR_KEY, "2", "--hosts")
        : document;
  }

  /** Returns the hosts of a run, or throws a usage error if they cannot run {@code topology}. */
  HostList createHostList(CommandLine command, Topology topology) {
    if (loadNames.isEmpty()) {
      return createHostList(command, topology, () -> parseEntries(names));
    }
    if (generatorHostCount != null) {
      throw new ParameterException(command, "--generator-hosts cannot be used with --load-hosts");
    }
    return createHostList(command, topology, () -> parseEntries(names).withLoadHosts(loadNames));
  }

  /** The same for a chain that accepts hosts, and that {@code addedEntries} have joined. */
  HostList createHostList(CommandLine command, Topology topology, List<String> addedEntries) {
    if (!loadNames.isEmpty()) {
      throw new ParameterException(
          command, "--load-hosts needs marisol run; with up, every host runs nodes");
    }
    return createHostList(
        command,
        topology,
        () ->
            parseEntries(Stream.concat(names.stream(), addedEntries.stream()).toList())
                .withOriginalCount(names.size()));
  }

  private HostList parseEntries(List<String> entries) {
    return HostList.parseEntries(
        entries,
        /* localIndex= */ 0,
        Objects.requireNonNullElse(generatorHostCount, names.size()),
        basePort,
        Objects.requireNonNullElse(bindHost, ALL_ADDRESSES),
        getSharedKey());
  }

  private String getSharedKey() {
    if (sharedKey == null) {
      sharedKey =
          SharedSecret.deriveKey(
              Objects.requireNonNullElse(System.getenv("MARISOL_TOKEN"), ""), names);
    }
    return sharedKey;
  }

  private HostList createHostList(
      CommandLine command, Topology topology, Supplier<HostList> parser) {
    try {
      HostList parsed = parser.get();
      parsed.checkTopology(topology);
      HostList hosts =
          parsed.withLocalIndex(
              localIndex == null ? HostAddressCheck.findLocalIndex(parsed) : localIndex);
      if (bindHost == null) {
        hosts = hosts.withBindHost(HostAddressCheck.findListedAddress(hosts));
      }
      HostAddressCheck.verifyAddress(hosts);
      return hosts;
    } catch (IllegalArgumentException exception) {
      throw new ParameterException(command, exception.getMessage(), exception);
    }
  }
}
