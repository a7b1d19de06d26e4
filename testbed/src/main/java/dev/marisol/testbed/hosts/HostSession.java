package dev.marisol.testbed.hosts;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.checker.events.Event;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.PollSchedule;
import dev.marisol.testbed.run.ExitStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * This host's part in all runs of one command. It has a thread of its own, which outlives each run.
 * Its methods block, and are called from one other thread.
 */
public final class HostSession implements AutoCloseable {
  /** The user may still be starting the command on other hosts. */
  private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(2);

  /** The longest that a host goes on relaying for the others once it needs nothing from them. */
  private static final Duration LEAVE_TIMEOUT = Duration.ofSeconds(10);

  /** Lets this host's last state reach its neighbors. */
  private static final Duration LEAVE_DELAY = Duration.ofMillis(300);

  private static final long NO_STATUS = -1;

  /** The host that wrote the report of the runs so far, and their exit status. */
  public record Report(int host, int exitStatus) {
    /** Stands for the exit status of a report that is written while the next run starts. */
    public static final int DEFERRED = ExitStatus.INVALID + 1;
  }

  private final HostList hosts;
  private int runCount;
  private final Duration joinTimeout;
  private final NettyEventLoop loop = NettyEventLoop.start("hosts", PollSchedule.IMMEDIATE);
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private final RunnerProtocol protocol;
  private final List<Event.HostLost> lateLosses = new CopyOnWriteArrayList<>();
  private int runIndex;
  private long runId;

  /** Only hosts with equal {@code runDescriptions}, one for each run, connect to each other. */
  public HostSession(HostList hosts, List<String> runDescriptions) {
    this(hosts, runDescriptions, JOIN_TIMEOUT);
  }

  HostSession(HostList hosts, List<String> runDescriptions, Duration joinTimeout) {
    this.hosts = hosts;
    this.joinTimeout = joinTimeout;
    runCount = runDescriptions.size();
    loop.execute(
        () ->
            Thread.currentThread()
                .setUncaughtExceptionHandler(
                    (thread, cause) -> failure.completeExceptionally(cause)));
    protocol = new RunnerProtocol(loop, hosts, runDescriptions);
  }

  public HostList getHosts() {
    return hosts;
  }

  /** Returns the index of the run that the other hosts are in, or are about to start. */
  public int findFirstRun() throws IOException, InterruptedException {
    runIndex = waitForHosts(protocol::findFirstRun);
    return runIndex;
  }

  /** Returns time zero of the current run on {@link System#nanoTime}, if this runner rejoins it. */
  public OptionalLong findOriginNanos() {
    return loop.callAndWait(protocol::findOriginNanos);
  }

  /** Waits until every host is ready for the current run, unless that has begun. */
  public void joinRun() throws IOException, InterruptedException {
    runId = waitForHosts(protocol::joinRun);
  }

  /** Returns the index of the current run. */
  public int getRunIndex() {
    return runIndex;
  }

  /** Returns the random id on which the hosts agreed in {@link #joinRun}. */
  public long getRunId() {
    return runId;
  }

  /**
   * Has one host run {@code reporter}, which returns an exit status, once all have recorded the
   * current run. If that host is lost first, the next one takes over.
   */
  public Report agreeOnReport(IntSupplier reporter) throws IOException, InterruptedException {
    int localRank = hosts.getRank(hosts.localIndex());
    for (int attempt = 0; ; attempt++) {
      long rank = -agreeOnMaximum("reporter/" + attempt, -localRank);
      long status =
          agreeOnMaximum("status/" + attempt, rank == localRank ? reporter.getAsInt() : NO_STATUS);
      // Hosts that were cut off can have chosen a reporter among themselves, without this one.
      if (rank >= 0
          && rank <= localRank
          && status >= ExitStatus.EXPECTED
          && status <= Report.DEFERRED) {
        return new Report(hosts.getHostOfRank((int) rank), (int) status);
      }
    }
  }

  /** Returns whether this host has lost half of all hosts or more in the current run. */
  public boolean isInMinority() {
    return 2 * loop.callAndWait(protocol::countLostHosts) >= hosts.names().size();
  }

  /** Returns whether this host has lost any other in the current run. */
  public boolean hasLostHost() {
    return loop.callAndWait(protocol::countLostHosts) > 0;
  }

  /** Ends the current run on every host. */
  public void failRun(String reason) {
    updateProtocol(protocol -> protocol.failRun(reason));
  }

  /** Makes the current run the last one. Every host must call it. */
  public void skipRemainingRuns() {
    runCount = runIndex + 1;
  }

  /** Moves on to the next run. The group of this one reports nothing more. */
  public void finishRun() throws InterruptedException {
    boolean isLast = ++runIndex == runCount;
    loop.runAndWait(() -> protocol.finishRun(isLast));
    lateLosses.clear();
    long endNanos = System.nanoTime() + LEAVE_TIMEOUT.toNanos();
    while (isLast
        && !loop.callAndWait(protocol::haveOthersFinishedRun)
        && System.nanoTime() < endNanos) {
      Thread.sleep(10);
    }
    if (isLast) {
      waitUntilSent();
    }
  }

  /** Gives the latest state of this host the time to reach the others, before the command ends. */
  public void waitUntilSent() throws InterruptedException {
    Thread.sleep(LEAVE_DELAY.toMillis());
  }

  /** The wait is bounded, since a silent host is lost. */
  private long agreeOnMaximum(String key, long localValue)
      throws IOException, InterruptedException {
    try {
      return callProtocol(own -> own.agreeOnMaximum(key, localValue)).get();
    } catch (ExecutionException exception) {
      throw toIoException(exception);
    }
  }

  private static IOException toIoException(ExecutionException exception) {
    return new IOException(
        Objects.requireNonNullElse(exception.getCause(), exception).getMessage(), exception);
  }

  /** Starts {@code operation} on this session's thread. Its result fails if that thread does. */
  <T> CompletableFuture<T> callProtocol(Function<RunnerProtocol, CompletableFuture<T>> operation) {
    CompletableFuture<T> result =
        CompletableFuture.completedFuture(protocol).thenComposeAsync(operation, loop::execute);
    return CompletableFuture.anyOf(failure, result).thenCompose(done -> result);
  }

  /** Remembers a host that was lost after the current run's event log was closed. Thread-safe. */
  void addLateLoss(Event.HostLost loss) {
    lateLosses.add(loss);
  }

  List<Event.HostLost> listLateLosses() {
    return List.copyOf(lateLosses);
  }

  void updateProtocol(Consumer<RunnerProtocol> update) {
    loop.execute(() -> update.accept(protocol));
  }

  private <T> T waitForHosts(Supplier<CompletableFuture<T>> operation)
      throws IOException, InterruptedException {
    try {
      return callProtocol(unused -> operation.get()).get(joinTimeout.toMillis(), MILLISECONDS);
    } catch (ExecutionException exception) {
      throw toIoException(exception);
    } catch (TimeoutException timeout) {
      String names =
          loop.callAndWait(protocol::listMissingHosts).stream()
              .map(hosts::describeHost)
              .collect(Collectors.joining(", "));
      throw new IOException(
          "%s did not join within %d s; every host needs the same command, scenario and token"
              .formatted(names, joinTimeout.toSeconds()),
          timeout);
    }
  }

  @Override
  public void close() {
    loop.close();
  }
}
