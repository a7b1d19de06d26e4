package dev.marisol.testbed.up;

import static java.util.Objects.requireNonNull;

import dev.marisol.services.settings.Topology;
import dev.marisol.services.tier.Metric;
import dev.marisol.testbed.cluster.ClusterLayout;
import dev.marisol.testbed.cluster.ProcessCluster;
import dev.marisol.testbed.cluster.ProcessGroup;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.fault.LatestSamples;
import dev.marisol.testbed.fault.LatestSamples.Sample;
import dev.marisol.testbed.hosts.HostLinks;
import dev.marisol.testbed.hosts.HostList;
import dev.marisol.testbed.repair.RepairCoordinator;
import dev.marisol.testbed.scenario.Target;
import dev.marisol.testbed.up.HostMessage.FileVerification;
import dev.marisol.testbed.up.HostMessage.NodeReport;
import dev.marisol.testbed.up.HostMessage.Report;
import dev.marisol.testbed.up.HostMessage.Result;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.jspecify.annotations.Nullable;

/**
 * Shares the samples of every node with every host, so that each can show the whole chain and find
 * its leaders. No host waits for another, so a replacement starts as the first one did.
 */
final class NetworkedHosts implements OtherHosts {
  private static final Duration REPORT_INTERVAL = Duration.ofMillis(200);
  static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(3);

  /** A report is used for a decision only this long after it was asked for. */
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(2);

  private static final String NO_REPLY =
      "does not reply: it is not running, or has another MARISOL_TOKEN or --hosts";
  private static final String OTHER_SETTINGS =
      "was started with another scenario or other --controls. If it was started on a backup without"
          + " a scenario, every host needs a copy of that backup in its --output";
  private static final String OTHER_HISTORY =
      "has the directory of another chain, or of a copy that ran apart after a restore";
  private static final String LATER_RESTORE =
      "has run since a restore that this host lacks. That counts once most hosts have it, so start"
          + " the others";
  private static final String EARLIER_RESTORE =
      "lacks a restore that this host has. It takes that once most hosts have it, so start the others";

  /** A report that was made after {@code requestNanos}, however long it was then under way. */
  private record ReceivedReport(Report report, long requestNanos) {}

  private final LiveMembership membership;
  private final Topology topology;
  private final ClusterLayout layout;
  private final ProcessGroup group;
  private final ClusterData data;
  private final int settingsHash;
  private final Set<Integer> nodesWithFiles;
  private final ProcessCluster cluster;
  private final MarkFile markFile;
  private final KnownMarks marks;
  private final ReportFilter filter;
  private final ForeignHosts foreignHosts;
  private final RepairCoordinator repairs;
  private final HostLinks<HostMessage> links;
  private final JoinOrder joinOrder;
  private final Map<Long, Long> expiryNanosByFaultId = new HashMap<>();
  private final Map<Integer, ReceivedReport> reportsByHost = new TreeMap<>();
  private final Map<Integer, Long> sampleTimesByNode = new HashMap<>();

  /** Why the latest reply of each host did not count. */
  private final Map<Integer, String> rejectionsByHost = new HashMap<>();

  private @Nullable String hostConflict;

  private boolean acceptsRequests;
  private volatile boolean isChainServing;

  NetworkedHosts(
      LiveMembership membership,
      Topology topology,
      ClusterLayout layout,
      ProcessGroup group,
      ProcessCluster cluster,
      ClusterData data,
      int settingsHash,
      MarkFile markFile,
      RepairCoordinator repairs) {
    this.repairs = repairs;
    this.cluster = cluster;
    this.markFile = markFile;
    foreignHosts = new ForeignHosts(layout.hostIndex());
    marks = markFile.getKnownMarks();
    filter = new ReportFilter(topology, marks.getMarks(), group.getLoop()::nanoTime);
    this.data = data;
    this.settingsHash = settingsHash;
    nodesWithFiles = data.listNodesWithFiles(topology, layout.listLocalNodes());
    this.membership = membership;
    HostList hosts = membership.getHosts();
    this.topology = topology;
    this.layout = layout;
    this.group = group;
    joinOrder = new JoinOrder(hosts, group.getLoop().nanoTime());
    List<Integer> originalHosts = hosts.assignNodes(topology);
    links =
        new HostLinks<>(
            group.getLoop(),
            hosts,
            "up",
            HostMessage.class,
            message -> message.checkBounds(membership.getHosts(), originalHosts));
    membership.addHostListener(links::addHosts);
  }

  @Override
  public void startReports(ClusterConsole console) {
    links.serveRequests(
        message ->
            CompletableFuture.completedFuture(message)
                .thenCompose(request -> handleMessage(console, request))
                .exceptionally(
                    failure ->
                        new Result(
                            false,
                            String.valueOf(ExceptionUtils.getRootCause(failure).getMessage()))));
    pollHosts(console);
  }

  @Override
  public void acceptRequests() {
    acceptsRequests = true;
    filter.recordServing();
  }

  @Override
  public CompletableFuture<Optional<Integer>> findShardWithoutFiles(Set<Integer> shards) {
    return Futures.waitUntil(
            group.getLoop(),
            () ->
                shards.stream()
                    .allMatch(
                        shard ->
                            hasFilesElsewhere(shard)
                                || streamOtherReplicas(shard)
                                    .allMatch(node -> findReport(node).isPresent())))
        .thenCompose(
            known -> {
              Optional<Integer> lostShard =
                  shards.stream().filter(shard -> !hasFilesElsewhere(shard)).findFirst();
              // Before this host exits, the others need the time to read its report.
              return Futures.sleep(
                      group.getLoop(), lostShard.isPresent() ? SILENCE_TIMEOUT.toNanos() : 0)
                  .thenApply(elapsed -> lostShard);
            });
  }

  @Override
  public CompletableFuture<List<Report>> waitForReports() {
    return Futures.waitUntil(
            group.getLoop(),
            () ->
                findHostConflict().isPresent()
                    || (joinOrder.hasJoined() && (isChainServing || hasReportsOfAllReplicas())))
        .thenApply(known -> reportsByHost.values().stream().map(ReceivedReport::report).toList());
  }

  private boolean hasReportsOfAllReplicas() {
    return (!reportsByHost.isEmpty() || membership.countHosts() == 1)
        && IntStream.range(0, topology.storeShards())
            .flatMap(this::streamOtherReplicas)
            .allMatch(node -> findReport(node).isPresent());
  }

  @Override
  public Optional<String> findHostConflict() {
    return Optional.ofNullable(hostConflict)
        .or(
            () ->
                foreignHosts
                    .findRefusal(reportsByHost.keySet(), listReplicaHosts())
                    .filter(refusal -> !isChainServing && hasMarks()));
  }

  @Override
  public List<String> describeAbsentHosts() {
    return links.listOtherHosts().stream()
        .filter(host -> !isReplying(host))
        .map(host -> describeRejection(host, rejectionsByHost.getOrDefault(host, NO_REPLY)))
        .toList();
  }

  private String describeRejection(int host, String reason) {
    return membership.getHosts().describeHost(host) + " " + reason;
  }

  /**
   * A host without marks is of no history yet, so it neither counts for one nor is refused. Nor
   * does {@code marisol restore} give one to a directory without replicas' files.
   */
  private boolean hasMarks() {
    ChainMarks present = marks.getMarks();
    return nodesWithFiles.isEmpty()
        ? !present.shards().isEmpty()
        : !present.equals(ChainMarks.NONE);
  }

  private Set<Integer> listReplicaHosts() {
    return findOtherHosts(Set.copyOf(Target.parse("store", topology).nodeIndexes()));
  }

  @Override
  public boolean isChainServing() {
    return isChainServing;
  }

  @Override
  public CompletableFuture<String> forwardChange(HostMessage change, Duration timeout) {
    return callHosts(links.listOtherHosts(), change, timeout)
        .thenApply(results -> describeResults(results, Set.of()));
  }

  @Override
  public CompletableFuture<String> forwardFault(
      HostMessage.FaultKeys fault,
      Set<Integer> targets,
      boolean isForAllHosts,
      long expiryNanos,
      Duration timeout) {
    Set<Integer> targetHosts = findOtherHosts(targets);
    Collection<Integer> receivers = isForAllHosts ? links.listOtherHosts() : targetHosts;
    List<Integer> calledHosts = receivers.stream().filter(this::isServing).toList();
    expiryNanosByFaultId.put(fault.id(), expiryNanos);
    return callHosts(receivers, fault, timeout)
        .thenCompose(
            results -> {
              expiryNanosByFaultId.remove(fault.id());
              // A silent host may hold a report that lists the fault, until that report is too old.
              boolean hasSilentHost =
                  calledHosts.stream()
                      .anyMatch(host -> requireNonNull(results.get(host)).isEmpty());
              return Futures.sleep(group.getLoop(), hasSilentHost ? REPORT_TIMEOUT.toNanos() : 0)
                  .thenApply(elapsed -> describeResults(results, targetHosts));
            });
  }

  @Override
  public void requireHosts(Set<Integer> nodes, List<Report> reports) {
    for (int host : findOtherHosts(nodes)) {
      if (reports.stream().noneMatch(report -> report.host() == host && report.isServing())) {
        throw new CompletionException(
            new IOException(describeAbsence(host) + "; nothing was applied"));
      }
    }
  }

  @Override
  public List<Report> listRecentReports() {
    return reportsByHost.values().stream()
        .map(ReceivedReport::report)
        .filter(report -> isReplying(report.host()))
        .toList();
  }

  @Override
  public CompletableFuture<List<Report>> refreshReports() {
    long startNanos = group.getLoop().nanoTime();
    return Futures.runAll(
            links.listOtherHosts().stream().filter(this::isReplying).toList(), this::requestReport)
        .thenApply(
            done -> {
              long minNanos =
                  Math.max(startNanos, group.getLoop().nanoTime() - REPORT_TIMEOUT.toNanos());
              return reportsByHost.values().stream()
                  .filter(received -> received.requestNanos() >= minNanos)
                  .map(ReceivedReport::report)
                  .toList();
            });
  }

  @Override
  public CompletableFuture<Set<Integer>> verifyFiles(Set<Integer> replicas) {
    Set<Integer> verified = new TreeSet<>();
    Duration timeout = LocalNodes.VERIFICATION_TIMEOUT.plus(REPORT_INTERVAL);
    return Futures.runAll(
            findOtherHosts(replicas).stream().filter(this::isReplying).toList(),
            host -> {
              var reply = links.callHost(host, new FileVerification(replicas), timeout);
              cancelOnSilence(host, reply);
              return reply.thenAccept(
                  message -> {
                    if (message.orElse(null) instanceof FileVerification result) {
                      layout.listNodes(host).stream()
                          .filter(result.replicas()::contains)
                          .forEach(verified::add);
                    }
                  });
            })
        .thenApply(done -> verified);
  }

  @Override
  public List<String> describeHosts(Predicate<Integer> hasNode) {
    return IntStream.range(0, membership.countHosts())
        .mapToObj(
            host ->
                "%s%s: %s"
                    .formatted(
                        membership.getHosts().describeHost(host),
                        host == layout.hostIndex() || isReplying(host) ? "" : " does not reply",
                        layout.listSlots(host).stream()
                            .filter(hasNode)
                            .map(topology::getNodeName)
                            .collect(Collectors.joining(", "))))
        .toList();
  }

  private boolean hasFilesElsewhere(int shard) {
    return streamOtherReplicas(shard)
        .anyMatch(
            node ->
                findReport(node)
                    .filter(report -> report.isServing() || report.nodesWithFiles().contains(node))
                    .isPresent());
  }

  private IntStream streamOtherReplicas(int shard) {
    return IntStream.range(0, topology.replicas())
        .map(replica -> topology.getStoreIndex(shard, replica))
        .filter(node -> layout.hostsByNode().get(node) != layout.hostIndex());
  }

  private Optional<Report> findReport(int node) {
    return Optional.ofNullable(reportsByHost.get(layout.hostsByNode().get(node)))
        .map(ReceivedReport::report);
  }

  private Set<Integer> findOtherHosts(Set<Integer> nodes) {
    return nodes.stream()
        .map(layout.hostsByNode()::get)
        .filter(host -> host != layout.hostIndex())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Completes with each host's result, or with none for a host that is silent or still starts. */
  private CompletableFuture<Map<Integer, Optional<Result>>> callHosts(
      Collection<Integer> receivers, HostMessage request, Duration timeout) {
    Map<Integer, Optional<Result>> resultsByHost = new TreeMap<>();
    return Futures.runAll(
            receivers,
            host -> {
              CompletableFuture<Optional<HostMessage>> reply =
                  isServing(host)
                      ? links.callHost(host, request, timeout)
                      : CompletableFuture.completedFuture(Optional.empty());
              cancelOnSilence(host, reply);
              return reply.thenAccept(
                  message ->
                      resultsByHost.put(
                          host, message.filter(Result.class::isInstance).map(Result.class::cast)));
            })
        .thenApply(done -> resultsByHost);
  }

  private void cancelOnSilence(int host, CompletableFuture<Optional<HostMessage>> reply) {
    if (!isReplying(host)) {
      reply.complete(Optional.empty());
    } else if (!reply.isDone()) {
      group.getLoop().schedule(REPORT_INTERVAL.toNanos(), () -> cancelOnSilence(host, reply));
    }
  }

  /** Throws if a host reports a failure, or one of {@code requiredHosts} has no result. */
  private String describeResults(
      Map<Integer, Optional<Result>> resultsByHost, Set<Integer> requiredHosts) {
    StringBuilder lines = new StringBuilder();
    boolean isSuccess = true;
    for (Map.Entry<Integer, Optional<Result>> entry : resultsByHost.entrySet()) {
      int host = entry.getKey();
      Result result = entry.getValue().orElse(null);
      if (result == null) {
        isSuccess &= !requiredHosts.contains(host);
        lines.append(describeAbsence(host)).append(System.lineSeparator());
      } else {
        isSuccess &= result.isSuccess();
        lines.append(
            result.isSuccess()
                ? result.text()
                : "%s: %s%n".formatted(membership.getHosts().describeHost(host), result.text()));
      }
    }
    if (!isSuccess) {
      throw new CompletionException(new IOException(lines.toString().strip()));
    }
    return lines.toString();
  }

  private String describeAbsence(int host) {
    return "%s did not confirm: %s"
        .formatted(
            membership.getHosts().describeHost(host),
            isReplying(host) && !isServing(host) ? "it is still starting" : "no reply");
  }

  private boolean isServing(int host) {
    return isReplying(host) && requireNonNull(reportsByHost.get(host)).report().isServing();
  }

  private boolean isReplying(int host) {
    ReceivedReport received = reportsByHost.get(host);
    return received != null
        && group.getLoop().nanoTime() - received.requestNanos() < SILENCE_TIMEOUT.toNanos();
  }

  private Report createReport(ClusterConsole console) {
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
                        Arrays.stream(sample.values()).boxed().toList()))
            .toList();
    Set<Long> awaitedFaultIds =
        expiryNanosByFaultId.entrySet().stream()
            .filter(entry -> nowNanos < entry.getValue())
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    return new Report(
        layout.hostIndex(),
        acceptsRequests,
        nodes,
        console.getFaults().getLocalStates(),
        console.getLatestControls(),
        nodesWithFiles.stream().filter(layout::isLocal).collect(Collectors.toSet()),
        acceptsRequests
            ? Set.of()
            : Set.copyOf(data.listUnusedReplicas(topology, layout.listLocalNodes())),
        listRecentReports().stream()
            .filter(report -> !report.marks().lacksRestoreOf(marks.getMarks()))
            .map(Report::host)
            .collect(Collectors.toSet()),
        marks.getSharedMarks(),
        marks.getLocalObservedMarks(),
        filter.listConfirmedShards(),
        awaitedFaultIds,
        repairs.getReport(),
        membership.listChanges(),
        membership.getHosts().listAddedEntries(),
        console.getScaling().countFreeSlots(),
        console.getLoad().getLatestLoad(),
        console.getLoad().getSentRate());
  }

  private void pollHosts(ClusterConsole console) {
    updateMarks();
    for (int host : links.listOtherHosts()) {
      var unused =
          requestReport(host)
              .thenAccept(report -> report.ifPresent(received -> adoptState(console, received)));
      if (!isReplying(host)) {
        removeSamples(host, List.of());
      }
    }
    console.getLoad().updateShare();
    group.getLoop().schedule(REPORT_INTERVAL.toNanos(), () -> pollHosts(console));
  }

  /** Notes which shards have a leader, and then holds this host's replicas to the present marks. */
  private void updateMarks() {
    LatestSamples samples = group.getRecorder().getLatestSamples();
    Set<Integer> shards = new TreeSet<>();
    for (int node : Target.parse("store", topology).nodeIndexes()) {
      if (samples
          .findRecentSample(node)
          .filter(sample -> sample.getValue(Metric.STORE_LEADER) == 1)
          .isPresent()) {
        shards.add(topology.getShard(node));
        filter.recordLeader(topology.getShard(node), layout.isLocal(node));
      }
    }
    marks.recordLeaders(shards);
    cluster.sendMarks();
  }

  /** The directory of a host that starts may be a copy's, so it changes no serving chain. */
  private boolean isSourceOfMembership(Report report) {
    return report.isServing() || !(isChainServing || acceptsRequests);
  }

  private void adoptState(ClusterConsole console, Report report) {
    if (isSourceOfMembership(report)) {
      console.getScaling().adoptChanges(report.tiers());
    }
    if (acceptsRequests) {
      var unusedNotes = console.adoptControls(report.controls());
      var unusedChange = console.getLoad().adoptLoad(report.load());
    }
  }

  private CompletableFuture<Optional<Report>> requestReport(int host) {
    long requestNanos = group.getLoop().nanoTime();
    // Hosts that start read the further entries from each other's reports.
    List<String> addedEntries =
        acceptsRequests ? membership.getHosts().listAddedEntries() : membership.listNamedEntries();
    return links
        .callHost(
            host,
            new HostMessage.GetReport(
                joinOrder.selectEntries(addedEntries, host, this::isReplying, requestNanos),
                marks.getSharedMarks(),
                settingsHash),
            REPORT_TIMEOUT)
        .thenApply(reply -> receiveReply(host, reply.orElse(null), requestNanos));
  }

  private Optional<Report> receiveReply(int host, @Nullable HostMessage reply, long requestNanos) {
    rejectionsByHost.remove(host);
    if (reply instanceof HostMessage.OtherSettings other) {
      rejectionsByHost.put(host, OTHER_SETTINGS);
      // A host with marks waits, since the others may yet be restarted with its settings.
      if (other.isServing() && !hasMarks()) {
        hostConflict = describeRejection(host, OTHER_SETTINGS);
      }
    }
    return reply instanceof Report report
            && report.host() == host
            && tryAcceptReport(report, requestNanos)
        ? Optional.of(report)
        : Optional.empty();
  }

  /** Returns whether {@code report} has a restore that this starting host lacks, and must take. */
  private boolean hasRestoreQuorum(Report report) {
    if (acceptsRequests || !ReportFilter.hasRunSinceRestore(report.marks(), marks.getMarks())) {
      return false;
    }
    Set<Integer> hosts = new TreeSet<>(report.agreeingHosts());
    hosts.add(report.host());
    hosts.remove(layout.hostIndex());
    int hostCount =
        Math.max(
            membership.countHosts(),
            membership.getHosts().originalCount() + report.addedHosts().size());
    RestoreQuorum quorum = new RestoreQuorum(hosts, hostCount);
    return hasMarks() ? quorum.overridesMarks() : quorum.admitsNewHost();
  }

  /** Every report enters here. One that is not accepted counts as no reply. */
  private boolean tryAcceptReport(Report report, long requestNanos) {
    ReportFilter.Decision decision =
        filter.filterReport(
            new ReportFilter.Claims(
                report.marks(),
                report.confirmedShards(),
                report.repairs(),
                report.isServing() || hasRestoreQuorum(report)),
            marks.getMarks(),
            repairs.getReport(),
            membership.compareWith(report.tiers(), report.addedHosts()));
    if (decision instanceof ReportFilter.Foreign foreign) {
      foreignHosts.addHost(report.host(), foreign, report.isServing());
      rejectionsByHost.put(
          report.host(), foreign.hasLaterRestore() ? LATER_RESTORE : OTHER_HISTORY);
      return false;
    }
    foreignHosts.removeHost(report.host());
    if (decision instanceof ReportFilter.Superseded superseded) {
      group.fail(new SupersededDirectoryException(report, superseded.repairs()));
      return false;
    }
    markFile.adoptRestores(report.marks());
    if (!(decision instanceof ReportFilter.Accepted accepted)) {
      rejectionsByHost.put(report.host(), EARLIER_RESTORE);
      return false;
    }
    if (!isSourceOfMembership(report)
        && report.addedHosts().size() > membership.getHosts().listAddedEntries().size()) {
      // The sender either names those hosts in a request, or starts again without them.
      return false;
    }
    Optional<String> contradiction = membership.mergeAddedHosts(report.addedHosts());
    if (contradiction.isPresent()) {
      hostConflict = contradiction.get();
      return false;
    }
    joinOrder.recordReport(report.addedHosts());
    repairs.receiveReport(report.host(), accepted.repairs(), report.confirmedShards()::contains);
    marks.addRemoteMarks(report.host(), report.marks(), report.observedMarks());
    recordReport(report, requestNanos);
    updateMarks();
    return true;
  }

  private CompletableFuture<HostMessage> handleMessage(
      ClusterConsole console, HostMessage message) {
    if (message instanceof HostMessage.GetReport request) {
      if (request.settingsHash() != settingsHash) {
        return CompletableFuture.completedFuture(new HostMessage.OtherSettings(acceptsRequests));
      }
      // A host whose list or marks contradict this one's learns that from the report.
      if (ReportFilter.isOfSameHistory(marks.getMarks(), request.marks())) {
        membership.mergeAddedHosts(request.addedHosts());
      }
      return CompletableFuture.completedFuture(createReport(console));
    }
    if (message instanceof FileVerification request) {
      return console
          .getFaults()
          .verifyLocalFiles(request.replicas())
          .thenApply(FileVerification::new);
    }
    if (!acceptsRequests) {
      throw new BadRequestException("it is still starting");
    }
    if (message instanceof HostMessage.Controls controls) {
      return console.adoptControls(controls).thenApply(notes -> new Result(true, notes));
    }
    if (message instanceof HostMessage.Load load) {
      return console.getLoad().adoptLoad(load).thenApply(done -> new Result(true, ""));
    }
    if (message instanceof HostMessage.FaultKeys fault) {
      // The message may have waited in a socket for any time, so its sender is asked again.
      return console
          .getFaults()
          .applyShare(
              fault,
              reports ->
                  reports.stream()
                      .anyMatch(report -> report.awaitedFaultIds().contains(fault.id())))
          .thenApply(notes -> new Result(true, notes));
    }
    throw new BadRequestException("message must be a request, got " + message);
  }

  private void recordReport(Report report, long requestNanos) {
    reportsByHost.put(report.host(), new ReceivedReport(report, requestNanos));
    if (report.isServing()) {
      isChainServing = true;
    }
    removeSamples(report.host(), report.nodes().stream().map(NodeReport::node).toList());
    for (NodeReport node : report.nodes()) {
      // The host may not have heard yet that a repair has moved the node.
      if (layout.hostsByNode().get(node.node()) == report.host()
          && !Objects.equals(
              sampleTimesByNode.put(node.node(), node.nanoTime()), node.nanoTime())) {
        long[] values = node.values().stream().mapToLong(Long::longValue).toArray();
        group
            .getRecorder()
            .recordSample(
                new Sample(node.node(), node.pid(), requestNanos - node.ageNanos(), values));
      }
    }
  }

  private void removeSamples(int host, List<Integer> keptNodes) {
    for (int node : layout.listSlots(host)) {
      if (!keptNodes.contains(node)) {
        sampleTimesByNode.remove(node);
        group.getRecorder().getLatestSamples().removeSample(node);
      }
    }
  }
}
