package dev.marisol.runtime.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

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

/**
 * An event loop on its own thread. Each iteration reads the sockets, runs due timers and tasks, and
 * then writes once to each connection that has output. An exception from a task, a timer or a
 * request handler ends the loop and reaches the thread's uncaught exception handler.
 */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
  /** Long, since a thousand idle processes pay for each wake-up. */
  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(60);

  /** A loop that is over half busy skips polls for up to this long, since batches are cheaper. */
  private static final long MAX_STRETCHED_CYCLE_NANOS = MILLISECONDS.toNanos(3);

  /** Tasks that submit tasks may not keep the loop from its sockets. */
  private static final int MAX_NESTED_TASKS = 1024;

  /** Keeps an iteration short when hundreds of connections have a backlog. */
  private static final int REQUEST_BYTES_PER_POLL = 256 << 10;

  private static final long MIN_STALL_NANOS = MILLISECONDS.toNanos(100);

  private final Thread thread;
  private final ManualIoEventLoop ioLoop;
  private final PollSchedule pollSchedule;
  private final TrafficMeter traffic;
  private final ReceiveBufferAllocator requestBuffers =
      new ReceiveBufferAllocator(REQUEST_BYTES_PER_POLL, this::recordPartialRead);
  private final ReceiveBufferAllocator replyBuffers =
      new ReceiveBufferAllocator(Long.MAX_VALUE, this::recordPartialRead);
  private final SendBufferPool sendBuffers = new SendBufferPool();
  private final TimerQueue timers = new TimerQueue();
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Queue<Runnable> tasksAfterPoll = new ArrayDeque<>();
  private final Queue<Runnable> flushes = new ArrayDeque<>();
  private @Nullable Throwable failure;
  private boolean waiting;
  private boolean isPollRequested;
  private boolean hasUnreadInput;
  private int acceptCount;
  private long carriedLagNanos;
  private long plannedWakeNanos;
  private long wakeNanos = System.nanoTime();
  private long lastWorkNanos;
  private long lagNanos;
  private long busyNanos;

  private NettyEventLoop(String threadName, PollSchedule schedule) {
    thread = new FastThreadLocalThread(this::runIterations, threadName);
    ioLoop = new ManualIoEventLoop(thread, Sockets.createIoHandlerFactory());
    pollSchedule = schedule;
    traffic = new TrafficMeter(schedule);
  }

  /** Starts a loop that follows {@code schedule} under steady traffic. */
  public static NettyEventLoop start(String threadName, PollSchedule schedule) {
    NettyEventLoop loop = new NettyEventLoop(threadName, schedule);
    loop.thread.start();
    return loop;
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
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
    return lagNanos;
  }

  @Override
  public long getBusyNanos() {
    return waiting ? busyNanos : busyNanos + nanoTime() - wakeNanos;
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
    traffic.recordEvents(1);
    endWait();
  }

  /** Adds a stall within the current iteration to its lag, which is otherwise set at the poll. */
  public void detectStall(long nowNanos) {
    if (!waiting && nowNanos - wakeNanos > MIN_STALL_NANOS) {
      lagNanos = Math.max(lagNanos, nowNanos - wakeNanos);
    }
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

  SendBufferPool getSendBuffers() {
    return sendBuffers;
  }

  /** Starts the next iteration without a wait, since the connection's first input may be there. */
  void recordAccept() {
    recordInput();
    isPollRequested = true;
    hasUnreadInput |= ++acceptCount >= Sockets.MAX_ACCEPTS_PER_POLL;
  }

  void addFlush(Runnable flush) {
    flushes.add(flush);
  }

  private void recordPartialRead() {
    hasUnreadInput = true;
    isPollRequested = true;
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
    traffic.recordEvents(timers.runDueTasks(nanoTime()));
    runTasks();
    flushConnections();
    if (failure != null) {
      throw new IllegalStateException(thread.getName() + " failed", failure);
    }
  }

  private void pollSockets() {
    long nowNanos = nanoTime();
    lastWorkNanos = nowNanos - wakeNanos;
    busyNanos += lastWorkNanos;
    waiting = true;
    carriedLagNanos = hasUnreadInput ? lagNanos : 0;
    hasUnreadInput = false;
    acceptCount = 0;
    requestBuffers.startPoll();
    while (!tasksAfterPoll.isEmpty()) {
      tasks.add(tasksAfterPoll.remove());
    }
    if (isPollRequested || !tasks.isEmpty() || !flushes.isEmpty()) {
      isPollRequested = false;
      plannedWakeNanos = nowNanos;
      ioLoop.runNow();
    } else if (traffic.isDense(nowNanos)) {
      long earliestNanos = wakeNanos + Math.min(2 * lastWorkNanos, MAX_STRETCHED_CYCLE_NANOS);
      plannedWakeNanos = Math.max(nowNanos, pollSchedule.getNextPollNanos(earliestNanos));
      LockSupport.parkNanos(plannedWakeNanos - nowNanos);
      endWait();
      ioLoop.runNow();
    } else {
      long nextNanos = Math.min(timers.getNextDeadlineNanos(), nowNanos + MAX_WAIT_NANOS);
      plannedWakeNanos = Math.max(nowNanos, nextNanos);
      ioLoop.run(plannedWakeNanos > nowNanos ? plannedWakeNanos - nowNanos : -1);
    }
    endWait();
  }

  private void endWait() {
    if (waiting) {
      waiting = false;
      long waitStartNanos = wakeNanos + lastWorkNanos;
      wakeNanos = nanoTime();
      // Input that arrived during the last iteration's work would have ended the wait at once.
      long workLagNanos = wakeNanos - waitStartNanos < lastWorkNanos ? lastWorkNanos : 0;
      lagNanos = carriedLagNanos + workLagNanos + Math.max(0, wakeNanos - plannedWakeNanos);
    }
  }

  private void runTasks() {
    for (int budget = tasks.size() + MAX_NESTED_TASKS; budget > 0 && !tasks.isEmpty(); budget--) {
      if (!pollSchedule.isBatching()) {
        flushConnections();
      }
      tasks.remove().run();
    }
  }

  private void flushConnections() {
    for (int count = flushes.size(); count > 0; count--) {
      flushes.remove().run();
    }
  }
}
