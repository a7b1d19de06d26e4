package dev.marisol.testbed.hosts;

import static java.util.Objects.requireNonNull;

import dev.marisol.checker.events.Event;
import dev.marisol.testbed.fault.HostProgress;
import dev.marisol.testbed.hosts.RunnerState.Phase;
import dev.marisol.testbed.repair.RepairReport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What this runner knows of the others. A host is lost once it has been silent for a timeout or has
 * a new runner, and returns when it measures again. Confined to the event loop of its owner.
 */
final class RemoteRunners {
  /** A host without a message for this long is silent. */
  private static final long MAX_MESSAGE_GAP_NANOS = 1_000_000_000L;

  /** Receives the news of one run. Times are on {@link System#nanoTime}. */
  interface Listener {
    void onHostLost(int host, long lastMessageNanos, String reason);

    void onHostReturned(int host, long nowNanos, boolean restarted, boolean emptyDisks);

    void onSample(int host, Event.NodeSample sample);

    void onRepairReport(int host, RepairReport report);

    void onProgress(int host, HostProgress progress);

    void onRunFailed(String reason);
  }

  /**
   * The {@code state} of a host when it sent heartbeat number {@code beat}, at {@code timeNanos}.
   */
  record Report(RunnerState state, long beat, long timeNanos) {}

  private static final class Remote {
    @Nullable Report report;

    /** The time of {@link #report}, or the start of the run if that is later. */
    long lastMessageNanos;

    boolean isLost;
    boolean isRestarted;

    boolean isSilent(long nowNanos) {
      return nowNanos - lastMessageNanos > MAX_MESSAGE_GAP_NANOS;
    }
  }

  private final Map<Integer, Remote> remotesByHost = new TreeMap<>();
  private Optional<Listener> listener = Optional.empty();
  private OptionalLong lastOutageNanos = OptionalLong.empty();
  private Duration silenceTimeout = Duration.ZERO;
  private int runIndex;

  RemoteRunners(List<Integer> hosts) {
    hosts.forEach(host -> remotesByHost.put(host, new Remote()));
  }

  /** Reports the outages of run {@code newRunIndex} to {@code newListener} from now on. */
  void startMonitoring(int newRunIndex, Duration timeout, long nowNanos, Listener newListener) {
    runIndex = newRunIndex;
    silenceTimeout = timeout;
    listener = Optional.of(newListener);
    remotesByHost.values().forEach(remote -> remote.lastMessageNanos = nowNanos);
  }

  /** Counts every host as present again, so that the next run waits for all. */
  void stopMonitoring() {
    listener = Optional.empty();
    lastOutageNanos = OptionalLong.empty();
    for (Remote remote : remotesByHost.values()) {
      remote.isLost = false;
      remote.isRestarted = false;
    }
  }

  /** Returns false, and ignores {@code report}, unless it is the latest of its host. */
  boolean addReport(Report report) {
    RunnerState state = report.state();
    Remote remote = requireNonNull(remotesByHost.get(state.host()));
    Report previous = remote.report;
    if (previous != null) {
      boolean isSameRunner = previous.state().incarnation() == state.incarnation();
      if (isSameRunner
          ? report.beat() <= previous.beat()
          : report.timeNanos() <= previous.timeNanos()) {
        return false;
      }
      if (!isSameRunner) {
        markLost(state.host(), remote, "its command was started again");
        remote.isRestarted = remote.isLost;
      }
    }
    remote.report = report;
    remote.lastMessageNanos =
        previous == null && listener.isEmpty()
            ? report.timeNanos()
            : Math.max(remote.lastMessageNanos, report.timeNanos());
    if (state.runIndex() == runIndex) {
      listener.ifPresent(target -> notifyListener(target, remote, state));
    }
    return true;
  }

  private void notifyListener(Listener target, Remote remote, RunnerState state) {
    target.onRepairReport(state.host(), state.repairs());
    target.onProgress(state.host(), state.progress());
    if (state.failure() != null) {
      target.onRunFailed(state.failure());
    }
    if (remote.isLost && state.phase() == Phase.MEASURING) {
      target.onHostReturned(
          state.host(),
          remote.lastMessageNanos,
          remote.isRestarted,
          remote.isRestarted && state.emptyDisks());
      remote.isLost = false;
      remote.isRestarted = false;
      recordOutage(remote.lastMessageNanos);
    }
  }

  void addSample(Event.SampleCopied copy) {
    listener.ifPresent(target -> target.onSample(copy.host(), copy.sample()));
  }

  boolean isAlive(int host, long nowNanos) {
    Remote remote = requireNonNull(remotesByHost.get(host));
    return remote.report != null && !remote.isSilent(nowNanos);
  }

  long countLostHosts() {
    return remotesByHost.values().stream().filter(remote -> remote.isLost).count();
  }

  boolean isLost(int host) {
    return requireNonNull(remotesByHost.get(host)).isLost;
  }

  /** Returns the latest report of each host that has sent one, lost or not. */
  List<Report> listReports() {
    return remotesByHost.values().stream()
        .flatMap(remote -> Stream.ofNullable(remote.report))
        .toList();
  }

  void detectSilentHosts(long nowNanos) {
    remotesByHost.forEach(
        (host, remote) -> {
          if (nowNanos - remote.lastMessageNanos > silenceTimeout.toNanos()) {
            markLost(host, remote, "no message for " + silenceTimeout.toSeconds() + " s");
          }
        });
  }

  /** Returns when a host was last lost or returned in this run, or now if one is returning. */
  OptionalLong findLastOutageNanos(long nowNanos) {
    return remotesByHost.values().stream()
            .anyMatch(remote -> remote.isLost && !remote.isSilent(nowNanos))
        ? OptionalLong.of(nowNanos)
        : lastOutageNanos;
  }

  /** Returns whether a host that still took part in this run fell silent, and is not yet lost. */
  boolean hasSuspect(long nowNanos) {
    return listener.isPresent()
        && remotesByHost.values().stream()
            .anyMatch(
                remote ->
                    !remote.isLost
                        && remote.report != null
                        && remote.report.state().phase() != Phase.FINISHED
                        && remote.isSilent(nowNanos));
  }

  /** Returns empty for this host. */
  Optional<RunnerState> findState(int host) {
    return Optional.ofNullable(remotesByHost.get(host))
        .map(remote -> remote.report)
        .map(Report::state);
  }

  /** Returns the latest state of each host that has sent one and is not lost. */
  List<RunnerState> listStates() {
    return remotesByHost.values().stream()
        .filter(remote -> !remote.isLost)
        .flatMap(remote -> Stream.ofNullable(remote.report))
        .map(Report::state)
        .toList();
  }

  /** Returns the hosts that are not lost and have sent no state that meets {@code condition}. */
  List<Integer> listHostsWithout(Predicate<RunnerState> condition) {
    return remotesByHost.entrySet().stream()
        .filter(entry -> !entry.getValue().isLost)
        .map(Map.Entry::getKey)
        .filter(host -> findState(host).filter(condition).isEmpty())
        .toList();
  }

  private void markLost(int host, Remote remote, String reason) {
    if (listener.isPresent() && !remote.isLost) {
      remote.isLost = true;
      recordOutage(remote.lastMessageNanos);
      listener.get().onHostLost(host, remote.lastMessageNanos, reason);
    }
  }

  private void recordOutage(long timeNanos) {
    lastOutageNanos = OptionalLong.of(Math.max(timeNanos, lastOutageNanos.orElse(timeNanos)));
  }
}
