package dev.marisol.testbed.hosts;

import static java.util.Objects.requireNonNull;

import dev.marisol.checker.events.Event;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.testbed.hosts.RunnerState.Phase;
import dev.marisol.testbed.repair.RepairReport;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps the runners of one command in step, without a coordinator. Each sends its {@link
 * RunnerState} to all others at a fixed interval, and when it has news. A key is decided by the
 * proposals of all hosts that are not lost, or by another host's decision, so a runner that rejoins
 * catches up by running the same sequence. Confined to its event loop.
 */
final class RunnerProtocol {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(100);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final String JOIN_KEY = "join";

  /** A JSON reader that uses doubles keeps integers below this exact. */
  private static final long MAX_RUN_ID = 1L << 53;

  private record Proposal(long value, CompletableFuture<Long> result) {}

  private final NettyEventLoop loop;
  private final int localHost;
  private final HostLinks<RunnerState> links;
  private final RemoteRunners remotes;
  private final long incarnation = new SecureRandom().nextLong();
  private final Map<String, Proposal> proposalsByKey = new LinkedHashMap<>();
  private final Map<String, Long> decisionsByKey = new HashMap<>();
  private final CompletableFuture<Integer> firstRunIndex = new CompletableFuture<>();
  private final List<Event.NodeSample> unsentSamples = new ArrayList<>();
  private Supplier<RepairReport> repairReports = () -> RepairReport.NONE;
  private Phase phase = Phase.STARTING;
  private int runIndex;
  private long originNanos;
  private long sequence;
  private boolean emptyDisks;
  private boolean isBroadcastPending;

  RunnerProtocol(NettyEventLoop loop, HostList hosts, List<String> runDescriptions) {
    this.loop = loop;
    localHost = hosts.localIndex();
    links =
        new HostLinks<>(
            loop,
            hosts,
            String.join("\0", runDescriptions),
            RunnerState.class,
            state -> state.checkBounds(hosts, runDescriptions.size()));
    remotes = new RemoteRunners(links.listOtherHosts());
  }

  /** Completes with the index of the run that the other hosts are in, or are about to start. */
  CompletableFuture<Integer> findFirstRun() {
    links.serveRequests(
        state -> {
          receiveState(state);
          return CompletableFuture.completedFuture(createState(state.host()));
        });
    sendHeartbeats();
    selectFirstRun();
    return firstRunIndex;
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
    scheduleBroadcast();
  }

  /** Sends the latest of {@code reports} with each state of the current run. */
  void shareRepairs(Supplier<RepairReport> reports) {
    repairReports = reports;
  }

  void copySample(Event.NodeSample sample) {
    unsentSamples.add(sample);
  }

  void finishRun(boolean isLast) {
    unsentSamples.clear();
    repairReports = () -> RepairReport.NONE;
    remotes.stopMonitoring();
    runIndex++;
    phase = isLast ? Phase.FINISHED : Phase.JOINING;
  }

  CompletableFuture<Long> agreeOnMaximum(String key, long localValue) {
    Proposal proposal = new Proposal(localValue, new CompletableFuture<>());
    proposalsByKey.put(qualifyKey(key), proposal);
    scheduleBroadcast();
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
    scheduleBroadcast();
    loop.schedule(HEARTBEAT_INTERVAL.toNanos(), this::sendHeartbeats);
  }

  private void scheduleBroadcast() {
    if (!isBroadcastPending) {
      isBroadcastPending = true;
      loop.execute(this::broadcastState);
    }
  }

  private void broadcastState() {
    isBroadcastPending = false;
    for (int host : links.listOtherHosts()) {
      var unused =
          links
              .callHost(host, createState(host), CALL_TIMEOUT)
              .thenAccept(reply -> reply.ifPresent(this::receiveState));
    }
  }

  private RunnerState createState(int receiver) {
    Map<String, Long> proposals = new HashMap<>();
    proposalsByKey.forEach((key, proposal) -> proposals.put(key, proposal.value()));
    Map<String, Long> decisions = new HashMap<>();
    for (String key :
        remotes.findState(receiver).map(RunnerState::proposals).orElse(Map.of()).keySet()) {
      decisions.compute(key, (sameKey, absent) -> decisionsByKey.get(key));
    }
    List<Event.NodeSample> samples = receiver == 0 ? List.copyOf(unsentSamples) : List.of();
    if (receiver == 0) {
      unsentSamples.clear();
    }
    return new RunnerState(
        localHost,
        incarnation,
        ++sequence,
        runIndex,
        phase,
        loop.nanoTime() - originNanos,
        emptyDisks,
        proposals,
        decisions,
        samples,
        repairReports.get());
  }

  private void receiveState(RunnerState state) {
    // An earlier run of the same command may still be leaving.
    if (phase == Phase.STARTING && state.phase() == Phase.FINISHED) {
      return;
    }
    remotes.addState(state, loop.nanoTime());
    selectFirstRun();
    decideKeys();
  }

  /** Runs after each message, so that a state with a time zero has only just arrived. */
  private void selectFirstRun() {
    if (phase != Phase.STARTING) {
      return;
    }
    Optional<RunnerState> ahead =
        remotes.listStates().stream()
            .filter(state -> state.runIndex() > 0 || state.phase().hasTimeZero())
            .findFirst();
    if (ahead.isPresent() || listMissingHosts().isEmpty()) {
      runIndex = ahead.map(RunnerState::runIndex).orElse(0);
      originNanos = loop.nanoTime() - ahead.map(RunnerState::elapsedNanos).orElse(0L);
      phase =
          ahead.filter(state -> state.phase().hasTimeZero()).isPresent()
              ? Phase.REJOINING
              : Phase.JOINING;
      firstRunIndex.complete(runIndex);
    }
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
                  scheduleBroadcast();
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
