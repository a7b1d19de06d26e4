package dev.marisol.testbed.up;

import dev.marisol.checker.events.Event;
import dev.marisol.testbed.cluster.ClusterLayout;
import dev.marisol.testbed.cluster.LiveLoad;
import dev.marisol.testbed.phase.RunRecorder;
import dev.marisol.testbed.up.HostMessage.Load;
import dev.marisol.testbed.up.HostMessage.Report;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/**
 * The load of a chain that is up. Its rate is that of the whole chain: every host adopts the newest
 * that it hears of, and the hosts that reply send equal shares. A host without a majority takes
 * over no other host's share, since the others may still send theirs. Confined to the event loop.
 */
final class ChainLoad {
  /** The shares of the hosts add up to the rate only up to rounding. */
  private static final double MIN_COMPLETE_SHARE = 0.999;

  private final ClusterLayout layout;
  private final LiveLoad localLoad;
  private final HostQuorum quorum;
  private final RunRecorder recorder;
  private final IntSupplier actionIndexes;
  private Load latestLoad = Load.NONE;
  private CompletableFuture<?> latestChange = CompletableFuture.completedFuture("");
  private int shareCount = 1;

  ChainLoad(
      ClusterLayout layout,
      LiveLoad localLoad,
      HostQuorum quorum,
      RunRecorder recorder,
      IntSupplier actionIndexes) {
    this.layout = layout;
    this.localLoad = localLoad;
    this.quorum = quorum;
    this.recorder = recorder;
    this.actionIndexes = actionIndexes;
  }

  Load getLatestLoad() {
    return latestLoad;
  }

  /** Returns the requests/s that this host sends, or 0 if one of its generators has died. */
  double getSentRate() {
    return localLoad.hasFailed() ? 0 : localLoad.getRate();
  }

  boolean hasFailed() {
    return localLoad.hasFailed();
  }

  /** Sends this host's share of {@code initialLoad}, unless a host reports a newer load. */
  CompletableFuture<?> startLoad(Load initialLoad) {
    return adoptLoad(
        quorum.otherHosts().listRecentReports().stream()
            .map(Report::load)
            .reduce(initialLoad, (first, second) -> second.isNewerThan(first) ? second : first));
  }

  /**
   * Gives every host that replies the chain's new rate, and completes with the command's output.
   */
  CompletableFuture<String> setRate(double requestsPerSecond, List<Report> reports) {
    long lastVersion =
        reports.stream()
            .mapToLong(report -> report.load().version())
            .reduce(latestLoad.version(), Math::max);
    Load change = new Load(HostMessage.createVersion(lastVersion), requestsPerSecond);
    return adoptLoad(change)
        .thenCombine(
            quorum.otherHosts().forwardChange(change, LiveFaults.FORWARD_TIMEOUT),
            (done, remoteNotes) ->
                "the load is now %s%n%s"
                    .formatted(LoadRate.formatRate(requestsPerSecond), remoteNotes));
  }

  /**
   * Sends this host's share of {@code change} if that is the newest load, and marks it in the
   * page's charts. Fails if a generator has died.
   */
  CompletableFuture<?> adoptLoad(Load change) {
    if (change.isNewerThan(latestLoad)) {
      latestLoad = change;
      latestChange = sendShare().thenRun(() -> recordChange(change));
    }
    return latestChange;
  }

  /** Adjusts this host's share to the hosts that reply now. */
  void updateShare() {
    if (latestLoad.requestsPerSecond() > 0 && countShares() != shareCount) {
      var unused = sendShare();
    }
  }

  /** Returns the line of {@code marisol status}, unless there is no load. */
  Optional<String> describeLoad(List<Report> reports) {
    double rate = latestLoad.requestsPerSecond();
    if (rate == 0) {
      return Optional.empty();
    }
    double sentRate = getSentRate() + reports.stream().mapToDouble(Report::sentRate).sum();
    String shortfall =
        sentRate >= MIN_COMPLETE_SHARE * rate
            ? ""
            : ", but the hosts that reply send " + LoadRate.formatRate(sentRate);
    return Optional.of(
        "load: "
            + LoadRate.formatRate(rate)
            + (hasFailed() ? ", but a generator has died; set the load again" : shortfall));
  }

  private CompletableFuture<Void> sendShare() {
    shareCount = countShares();
    return localLoad.setShare(
        isSender(layout.hostIndex()) ? latestLoad.requestsPerSecond() : 0, shareCount);
  }

  private int countShares() {
    IntStream hosts =
        quorum.hasMajority()
            ? quorum.listReplyingHosts().stream().mapToInt(host -> host)
            : IntStream.range(0, quorum.countHosts());
    return (int) Math.max(1, hosts.filter(this::isSender).count());
  }

  /** Added hosts send too, unless {@code --generator-hosts} names only some of the hosts. */
  private boolean isSender(int host) {
    return host < layout.generatorHostCount() || layout.generatorHostCount() == layout.hostCount();
  }

  private void recordChange(Load change) {
    if (hasFailed()) {
      throw new CompletionException(new IOException("a generator died; see logs/generator-*.log"));
    }
    int actionIndex = actionIndexes.getAsInt();
    String label = "load " + LoadRate.formatRate(change.requestsPerSecond());
    recorder.recordEvent(
        time -> new Event.ActionStarted(time, actionIndex, label, null, List.of()));
    recorder.recordEvent(time -> new Event.ActionEnded(time, actionIndex));
  }
}
