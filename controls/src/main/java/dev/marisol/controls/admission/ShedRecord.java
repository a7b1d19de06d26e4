package dev.marisol.controls.admission;

import dev.marisol.controls.RequestContext.Scope;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a request gets the application's response or a shed. Frameworks catch the
 * exception of a query and report it as wrong credentials or as invalid input, so an adapter reads
 * this record and writes the shed itself. Thread-safe.
 *
 * <p>A {@link GatedDataSource} may shed a request only while nothing can have had an effect: no
 * gate has admitted a connection or call, the response has not begun, no task has ended, and the
 * refused thread is the request's only <i>worker</i>. Workers are the handler's thread and the
 * tasks that were submitted with {@link #captureTask}. Otherwise the connection waits for the pool.
 *
 * <p>Such a shed is provisional, so that the worker can {@linkplain #clearCurrent clear} it. It
 * becomes final when the response is first used, and no connection or call is admitted after it.
 */
public final class ShedRecord {
  /**
   * How long a refused task waits to become the only worker. A handler that returns a future needs
   * this time to make its request asynchronous.
   */
  private static final long REFUSAL_WAIT_NANOS = 100_000_000;

  /** How long another thread waits for the workers to clear a provisional shed, or to end. */
  private static final long FALLBACK_WAIT_NANOS = 1_000_000_000;

  private static final ThreadLocal<@Nullable Member> CURRENT = new ThreadLocal<>();

  /** A request only moves to later states, and never leaves one of the last two. */
  private enum State {
    /** A connection can be shed. With a {@link #reason}, one has been shed provisionally. */
    OPEN,
    /** No connection is shed, but a {@link ShedException} that ends the handler is still a shed. */
    RESPONDING,
    /** The request may have had an effect. */
    EXECUTED,
    /** The client gets the shed. */
    SHED,
    /** A {@link ShedException} ended the handler after it may have had an effect. */
    FAILED
  }

  /** A thread's part in a request. The record's lock guards it. */
  private static final class Member {
    final ShedRecord record;

    /**
     * Whether it counts in {@link #workerCount}. Only a worker's connection can shed the request.
     */
    boolean isWorker;

    /** Whether it has seen the provisional shed. */
    boolean isShed;

    Member(ShedRecord record) {
      this.record = record;
    }
  }

  /** Not a monitor, which would pin a virtual thread while it waits. */
  private final ReentrantLock lock = new ReentrantLock();

  private final Condition change = lock.newCondition();
  private final boolean recordsRefusals;
  private final Set<WorkerGate> connectedGates = new CopyOnWriteArraySet<>();
  private volatile State state = State.OPEN;
  private volatile @Nullable ShedReason reason;

  /** Why a call or a cache read was last refused, if the handler has not cleared that. */
  private volatile @Nullable ShedReason thrownReason;

  private volatile @Nullable WorkerGate firstCallGate;
  private volatile boolean isReadOnly;
  private int workerCount;

  /** Creates the record of a request that has not been shed. */
  public ShedRecord() {
    this(/* recordsRefusals= */ true);
  }

  private ShedRecord(boolean recordsRefusals) {
    this.recordsRefusals = recordsRefusals;
  }

  /**
   * Returns the record for an adapter that answers only {@linkplain #recordException exceptions}.
   * It has no provisional shed, so a handler that catches a refusal sends its own response.
   */
  public static ShedRecord createForExceptions() {
    return new ShedRecord(/* recordsRefusals= */ false);
  }

  /** Returns the record of the request that this thread serves, or null outside a request. */
  public static @Nullable ShedRecord getCurrent() {
    Member member = CURRENT.get();
    return member == null ? null : member.record;
  }

  /** Makes this thread a worker of {@code record}, or of no request, until the scope is closed. */
  public static Scope attach(@Nullable ShedRecord record) {
    if (record == getCurrent()) {
      return () -> {};
    }
    return attachMember(record == null ? null : record.addWorker());
  }

  /**
   * Counts one task as a worker of the current request from now on. The task calls the returned
   * function once, and closes its scope when it ends.
   */
  public static Supplier<Scope> captureTask() {
    ShedRecord record = getCurrent();
    Member worker = record == null ? null : record.addWorker();
    return () -> attachMember(worker);
  }

  /** Returns a function that makes the current record that of a callback, which is no worker. */
  public static Supplier<Scope> captureCallback() {
    ShedRecord record = getCurrent();
    return () ->
        record == null || record == getCurrent()
            ? attach(record)
            : attachMember(new Member(record));
  }

  private static Scope attachMember(@Nullable Member member) {
    Member previous = CURRENT.get();
    CURRENT.set(member);
    return () -> {
      CURRENT.set(previous);
      if (member != null) {
        member.record.removeWorker(member, /* hasEnded= */ true);
      }
    };
  }

  /**
   * Declares that the current request has an effect, so that it is not answered as shed. A handler
   * that catches a {@link ShedException} calls this before it runs a fallback.
   *
   * @throws ShedException if the shed is final, because the response was used since. The fallback
   *     must not run then
   */
  public static void clearCurrent() {
    ShedRecord record = getCurrent();
    if (record != null) {
      record.clearShed();
    }
  }

  private void clearShed() {
    try (Scope unused = lockRecord()) {
      if (state == State.OPEN) {
        reason = null;
      }
      recordEffectOrThrow();
      thrownReason = null;
    }
  }

  /**
   * Notes on the current request that {@code shed} is being thrown, and returns it. That does not
   * shed the request, since its handler may catch the exception and answer without the result.
   */
  public static ShedException noteException(ShedException shed) {
    ShedRecord record = getCurrent();
    if (record != null) {
      record.thrownReason = shed.getReason();
    }
    return shed;
  }

  /**
   * Records that the application reports a failed authentication. If an exception was {@linkplain
   * #noteException noted}, that is taken for its cause, and as having ended the handler.
   */
  public void recordAuthenticationFailure() {
    ShedReason cause = thrownReason;
    if (cause != null) {
      recordException(cause);
    }
  }

  /** Returns whether an exception has been {@linkplain #noteException noted}, and not cleared. */
  public boolean hasNotedException() {
    return thrownReason != null;
  }

  /** Returns why the request was shed, even provisionally, or null if it was not. */
  public @Nullable ShedReason getReason() {
    return reason;
  }

  /**
   * Makes a provisional shed final. An adapter calls this before each change of the response.
   * Returns null if the change may be made, or else why the adapter answers the request itself.
   */
  public @Nullable ShedReason confirmShed() {
    if (reason == null) {
      return null;
    }
    try (Scope unused = lockRecord()) {
      awaitFallback();
      if (reason != null && state == State.OPEN) {
        state = State.SHED;
      }
      return reason;
    }
  }

  /** Records that the response has begun, so that no connection is shed from now on. */
  public void markResponseCommitted() {
    advanceState(State.RESPONDING);
  }

  /** Records that the request may have had an effect, unless it has been shed. */
  public void markExecuted() {
    advanceState(State.EXECUTED);
  }

  /**
   * Records that the request is one that clients may repeat, such as a GET. Its {@linkplain
   * WorkerGate#runCall calls} are then no effects, so a later refusal can still shed it.
   */
  public void markReadOnly() {
    isReadOnly = true;
  }

  /** Records that the handler goes on asynchronously, so that this thread is no worker any more. */
  public void markAsynchronous() {
    Member member = findMember();
    if (member != null) {
      removeWorker(member, /* hasEnded= */ false);
    }
  }

  /** Records that a {@link ShedException} for {@code cause} has ended the handler. */
  public void recordException(ShedReason cause) {
    try (Scope unused = lockRecord()) {
      if (confirmShed() == null) {
        state = state == State.EXECUTED ? State.FAILED : State.SHED;
        reason = cause;
      }
    }
  }

  /** Returns whether the request may have had an effect, so that it must not be called shed. */
  public boolean isExecuted() {
    State current = state;
    return current == State.EXECUTED || current == State.FAILED;
  }

  /** Returns whether a connection may still be shed. */
  boolean isSheddable() {
    return state == State.OPEN;
  }

  /** Returns whether the request has had a connection behind {@code gate}. */
  boolean hasConnection(WorkerGate gate) {
    return connectedGates.contains(gate);
  }

  /** Throws if the request has been shed. */
  void checkNotShed() {
    if (reason == null) {
      return;
    }
    try (Scope unused = lockRecord()) {
      awaitFallback();
      if (reason != null && state != State.FAILED) {
        throw createException(reason);
      }
    }
  }

  /** Returns whether a call would now end the time in which a connection can shed the request. */
  boolean isCallFirstEffect() {
    return !isReadOnly && isSheddable();
  }

  /** Returns the gate of the call that ended that time, or null if none did. */
  @Nullable WorkerGate getFirstCallGate() {
    return firstCallGate;
  }

  /**
   * Records a call under {@code permit} of {@code gate}, or discards that permit and throws if the
   * request is shed.
   */
  void admitCallOrThrow(Permit permit, WorkerGate gate) {
    boolean isFirstEffect = isCallFirstEffect();
    discardIfShed(permit, isReadOnly ? this::checkNotShed : this::recordEffectOrThrow);
    if (isFirstEffect) {
      firstCallGate = gate;
    }
  }

  /** As {@link #admitCallOrThrow}, for a connection behind {@code gate}. */
  void admitConnectionOrThrow(Permit permit, WorkerGate gate) {
    discardIfShed(permit, this::recordEffectOrThrow);
    connectedGates.add(gate);
  }

  private static void discardIfShed(Permit permit, Runnable check) {
    try {
      check.run();
    } catch (ShedException shed) {
      permit.discard();
      throw shed;
    }
  }

  private void recordEffectOrThrow() {
    try (Scope unused = lockRecord()) {
      checkNotShed();
      advanceState(State.EXECUTED);
    }
  }

  /** Throws if a gate's {@code refusal} may shed the request. Otherwise the request must go on. */
  void recordRefusal(ShedReason refusal) {
    if (!recordsRefusals && isSheddable()) {
      throw new ShedException(refusal);
    }
    try (Scope unused = lockRecord()) {
      Member member = findMember();
      if (member != null && member.isWorker) {
        awaitCondition(() -> !isUndecided() || workerCount == 1, REFUSAL_WAIT_NANOS);
        if (isUndecided() && workerCount == 1) {
          reason = refusal;
          member.isShed = true;
        }
      }
      checkNotShed();
      advanceState(State.RESPONDING);
    }
  }

  private boolean isUndecided() {
    return state == State.OPEN && reason == null;
  }

  private void advanceState(State next) {
    if (state.compareTo(next) < 0) {
      try (Scope unused = lockRecord()) {
        if (reason == null && state.compareTo(next) < 0) {
          state = next;
        }
      }
    }
  }

  private Member addWorker() {
    Member worker = new Member(this);
    try (Scope unused = lockRecord()) {
      worker.isWorker = true;
      workerCount++;
    }
    return worker;
  }

  private void removeWorker(Member member, boolean hasEnded) {
    try (Scope unused = lockRecord()) {
      if (member.isWorker) {
        member.isWorker = false;
        workerCount--;
        if (hasEnded) {
          // It may have been the handler, whose result is on its way to the response.
          advanceState(State.RESPONDING);
        }
      }
    }
  }

  /** Gives the other workers time to clear a provisional shed that this thread has not seen. */
  private void awaitFallback() {
    Member member = findMember();
    if (member == null || !member.isShed) {
      int ownCount = member != null && member.isWorker ? 1 : 0;
      awaitCondition(
          () -> state != State.OPEN || reason == null || workerCount == ownCount,
          FALLBACK_WAIT_NANOS);
    }
  }

  private ShedException createException(ShedReason cause) {
    Member member = findMember();
    if (member != null) {
      member.isShed = true;
    }
    return new ShedException(cause);
  }

  private @Nullable Member findMember() {
    Member member = CURRENT.get();
    return member != null && member.record == this ? member : null;
  }

  /** Waits for {@code condition}, at most for {@code timeoutNanos} and until an interrupt. */
  private void awaitCondition(BooleanSupplier condition, long timeoutNanos) {
    try {
      long remainingNanos = timeoutNanos;
      while (!condition.getAsBoolean() && remainingNanos > 0) {
        remainingNanos = change.awaitNanos(remainingNanos);
      }
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Holds the lock until the scope is closed, and then wakes the threads that wait for a change.
   */
  @SuppressWarnings("LockNotBeforeTry")
  private Scope lockRecord() {
    lock.lock();
    return () -> {
      change.signalAll();
      lock.unlock();
    };
  }
}
