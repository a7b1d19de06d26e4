package dev.marisol.runtime.simulated;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.runtime.netty.LoopPacer;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.PollSchedule;
import dev.marisol.runtime.netty.Sockets;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A loop that pays for its CPU. It iterates as a {@link NettyEventLoop} does: it reads each
 * connection once, runs due timers and tasks, and then writes. Input waits meanwhile. A pause or
 * the CPU limit can suspend it between any two events.
 */
final class PollingLoop extends SimulatedLoop {
  /** One read of 64 KiB, in frames of 64 bytes. */
  private static final int MAX_FRAMES_PER_READ = 1024;

  /** How far the loop's clock may run ahead of the world's before other loops get their turn. */
  private static final long MAX_CLOCK_LEAD_NANOS = MICROSECONDS.toNanos(200);

  private static final long MIN_COLD_SLEEP_NANOS = MILLISECONDS.toNanos(5);

  private enum Phase {
    WAIT,
    READ,
    TIMERS,
    TASKS,
    FLUSH
  }

  private final SimulatedCpu cpu;
  private final LoopPacer pacer;
  private final int maxAcceptCount;
  private final int maxFrameCount;
  private final Queue<SocketBuffer> readableSockets = new ArrayDeque<>();
  private final Queue<Event> dueTimers = new ArrayDeque<>();
  private final Queue<Event> tasks = new ArrayDeque<>();
  private final Queue<Event> tasksAfterPoll = new ArrayDeque<>();
  private final Queue<Runnable> flushes = new ArrayDeque<>();
  private Phase phase = Phase.FLUSH;
  private LoopPacer.Wait wait = LoopPacer.Wait.NONE;

  /** The sockets, timers or tasks that the current phase has still to take. */
  private int remainingCount;

  /** The socket that was read last, and how many of the items of that read have not run. */
  private SocketBuffer currentSocket = new SocketBuffer();

  private int readItemCount;

  /** The event that continues the loop. */
  private @Nullable Task continuation;

  private long continuationNanos;
  private long waitStartNanos;
  private boolean isPaused;
  private boolean isExecuting;

  /** The loop's CPU time, less the process's while the loop executes. */
  private long cpuOffsetNanos;

  PollingLoop(
      EventScheduler scheduler,
      long clockOffsetNanos,
      Consumer<RuntimeException> crashHandler,
      SimulatedCpu cpu,
      PollSchedule schedule) {
    super(scheduler, clockOffsetNanos, crashHandler);
    this.cpu = cpu;
    maxAcceptCount = cpu.scaleRequestCount(Sockets.MAX_ACCEPTS_PER_POLL);
    maxFrameCount = cpu.scaleRequestCount(MAX_FRAMES_PER_READ);
    pacer = new LoopPacer(schedule, 0, this::getCpuNanos, scheduler.nanoTime());
    continueAt(scheduler.nanoTime());
  }

  @Override
  public void execute(Runnable task) {
    if (isExecuting) {
      tasks.add(new Task(this, task));
    } else {
      super.execute(task);
    }
  }

  @Override
  public void executeAfterPoll(Runnable task) {
    tasksAfterPoll.add(new Task(this, task));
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
    return pacer.getBusyNanos(scheduler.nanoTime());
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

  /** Returns whether the running code is this loop's, whose output waits for {@link #addFlush}. */
  boolean isExecuting() {
    return isExecuting;
  }

  void addFlush(Runnable flush) {
    flushes.add(flush);
  }

  @Override
  void pause() {
    isPaused = true;
  }

  @Override
  void resume() {
    isPaused = false;
    retrySuspendedWork();
  }

  /** Continues as soon as neither a pause nor the CPU limit prevents it. */
  void retrySuspendedWork() {
    if (continuationNanos != NEVER) {
      continueAt(continuationNanos);
    }
  }

  @Override
  void dispatchEvent(Event event) {
    if (event == continuation) {
      continuation = null;
      runUntilSuspended();
      return;
    }
    boolean isBlocked = phase == Phase.WAIT && wait == LoopPacer.Wait.BLOCK;
    if (event instanceof Input input) {
      if (!input.socketBuffer.hasUnreadItems()) {
        readableSockets.add(input.socketBuffer);
      }
      input.socketBuffer.addItem(input);
    } else if (event.isCancelled()) {
      return;
    } else {
      dueTimers.add(event);
      if (isBlocked) {
        pacer.advancePlannedWake(scheduler.nanoTime());
      }
    }
    if (isBlocked && continuationNanos == NEVER) {
      continuationNanos = scheduler.nanoTime();
      runUntilSuspended();
    }
  }

  private void runUntilSuspended() {
    setExecuting(true);
    while (!isPaused && !isStopped()) {
      long runnableNanos = cpu.getRunnableNanos();
      if (runnableNanos - scheduler.getEventNanos() > MAX_CLOCK_LEAD_NANOS
          || runnableNanos > scheduler.nanoTime()) {
        continueAt(runnableNanos);
        // A higher limit may let the loop continue sooner.
        continuationNanos = scheduler.nanoTime();
        break;
      }
      if (!runStep()) {
        break;
      }
    }
    setExecuting(false);
    scheduler.endTask();
  }

  /** Returns the CPU time that this loop has used, as a thread's CPU clock does. */
  private long getCpuNanos() {
    return isExecuting ? cpuOffsetNanos + cpu.getWorkNanos() : cpuOffsetNanos;
  }

  private void setExecuting(boolean newIsExecuting) {
    cpuOffsetNanos += newIsExecuting ? -cpu.getWorkNanos() : cpu.getWorkNanos();
    isExecuting = newIsExecuting;
    cpu.setOnLoop(newIsExecuting);
  }

  /** Returns false once the loop waits. */
  private boolean runStep() {
    switch (phase) {
      case WAIT -> beginIteration();
      case READ -> readInput();
      case TIMERS -> runTimer();
      case TASKS -> runTask();
      case FLUSH -> {
        // Input that arrived during this iteration has to be dispatched before the loop can wait.
        if (flushes.isEmpty() && scheduler.nanoTime() == scheduler.getEventNanos()) {
          return beginWait();
        }
        flushConnections();
        continueAt(scheduler.nanoTime());
        return false;
      }
    }
    return true;
  }

  private void beginIteration() {
    pacer.endWait(scheduler.nanoTime());
    if (wait == LoopPacer.Wait.NONE) {
      cpu.chargeOverhead(CpuModel.Overhead.SOCKET_CALL);
    } else if (scheduler.nanoTime() - waitStartNanos < MIN_COLD_SLEEP_NANOS) {
      cpu.chargeOverhead(CpuModel.Overhead.WAKE_UP);
    } else {
      cpu.chargeOverhead(CpuModel.Overhead.COLD_WAKE_UP);
    }
    beginPhase(Phase.READ, readableSockets.size());
  }

  private void readInput() {
    if (readItemCount > 0) {
      readItemCount--;
      runGuarded(currentSocket.removeItem());
    } else if (remainingCount-- > 0) {
      readSocket(readableSockets.remove());
    } else {
      beginPhase(Phase.TIMERS, dueTimers.size());
    }
  }

  private void readSocket(SocketBuffer socketBuffer) {
    cpu.chargeOverhead(CpuModel.Overhead.SOCKET_CALL);
    pacer.recordSocketRead();
    pacer.detectStall(scheduler.nanoTime());
    currentSocket = socketBuffer;
    readItemCount =
        socketBuffer.readItems(
            socketBuffer.startsWithNewConnection() ? maxAcceptCount : maxFrameCount);
    pacer.recordEvents(readItemCount);
    if (socketBuffer.hasUnreadItems()) {
      readableSockets.add(socketBuffer);
      pacer.recordUnreadInput();
    }
  }

  private void runTimer() {
    if (remainingCount-- > 0) {
      pacer.recordEvents(1);
      runGuarded(dueTimers.remove());
    } else {
      beginPhase(Phase.TASKS, tasks.size() + NettyEventLoop.MAX_NESTED_TASKS);
    }
  }

  private void runTask() {
    if (remainingCount-- > 0 && !tasks.isEmpty()) {
      if (!pacer.isBatching()) {
        flushConnections();
      }
      runGuarded(tasks.remove());
    } else {
      beginPhase(Phase.FLUSH, 0);
    }
  }

  private void flushConnections() {
    while (!flushes.isEmpty()) {
      cpu.chargeOverhead(CpuModel.Overhead.SOCKET_CALL);
      flushes.remove().run();
    }
  }

  /** Returns true if the next iteration begins at once. */
  private boolean beginWait() {
    long nowNanos = scheduler.nanoTime();
    while (!tasksAfterPoll.isEmpty()) {
      tasks.add(tasksAfterPoll.remove());
    }
    phase = Phase.WAIT;
    waitStartNanos = nowNanos;
    wait = pacer.beginWait(nowNanos, !tasks.isEmpty(), dueTimers.isEmpty() ? NEVER : nowNanos);
    boolean isOver =
        pacer.getPlannedWakeNanos() == nowNanos
            || (wait == LoopPacer.Wait.BLOCK && !readableSockets.isEmpty());
    if (isOver) {
      wait = LoopPacer.Wait.NONE;
    } else if (wait == LoopPacer.Wait.SLEEP) {
      continueAt(pacer.getPlannedWakeNanos());
    } else {
      continuationNanos = NEVER;
    }
    return isOver;
  }

  private void beginPhase(Phase newPhase, int itemCount) {
    phase = newPhase;
    remainingCount = itemCount;
  }

  private void continueAt(long timeNanos) {
    if (continuation != null) {
      continuation.cancel();
    }
    continuationNanos = Math.max(timeNanos, scheduler.nanoTime());
    continuation = new Task(this, () -> {});
    scheduler.add(continuationNanos, continuation);
  }
}
