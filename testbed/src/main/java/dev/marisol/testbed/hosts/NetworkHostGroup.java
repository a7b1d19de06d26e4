package dev.marisol.testbed.hosts;

import dev.marisol.checker.events.Event;
import dev.marisol.runtime.EventLoop;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.fault.HostGroup;
import dev.marisol.testbed.fault.HostProgress;
import dev.marisol.testbed.phase.RunEndedException;
import dev.marisol.testbed.phase.RunRecorder;
import dev.marisol.testbed.repair.RepairCoordinator;
import dev.marisol.testbed.repair.RepairReport;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.jspecify.annotations.Nullable;

/** The hosts of one run of a {@link HostSession}. Confined to the runner's event loop. */
public final class NetworkHostGroup implements HostGroup, AutoCloseable {
  private static final long COPY_INTERVAL_NANOS = 400_000_000L;

  private final HostSession session;
  private final EventLoop loop;
  private final RunRecorder recorder;
  private final List<Integer> hostsByNode;
  private final OptionalLong originNanos;
  private final Map<Integer, HostProgress> progressByHost = new ConcurrentHashMap<>();
  private @Nullable RepairCoordinator repairs;
  private boolean isClosed;
  private volatile long timeZeroNanos;

  /** Creates a group that records lost and returning hosts in {@code recorder}. */
  public NetworkHostGroup(
      HostSession session, EventLoop loop, RunRecorder recorder, List<Integer> hostsByNode) {
    this.session = session;
    this.loop = loop;
    this.recorder = recorder;
    this.hostsByNode = hostsByNode;
    originNanos = session.findOriginNanos();
  }

  /**
   * Starts to watch the other hosts.
   *
   * @param silenceTimeout a partition that is shorter only delays the agreements
   * @param emptyDisks whether this host's replicas have no data
   * @return fails if a host is lost before the run has a time zero, or another host ends the run
   */
  public CompletableFuture<Void> monitorHosts(Duration silenceTimeout, boolean emptyDisks) {
    EventRecorder outages = new EventRecorder();
    session.updateProtocol(protocol -> protocol.monitorHosts(silenceTimeout, emptyDisks, outages));
    recorder.runAtStart(
        () -> {
          timeZeroNanos = loop.nanoTime() - recorder.getElapsedNanos();
          session.updateProtocol(protocol -> protocol.startMeasuring(timeZeroNanos));
        });
    return outages.runFailure;
  }

  /** Exchanges the reports of {@code coordinator} with the other hosts from now on. Thread-safe. */
  public void shareRepairs(RepairCoordinator coordinator) {
    executeOnLoop(() -> repairs = coordinator);
    session.updateProtocol(protocol -> protocol.shareRepairs(coordinator::getReport));
  }

  /**
   * Sends the first generator host enough samples of the nodes from {@code firstNode} on to count
   * their queries.
   */
  public void copySamples(int firstNode) {
    Map<Integer, Long> nextCopyNanosByNode = new HashMap<>();
    recorder.addListener(
        event -> {
          if (event instanceof Event.NodeSample sample
              && sample.node() >= firstNode
              && !isOnHost(sample.node(), session.getHosts().getHostOfRank(0))
              && sample.timeNanos()
                  >= nextCopyNanosByNode.getOrDefault(sample.node(), Long.MIN_VALUE)) {
            nextCopyNanosByNode.put(sample.node(), sample.timeNanos() + COPY_INTERVAL_NANOS);
            session.updateProtocol(protocol -> protocol.copySample(sample));
          }
        });
  }

  @Override
  public CompletableFuture<Long> agreeOnMaximum(String key, long localValue) {
    return callProtocol(protocol -> protocol.agreeOnMaximum(key, localValue));
  }

  @Override
  public CompletableFuture<Duration> agreeOnLastOutage(String key) {
    return callProtocol(protocol -> protocol.agreeOnLastOutage(key)).thenApply(Duration::ofNanos);
  }

  @Override
  public boolean isFirstHost() {
    return session.getHosts().getRank(session.getHosts().localIndex()) == 0;
  }

  @Override
  public CompletableFuture<List<byte[]>> gatherBytes(byte[] localBytes) {
    HostList hosts = session.getHosts();
    ShareKey key =
        new ShareKey(
            ShareKey.Kind.GATHERED,
            session.getRunIndex(),
            session.getRunId(),
            hosts.getHostOfRank(0),
            0);
    if (!isFirstHost()) {
      session.updateProtocol(
          protocol -> protocol.getExchange().offerGatheredBytes(key, localBytes));
      return CompletableFuture.completedFuture(List.of());
    }
    List<CompletableFuture<byte[]>> shares =
        IntStream.range(0, hosts.names().size())
            .mapToObj(
                host ->
                    host == hosts.localIndex()
                        ? CompletableFuture.completedFuture(localBytes)
                        : fetchShare(host, key))
            .toList();
    return Futures.runAll(shares, share -> share)
        .thenApply(done -> shares.stream().map(CompletableFuture::join).toList());
  }

  private CompletableFuture<byte[]> fetchShare(int host, ShareKey key) {
    return callProtocol(protocol -> protocol.getExchange().fetchShare(host, key))
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    new IOException(
                        "the data of %s is missing: %s"
                            .formatted(
                                session.getHosts().describeHost(host),
                                ExceptionUtils.getRootCause(failure).getMessage()))));
  }

  @Override
  public void shareProgress(HostProgress progress) {
    session.updateProtocol(protocol -> protocol.shareProgress(progress));
  }

  @Override
  public List<HostProgress> listOtherProgress() {
    return List.copyOf(progressByHost.values());
  }

  @Override
  public boolean isOnHost(int node, int hostIndex) {
    return hostsByNode.get(node) == hostIndex;
  }

  @Override
  public OptionalLong findOriginNanos() {
    return originNanos;
  }

  /** Gives the runner's event loop no more tasks, so that it can be closed. Thread-safe. */
  @Override
  public synchronized void close() {
    isClosed = true;
  }

  private synchronized boolean isClosed() {
    return isClosed;
  }

  private synchronized void executeOnLoop(Runnable task) {
    if (!isClosed) {
      loop.execute(task);
    }
  }

  private <T> CompletableFuture<T> callProtocol(
      Function<RunnerProtocol, CompletableFuture<T>> operation) {
    return session
        .callProtocol(operation)
        .whenCompleteAsync((value, failure) -> {}, this::executeOnLoop);
  }

  private final class EventRecorder implements RemoteRunners.Listener {
    private final CompletableFuture<Void> runFailure = new CompletableFuture<>();

    @Override
    public void onHostLost(int host, long lastMessageNanos, String reason) {
      List<Integer> nodes =
          IntStream.range(0, hostsByNode.size())
              .filter(node -> isOnHost(node, host))
              .boxed()
              .toList();
      if (isClosed()) {
        session.addLateLoss(new Event.HostLost(lastMessageNanos - timeZeroNanos, host, nodes));
      }
      executeOnLoop(
          () -> {
            if (!recorder.isRecording() && originNanos.isEmpty()) {
              runFailure.completeExceptionally(
                  new IOException(
                      session.getHosts().describeHost(host)
                          + " was lost during start-up: "
                          + reason));
            }
            recorder.recordEventAt(lastMessageNanos, time -> new Event.HostLost(time, host, nodes));
          });
    }

    @Override
    public void onSample(int host, Event.NodeSample sample) {
      // The node count differs between runs, so the message's validation cannot check this.
      if (sample.node() >= 0
          && sample.node() < hostsByNode.size()
          && isOnHost(sample.node(), host)) {
        executeOnLoop(
            () -> recorder.recordEvent(time -> new Event.SampleCopied(time, host, sample)));
      }
    }

    @Override
    public void onRepairReport(int host, RepairReport report) {
      executeOnLoop(
          () -> {
            if (repairs != null) {
              repairs.receiveReport(host, report);
            }
          });
    }

    @Override
    public void onProgress(int host, HostProgress progress) {
      progressByHost.put(host, progress);
    }

    @Override
    public void onRunFailed(String reason) {
      executeOnLoop(() -> runFailure.completeExceptionally(new RunEndedException(reason)));
    }

    @Override
    public void onHostReturned(int host, long nowNanos, boolean restarted, boolean emptyDisks) {
      executeOnLoop(
          () ->
              recorder.recordEventAt(
                  nowNanos, time -> new Event.HostReturned(time, host, restarted, emptyDisks)));
    }
  }
}
