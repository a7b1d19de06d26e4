package dev.marisol.testbed.hosts;

import static java.util.Objects.requireNonNull;

import dev.marisol.checker.events.Event;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.testbed.fault.HostProgress;
import dev.marisol.testbed.hosts.RunnerMessage.Heartbeat;
import dev.marisol.testbed.hosts.RunnerState.Phase;
import dev.marisol.testbed.repair.RepairReport;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the runners of one command in step, without a coordinator. The {@link HeartbeatRelay} gives
 * each the {@link RunnerState} of all others. A key is decided by the proposals of all hosts that
 * are not lost, or by another host's decision, so a runner that rejoins catches up by running the
 * same sequence. Confined to its event loop.
 */
final class RunnerProtocol implements HeartbeatRelay.Owner {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(100);

  /** The silences of replicas change with every sample, and matter only after a second. */
  private static final Duration SILENCE_UPDATE_INTERVAL = Duration.ofMillis(500);

  private static final String JOIN_KEY = "join";

  /** A JSON reader that uses doubles keeps integers below this exact. */
  private static final long MAX_RUN_ID = 1L << 53;

  private record Proposal(long value, CompletableFuture<Long> result) {}

  private final NettyEventLoop loop;
  private final int localHost;
  private final boolean isRoot;
  private final HostLinks<RunnerMessage> links;
  private final HeartbeatRelay relay;
  private final ShareExchange exchange;
  private final RemoteRunners remotes;
  private final int incarnation = new SecureRandom().nextInt();
  private final Map<String, Proposal> proposalsByKey = new LinkedHashMap<>();
  private final Map<String, Long> decisionsByKey = new HashMap<>();
  private final CompletableFuture<Integer> firstRunIndex = new CompletableFuture<>();

  private Supplier<RepairReport> repairReports = () -> RepairReport.NONE;
  private Phase phase = Phase.STARTING;
  private int runIndex;
  private long originNanos;
  private @Nullable RunnerState ownState;
  private RepairReport repairs = RepairReport.NONE;
  private long repairsNanos;
  private HostProgress progress = HostProgress.NONE;
  private @Nullable String failure;
  private boolean emptyDisks;

  RunnerProtocol(NettyEventLoop loop, HostList hosts, List<String> runDescriptions) {
    this.loop = loop;
    localHost = hosts.localIndex();
    links =
        new HostLinks<>(
            loop,
            hosts,
            String.join("\0", runDescriptions),
            RunnerMessage.class,
            message -> message.checkBounds(hosts, runDescriptions.size()));
    remotes = new RemoteRunners(links.listOtherHosts());
    isRoot = hosts.getRank(localHost) == 0;
    relay = new HeartbeatRelay(loop, hosts, links, remotes, this);
    exchange = new ShareExchange(loop, links, remotes::isLost);
  }

  long countLostHosts() {
    return remotes.countLostHosts();
  }

  ShareExchange getExchange() {
    return exchange;
  }

  /** Completes with the index of the run that the other hosts are in, or are about to start. */
  CompletableFuture<Integer> findFirstRun() {
    links.serveRequests(request -> CompletableFuture.completedFuture(answerRequest(request)));
    sendHeartbeats();
    selectFirstRun();
    return firstRunIndex;
  }

  private RunnerMessage answerRequest(RunnerMessage request) {
    if (request instanceof Heartbeat heartbeat) {
      return relay.answerHeartbeat(heartbeat);
    }
    return request instanceof RunnerMessage.ChunkRequest chunk
        ? exchange.serveChunk(chunk)
        : new RunnerMessage.Refusal("expected a request");
  }

  /**
   * Completes with the id of the current run when every host is ready for it, or if it has begun.
   */
  CompletableFuture<Long> joinRun() {
    return agreeOnMaximum(JOIN_KEY, new SecureRandom().nextLong(1, MAX_RUN_ID))
        .thenApply(
            runId -> {
              if (phase != Phase.REJOINING) {
                phase = Phase.PREPARING;
              }
              return runId;
            });
  }

  /** Returns the hosts that {@link #findFirstRun} or {@link #joinRun} waits for. */
  List<Integer> listMissingHosts() {
    return remotes.listHostsWithout(
        state -> phase == Phase.STARTING || state.proposals().containsKey(qualifyKey(JOIN_KEY)));
  }

  /** Returns time zero of the current run if this runner rejoins it. */
  OptionalLong findOriginNanos() {
    return phase == Phase.REJOINING ? OptionalLong.of(originNanos) : OptionalLong.empty();
  }

  void monitorHosts(
      Duration silenceTimeout, boolean hasEmptyDisks, RemoteRunners.Listener listener) {
    emptyDisks = hasEmptyDisks;
    remotes.startMonitoring(runIndex, silenceTimeout, loop.nanoTime(), listener);
  }

  void startMeasuring(long newOriginNanos) {
    originNanos = newOriginNanos;
    phase = Phase.MEASURING;
    relay.schedulePush();
  }

  /** Sends the latest of {@code reports} with each state of the current run. */
  void shareRepairs(Supplier<RepairReport> reports) {
    repairReports = reports;
  }

  void copySample(Event.NodeSample sample) {
    relay.forwardSample(new Event.SampleCopied(0, localHost, sample));
  }

  void shareProgress(HostProgress newProgress) {
    progress = newProgress;
  }

  /** Ends the current run on every host. */
  void failRun(String reason) {
    failure = reason;
    relay.schedulePush();
  }

  /** Returns whether every host that still replies has gone on from the previous run. */
  boolean haveOthersFinishedRun() {
    return remotes.listStates().stream()
        .allMatch(
            state ->
                state.runIndex() >= runIndex || !remotes.isAlive(state.host(), loop.nanoTime()));
  }

  void finishRun(boolean isLast) {
    proposalsByKey.clear();
    progress = HostProgress.NONE;
    failure = null;
    repairReports = () -> RepairReport.NONE;
    remotes.stopMonitoring();
    runIndex++;
    phase = isLast ? Phase.FINISHED : Phase.JOINING;
    relay.schedulePush();
  }

  CompletableFuture<Long> agreeOnMaximum(String key, long localValue) {
    Proposal proposal = new Proposal(localValue, new CompletableFuture<>());
    proposalsByKey.put(qualifyKey(key), proposal);
    relay.schedulePush();
    decideKeys();
    return proposal.result();
  }

  /** The first agreement waits until each silent host has replied or is lost. */
  CompletableFuture<Long> agreeOnLastOutage(String key) {
    return agreeOnMaximum(key + "/present", 0)
        .thenCompose(
            present ->
                agreeOnMaximum(
                    key,
                    remotes.findLastOutageNanos(loop.nanoTime()).orElse(originNanos)
                        - originNanos));
  }

  private String qualifyKey(String key) {
    return runIndex + "/" + key;
  }

  private void sendHeartbeats() {
    remotes.detectSilentHosts(loop.nanoTime());
    decideKeys();
    relay.sendHeartbeats();
    loop.schedule(HEARTBEAT_INTERVAL.toNanos(), this::sendHeartbeats);
  }

  @Override
  public RunnerState updateState() {
    Map<String, Long> proposals = new HashMap<>();
    proposalsByKey.forEach((key, proposal) -> proposals.put(key, proposal.value()));
    Map<String, Long> decisions = new HashMap<>();
    for (RemoteRunners.Report report : remotes.listReports()) {
      for (String key : report.state().proposals().keySet()) {
        decisions.compute(key, (sameKey, absent) -> decisionsByKey.get(key));
      }
    }
    long version = ownState == null ? 0 : ownState.version();
    RunnerState state =
        new RunnerState(
            localHost,
            incarnation,
            version,
            runIndex,
            phase,
            emptyDisks,
            proposals,
            decisions,
            updateRepairs(),
            progress,
            failure);
    ownState = state.equals(ownState) ? state : state.withVersion(version + 1);
    return ownState;
  }

  private RepairReport updateRepairs() {
    RepairReport latest = repairReports.get();
    if (!latest.equals(
            new RepairReport(
                repairs.locations(),
                repairs.hasRoom(),
                repairs.learnerGenerationsByNode(),
                latest.silences()))
        || loop.nanoTime() - repairsNanos >= SILENCE_UPDATE_INTERVAL.toNanos()) {
      repairs = latest;
      repairsNanos = loop.nanoTime();
    }
    return repairs;
  }

  @Override
  public long getElapsedNanos() {
    return loop.nanoTime() - originNanos;
  }

  /** An earlier run of the same command may still be leaving. */
  @Override
  public boolean acceptsHeartbeat(Heartbeat heartbeat) {
    return phase != Phase.STARTING || heartbeat.sender().phase() != Phase.FINISHED;
  }

  @Override
  public void onHeartbeat(Heartbeat heartbeat) {
    RunnerState sender = heartbeat.sender();
    if (phase == Phase.STARTING && isAhead(sender)) {
      originNanos = loop.nanoTime() - heartbeat.elapsedNanos();
      enterRun(sender.runIndex(), sender.phase().hasTimeZero() ? Phase.REJOINING : Phase.JOINING);
    }
    if (sender.runIndex() == runIndex) {
      heartbeat.samples().forEach(isRoot ? remotes::addSample : relay::forwardSample);
    }
    selectFirstRun();
    decideKeys();
    RunnerState previous = ownState;
    if (previous != null && previous.differsUrgently(updateState())) {
      relay.schedulePush();
    }
  }

  /** Time zero of a run that has begun comes from a neighbor, once that has it. */
  private void selectFirstRun() {
    if (phase == Phase.STARTING
        && listMissingHosts().isEmpty()
        && remotes.listStates().stream().noneMatch(RunnerProtocol::isAhead)) {
      enterRun(0, Phase.JOINING);
    }
  }

  private static boolean isAhead(RunnerState state) {
    return state.runIndex() > 0 || state.phase().hasTimeZero();
  }

  private void enterRun(int index, Phase newPhase) {
    runIndex = index;
    phase = newPhase;
    firstRunIndex.complete(index);
  }

  private void decideKeys() {
    for (String key : List.copyOf(proposalsByKey.keySet())) {
      Proposal proposal = proposalsByKey.get(key);
      if (proposal != null) {
        findResult(key, proposal.value())
            .ifPresent(
                result -> {
                  proposalsByKey.remove(key);
                  decisionsByKey.put(key, result);
                  relay.schedulePush();
                  proposal.result().complete(result);
                });
      }
    }
  }

  private Optional<Long> findResult(String key, long localValue) {
    List<RunnerState> states = remotes.listStates();
    // A decision that was made without a silent host must not pass before its loss is recorded.
    Optional<Long> decision =
        states.stream()
            .flatMap(state -> Stream.ofNullable(state.decisions().get(key)))
            .findFirst()
            .filter(value -> !remotes.hasSuspect(loop.nanoTime()));
    if (decision.isPresent()
        || !remotes.listHostsWithout(state -> state.proposals().containsKey(key)).isEmpty()) {
      return decision;
    }
    return Optional.of(
        states.stream()
            .map(state -> requireNonNull(state.proposals().get(key)))
            .reduce(localValue, Math::max));
  }
}
