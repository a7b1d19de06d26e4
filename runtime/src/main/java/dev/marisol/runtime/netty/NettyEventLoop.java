package dev.marisol.runtime.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.Timer;
import dev.marisol.runtime.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * An event loop on its own thread. Each iteration reads the sockets, runs due timers and tasks, and
 * then writes once to each connection that has output. An exception from a task, a timer or a
 * request handler ends the loop and reaches the thread's uncaught exception handler.
 */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
  /** Tasks that submit tasks may not keep the loop from its sockets. */
  public static final int MAX_NESTED_TASKS = 1024;

  /** Keeps an iteration short when hundreds of connections have a backlog. */
  private static final int REQUEST_BYTES_PER_POLL = 256 << 10;

  /**
   * The replies for thousands of client sockets arrive on a few, which one read would not drain.
   */
  private static final int READS_PER_EXTRA_REPLY_READ = 32;

  /** A poll that takes longer may have been interrupted by a pause of the process. */
  private static final long MAX_TRUSTED_POLL_NANOS = MILLISECONDS.toNanos(50);

  private final NanoClock clock;
  private final Thread thread;
  private final ManualIoEventLoop ioLoop;
  private final LoopPacer pacer;
  private final RequestRounds requestRounds;
  private final ReceiveBufferAllocator requestBuffers =
      new ReceiveBufferAllocator(REQUEST_BYTES_PER_POLL, this::recordRead);
  private final ReceiveBufferAllocator replyBuffers =
      new ReceiveBufferAllocator(Long.MAX_VALUE, this::recordRead);
  private final SendBufferPool sendBuffers = new SendBufferPool();
  private final TimerQueue timers = new TimerQueue();
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Queue<Runnable> tasksAfterPoll = new ArrayDeque<>();
  private final Queue<Runnable> flushes = new ArrayDeque<>();
  private final WarningLimiter warnings =
      new WarningLimiter(
          System::nanoTime,
          (message, cause) -> LoggerFactory.getLogger(NettyEventLoop.class).warn(message, cause));
  private @Nullable Throwable failure;
  private int acceptCount;
  private boolean isClockCachingEnabled;
  private boolean isBusyPollingEnabled;

  /** Whether {@link #cachedNanos} was read in the current callback. */
  private boolean isClockCached;

  private long cachedNanos;

  private NettyEventLoop(String threadName, PollSchedule schedule, NanoClock clock) {
    this.clock = clock;
    thread = new FastThreadLocalThread(this::runIterations, threadName);
    ioLoop = new ManualIoEventLoop(thread, Sockets.createIoHandlerFactory());
    pacer =
        new LoopPacer(
            schedule, PollSchedule.WALL_CLOCK_OFFSET_NANOS, new JvmCpuClock(), clock.nanoTime());
    requestRounds = new RequestRounds(schedule.writeLimits(), clock.nanoTime());
  }

  /** Starts a loop that follows {@code schedule} under steady traffic. */
  public static NettyEventLoop start(String threadName, PollSchedule schedule) {
    return start(threadName, schedule, System::nanoTime);
  }

  /** The same on {@code clock}, whose readings other processes of the host may not share. */
  public static NettyEventLoop start(String threadName, PollSchedule schedule, NanoClock clock) {
    NettyEventLoop loop = new NettyEventLoop(threadName, schedule, clock);
    loop.thread.start();
    return loop;
  }

  /**
   * Makes {@link #nanoTime} read the clock at most once for each socket read, timer, task or write.
   * Call it on the loop.
   *
   * <p>That saves about a sixth of a busy node's CPU. No other process can tell it from a loop that
   * ran each callback at once and then stalled, so freshness proofs hold. It is off by default,
   * since code that times a blocking call, or dates what another thread has written, would need
   * {@link #readClock}. See journal/rpc-request-path.md.
   */
  public void enableClockCaching() {
    isClockCachingEnabled = true;
  }

  /**
   * Makes the loop spin between the polls of steady traffic, where it would sleep. Call it on the
   * loop.
   *
   * <p>A virtual core that has slept must wait for a core of its host, at times for 100 ms. It is
   * off by default since it uses a whole core, so enable it only if the loop has one to itself. See
   * journal/generator-under-steal-time.md.
   */
  public void enableBusyPolling() {
    isBusyPollingEnabled = true;
  }

  @Override
  public long nanoTime() {
    return isClockCached && isLoopThread() ? cachedNanos : readClock();
  }

  @Override
  public long readClock() {
    long nowNanos = clock.nanoTime();
    if (isClockCachingEnabled && isLoopThread()) {
      cachedNanos = nowNanos;
      isClockCached = true;
    }
    return nowNanos;
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    long nowNanos = nanoTime();
    long deadlineNanos = nowNanos + Math.max(0, delayNanos);
    return timers.add(deadlineNanos < nowNanos ? Long.MAX_VALUE : deadlineNanos, task);
  }

  @Override
  public void execute(Runnable task) {
    if (ioLoop.inEventLoop()) {
      tasks.add(task);
    } else {
      ioLoop.execute(() -> tasks.add(task));
    }
  }

  @Override
  public void executeAfterPoll(Runnable task) {
    tasksAfterPoll.add(task);
  }

  @Override
  public long getLagNanos() {
    return pacer.getLagNanos();
  }

  @Override
  public boolean hasUnreadInput() {
    return pacer.hasUnreadInput();
  }

  @Override
  public int getSocketReadCount() {
    return pacer.getSocketReadCount();
  }

  @Override
  public long getBusyNanos() {
    return pacer.getBusyNanos(readClock());
  }

  @Override
  public void setPacing(boolean isEnabled, double cpuQuota) {
    pacer.setPacing(isEnabled, cpuQuota);
  }

  @Override
  public double getCpuShare() {
    return pacer.getCpuShare();
  }

  @Override
  public boolean isThrottled() {
    return pacer.isThrottled();
  }

  @Override
  public long getPacedNanos() {
    return pacer.getPacedNanos();
  }

  /** Runs {@code task} on this loop and returns its result. Called from another thread. */
  public <T> T callAndWait(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, this::execute).join();
  }

  /** Runs {@code task} on this loop and waits for it. Called from another thread. */
  public void runAndWait(Runnable task) {
    CompletableFuture.runAsync(task, this::execute).join();
  }

  /** Must precede the handling of each message read from a socket. */
  public void recordInput() {
    pacer.recordEvents(1);
    endWait();
  }

  /** Adds a stall within the current iteration to its lag, which is otherwise set at the poll. */
  public void detectStall(long nowNanos) {
    pacer.detectStall(nowNanos);
  }

  /** Returns when the previous iteration polled. A socket that it did not read was empty then. */
  public long getPreviousPollNanos() {
    return pacer.getPreviousWakeNanos();
  }

  /** Returns a number that rises whenever the loop has written the requests that it collected. */
  public long getRoundIndex() {
    return requestRounds.getRoundIndex();
  }

  /** Returns the log for warnings that a remote end can cause. */
  public WarningLimiter getWarnings() {
    return warnings;
  }

  /** Ends the loop with {@code cause}. For callbacks whose exceptions Netty would only log. */
  public void fail(Throwable cause) {
    if (failure == null) {
      failure = cause;
    }
  }

  /** Closes the loop's sockets and waits for its thread to end. Called from another thread. */
  @Override
  public void close() {
    var unused = ioLoop.shutdownGracefully(0, 0, SECONDS).awaitUninterruptibly();
  }

  EventLoopGroup getIoLoop() {
    return ioLoop;
  }

  ReceiveBufferAllocator getRequestBuffers() {
    return requestBuffers;
  }

  ReceiveBufferAllocator getReplyBuffers() {
    return replyBuffers;
  }

  RequestRounds getRequestRounds() {
    return requestRounds;
  }

  long getMaxRoundNanos() {
    return pacer.getMaxRoundNanos();
  }

  SendBufferPool getSendBuffers() {
    return sendBuffers;
  }

  /** Starts the next iteration without a wait, since the connection's first input may be there. */
  void recordAccept() {
    invalidateClock();
    recordInput();
    pacer.requestPoll();
    if (++acceptCount >= Sockets.MAX_ACCEPTS_PER_POLL) {
      pacer.recordUnreadInput();
    }
  }

  /** Makes the next {@link #nanoTime} read the clock. */
  void invalidateClock() {
    isClockCached = false;
  }

  void addFlush(Runnable flush) {
    flushes.add(flush);
  }

  @SuppressWarnings("ReferenceEquality") // A thread has only its identity.
  private boolean isLoopThread() {
    return Thread.currentThread() == thread;
  }

  private void recordRead(boolean isFull) {
    invalidateClock();
    pacer.recordSocketRead();
    if (isFull) {
      pacer.recordUnreadInput();
    }
  }

  private void runIterations() {
    try {
      while (!ioLoop.isShuttingDown()) {
        runIteration();
      }
    } finally {
      var unused = ioLoop.shutdownGracefully(0, 0, SECONDS);
      while (!ioLoop.isTerminated()) {
        ioLoop.runNow();
      }
      requestBuffers.releaseBuffer();
      replyBuffers.releaseBuffer();
      sendBuffers.freeBuffers();
    }
  }

  /** A method of its own, since the JIT would take minutes to replace the running loop. */
  private void runIteration() {
    pollSockets();
    runDueTimers();
    runTasks();
    flushConnections();
    if (failure != null) {
      throw new IllegalStateException(
          thread.getName() + " failed: " + failure.getMessage(), failure);
    }
  }

  private void pollSockets() {
    acceptCount = 0;
    requestBuffers.startPoll();
    replyBuffers.maxMessagesPerRead(1 + pacer.getSocketReadCount() / READS_PER_EXTRA_REPLY_READ);
    while (!tasksAfterPoll.isEmpty()) {
      tasks.add(tasksAfterPoll.remove());
    }
    long nowNanos = clock.nanoTime();
    invalidateClock();
    boolean hasWork = !tasks.isEmpty() || !flushes.isEmpty();
    // If the traffic has become sparse, the loop must not block before it has ended its round.
    long nextTimerNanos = requestRounds.hasRequests() ? nowNanos : timers.getNextDeadlineNanos();
    LoopPacer.Wait wait = pacer.beginWait(nowNanos, hasWork, nextTimerNanos);
    long waitNanos = pacer.getPlannedWakeNanos() - nowNanos;
    switch (wait) {
      case NONE -> ioLoop.runNow();
      case SLEEP -> {
        waitForPoll(waitNanos);
        endWait();
        ioLoop.runNow();
      }
      case BLOCK -> ioLoop.run(waitNanos > 0 ? waitNanos : -1);
    }
    endWait();
    // After a pause a poll returns nothing, or only the sockets that were ready before it. The
    // rest must be read in this iteration, which has the lag, and before the timeouts run.
    if (wait != LoopPacer.Wait.SLEEP && pacer.getWakeNanos() - nowNanos > MAX_TRUSTED_POLL_NANOS) {
      ioLoop.runNow();
    }
  }

  private void waitForPoll(long waitNanos) {
    if (!isBusyPollingEnabled) {
      LockSupport.parkNanos(waitNanos);
      return;
    }
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < waitNanos) {
      Thread.onSpinWait();
    }
  }

  private void endWait() {
    if (pacer.isWaiting()) {
      pacer.endWait(readClock());
    }
  }

  private void runDueTimers() {
    long nowNanos = readClock();
    int timerCount = 0;
    for (Runnable task; (task = timers.pollDueTask(nowNanos)) != null; timerCount++) {
      runCallback(task);
    }
    pacer.recordEvents(timerCount);
  }

  private void runCallback(Runnable callback) {
    invalidateClock();
    callback.run();
  }

  private void runTasks() {
    for (int budget = tasks.size() + MAX_NESTED_TASKS; budget > 0 && !tasks.isEmpty(); budget--) {
      if (!pacer.isBatching()) {
        flushConnections();
      }
      runCallback(tasks.remove());
    }
  }

  private void flushConnections() {
    requestRounds.endRoundIfDue(pacer.getWakeNanos(), pacer.getMaxRoundNanos());
    for (int count = flushes.size(); count > 0; count--) {
      runCallback(flushes.remove());
    }
  }
}
