package dev.marisol.testbed.hosts;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.PollSchedule;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * This host's part in all runs of one command. It has a thread of its own, which outlives each run.
 * Its methods block, and are called from one other thread.
 */
public final class HostSession implements AutoCloseable {
  /** The user may still be starting the command on other hosts. */
  private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(2);

  /** Lets this host's last decisions reach the others. */
  private static final Duration LEAVE_DELAY = Duration.ofSeconds(1);

  private final HostList hosts;
  private final int runCount;
  private final Duration joinTimeout;
  private final NettyEventLoop loop = NettyEventLoop.start("hosts", PollSchedule.IMMEDIATE);
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private final RunnerProtocol protocol;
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

  /** Returns the random id on which the hosts agreed in {@link #joinRun}. */
  public long getRunId() {
    return runId;
  }

  /** Moves on to the next run. The group of this one reports nothing more. */
  public void finishRun() throws InterruptedException {
    boolean isLast = ++runIndex == runCount;
    loop.runAndWait(() -> protocol.finishRun(isLast));
    if (isLast) {
      Thread.sleep(LEAVE_DELAY.toMillis());
    }
  }

  /** Starts {@code operation} on this session's thread. Its result fails if that thread does. */
  <T> CompletableFuture<T> callProtocol(Function<RunnerProtocol, CompletableFuture<T>> operation) {
    CompletableFuture<T> result =
        CompletableFuture.completedFuture(protocol).thenComposeAsync(operation, loop::execute);
    return CompletableFuture.anyOf(failure, result).thenCompose(done -> result);
  }

  void updateProtocol(Consumer<RunnerProtocol> update) {
    loop.execute(() -> update.accept(protocol));
  }

  private <T> T waitForHosts(Supplier<CompletableFuture<T>> operation)
      throws IOException, InterruptedException {
    try {
      return callProtocol(unused -> operation.get()).get(joinTimeout.toMillis(), MILLISECONDS);
    } catch (ExecutionException exception) {
      throw new IOException(
          Objects.requireNonNullElse(exception.getCause(), exception).getMessage(), exception);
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
