package dev.marisol.testbed.up;

import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.cluster.ClusterLayout;
import dev.marisol.testbed.cluster.ProcessGroup;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.fault.LatestSamples.Sample;
import dev.marisol.testbed.hosts.HostLinks;
import dev.marisol.testbed.hosts.HostList;
import dev.marisol.testbed.up.HostMessage.NodeReport;
import dev.marisol.testbed.up.HostMessage.Report;
import dev.marisol.testbed.up.HostMessage.Result;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.lang3.exception.ExceptionUtils;

/**
 * Shares the samples of every node with every host, so that each can show the whole chain and find
 * its leaders. No host waits for another, so a replacement starts as the first one did.
 */
final class NetworkedHosts implements OtherHosts {
  private static final Duration REPORT_INTERVAL = Duration.ofMillis(200);
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(3);

  private record ReceivedReport(Report report, long arrivalNanos) {}

  private final HostList hosts;
  private final Topology topology;
  private final ClusterLayout layout;
  private final ProcessGroup group;
  private final HostLinks<HostMessage> links;
  private final long incarnation = new SecureRandom().nextLong();
  private final Map<Integer, ReceivedReport> reportsByHost = new TreeMap<>();
  private final Map<Integer, Long> sampleTimesByNode = new HashMap<>();
  private boolean acceptsRequests;

  NetworkedHosts(HostList hosts, Topology topology, ClusterLayout layout, ProcessGroup group) {
    this.hosts = hosts;
    this.topology = topology;
    this.layout = layout;
    this.group = group;
    links =
        new HostLinks<>(
            group.getLoop(),
            hosts,
            layout.token(),
            HostMessage.class,
            message -> message.checkBounds(hosts, layout.hostsByNode()));
  }

  @Override
  public void startReports(ClusterConsole console) {
    links.serveRequests(
        message ->
            CompletableFuture.completedFuture(message)
                .thenCompose(
                    request -> handleMessage(console, request).thenApply(done -> new Result(null)))
                .exceptionally(
                    failure ->
                        new Result(
                            String.valueOf(ExceptionUtils.getRootCause(failure).getMessage()))));
    sendReports(console);
  }

  @Override
  public void acceptRequests() {
    acceptsRequests = true;
  }

  @Override
  public CompletableFuture<String> forwardRequest(
      HostMessage request, Duration timeout, Set<Integer> requiredNodes) {
    Map<Integer, String> failuresByHost = new TreeMap<>();
    return Futures.runAll(
            links.listOtherHosts(),
            host ->
                callHost(host, request, timeout)
                    .thenAccept(
                        failure -> failure.ifPresent(text -> failuresByHost.put(host, text))))
        .thenCompose(
            done -> {
              StringBuilder lines = new StringBuilder();
              failuresByHost.forEach(
                  (host, failure) ->
                      lines.append(
                          "%s did not confirm: %s%n".formatted(hosts.describeHost(host), failure)));
              return requiredNodes.stream()
                      .map(layout.hostsByNode()::get)
                      .anyMatch(failuresByHost::containsKey)
                  ? CompletableFuture.failedFuture(new IOException(lines.toString().strip()))
                  : CompletableFuture.completedFuture(lines.toString());
            });
  }

  @Override
  public List<Report> listReports() {
    return reportsByHost.entrySet().stream()
        .filter(entry -> isReplying(entry.getKey()))
        .map(entry -> entry.getValue().report())
        .toList();
  }

  @Override
  public List<String> describeHosts() {
    return IntStream.range(0, layout.hostCount())
        .mapToObj(
            host ->
                "%s%s: %s"
                    .formatted(
                        hosts.describeHost(host),
                        host == layout.hostIndex() || isReplying(host) ? "" : " does not reply",
                        layout.listNodes(host).stream()
                            .map(topology::getNodeName)
                            .collect(Collectors.joining(", "))))
        .toList();
  }

  /** Completes with the reason for which {@code host} did not carry out {@code request}, if any. */
  private CompletableFuture<Optional<String>> callHost(
      int host, HostMessage request, Duration timeout) {
    CompletableFuture<Optional<HostMessage>> reply =
        isReplying(host)
            ? links.callHost(host, request, timeout)
            : CompletableFuture.completedFuture(Optional.empty());
    return reply.thenApply(
        result ->
            result.orElse(null) instanceof Result received
                ? Optional.ofNullable(received.failure())
                : Optional.of("no reply"));
  }

  private boolean isReplying(int host) {
    ReceivedReport received = reportsByHost.get(host);
    return received != null
        && group.getLoop().nanoTime() - received.arrivalNanos() < SILENCE_TIMEOUT.toNanos();
  }

  private void sendReports(ClusterConsole console) {
    long nowNanos = group.getLoop().nanoTime();
    List<NodeReport> nodes =
        group.getRecorder().getLatestSamples().getSamples().stream()
            .filter(sample -> layout.hostsByNode().get(sample.node()) == layout.hostIndex())
            .map(
                sample ->
                    new NodeReport(
                        sample.node(),
                        sample.incarnation(),
                        sample.nanoTime(),
                        nowNanos - sample.nanoTime(),
                        console.isRunning(sample.node()),
                        Arrays.stream(sample.values()).boxed().toList()))
            .toList();
    Report report = console.createReport(layout.hostIndex(), incarnation, nodes);
    for (int host : links.listOtherHosts()) {
      var unused = links.callHost(host, report, SILENCE_TIMEOUT);
      if (!isReplying(host)) {
        removeSamples(host, List.of());
      }
    }
    group.getLoop().schedule(REPORT_INTERVAL.toNanos(), () -> sendReports(console));
  }

  private CompletableFuture<?> handleMessage(ClusterConsole console, HostMessage message) {
    if (message instanceof Report report) {
      receiveReport(console, report);
      return Futures.getCompleted();
    }
    if (!acceptsRequests) {
      throw new BadRequestException("it is still starting");
    }
    if (message instanceof HostMessage.Controls controls) {
      return console.adoptControls(controls);
    }
    if (message instanceof HostMessage.FaultKeys fault) {
      return console.applyFault(fault);
    }
    throw new BadRequestException("message must be a request, got " + message);
  }

  private void receiveReport(ClusterConsole console, Report report) {
    long nowNanos = group.getLoop().nanoTime();
    ReceivedReport previous =
        reportsByHost.put(report.host(), new ReceivedReport(report, nowNanos));
    if (previous != null && previous.report().incarnation() != report.incarnation()) {
      console.forgetKills(Set.copyOf(layout.listNodes(report.host())));
    }
    removeSamples(report.host(), report.nodes().stream().map(NodeReport::node).toList());
    for (NodeReport node : report.nodes()) {
      if (!Objects.equals(sampleTimesByNode.put(node.node(), node.nanoTime()), node.nanoTime())) {
        long[] values = node.values().stream().mapToLong(Long::longValue).toArray();
        group
            .getRecorder()
            .recordSample(new Sample(node.node(), node.pid(), nowNanos - node.ageNanos(), values));
      }
    }
    if (acceptsRequests) {
      var unused = console.adoptControls(report.controls());
    }
  }

  private void removeSamples(int host, List<Integer> keptNodes) {
    for (int node : layout.listNodes(host)) {
      if (!keptNodes.contains(node)) {
        sampleTimesByNode.remove(node);
        group.getRecorder().getLatestSamples().removeSample(node);
      }
    }
  }
}
