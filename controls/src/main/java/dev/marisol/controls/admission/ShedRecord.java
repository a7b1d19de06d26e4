package dev.marisol.controls.admission;

import dev.marisol.controls.RequestContext.Scope;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Records on a request whether a {@link GatedDataSource} has shed it. Frameworks catch the
 * exception of a query and report it as wrong credentials or as invalid input, so an adapter reads
 * this record and writes the response itself. Thread-safe.
 *
 * <p>A gate either admits a request or sheds it. After one connection was admitted, the request's
 * later connections from that gate are never shed, so a shed never follows a committed write. After
 * a shed, all later connections are shed, so no write follows a shed.
 */
public final class ShedRecord {
  private static final ThreadLocal<@Nullable ShedRecord> CURRENT = new ThreadLocal<>();

  private final Set<WorkerGate> admittingGates = new HashSet<>();
  private volatile @Nullable ShedReason reason;
  private volatile boolean isResponseCommitted;

  /** Creates the record of a request that has not been shed. */
  public ShedRecord() {}

  /** Returns the record of the request that this thread serves, or null outside a request. */
  public static @Nullable ShedRecord getCurrent() {
    return CURRENT.get();
  }

  /** Makes {@code record}, or none, the current one of this thread until the scope is closed. */
  public static Scope attach(@Nullable ShedRecord record) {
    ShedRecord previous = CURRENT.get();
    CURRENT.set(record);
    return () -> CURRENT.set(previous);
  }

  /**
   * Forgets the shed of the current request. A handler that catches the {@link ShedException} calls
   * this before it writes a fallback response.
   */
  public static void clearCurrent() {
    ShedRecord record = CURRENT.get();
    if (record != null) {
      record.reason = null;
    }
  }

  /** Returns why the request was shed, or null if it was not. */
  public @Nullable ShedReason getReason() {
    return reason;
  }

  /** Records that the status can no longer change, so that the request is not shed from now on. */
  public void markResponseCommitted() {
    isResponseCommitted = true;
  }

  /** Returns whether {@code gate} may still shed the request. */
  synchronized boolean isSheddable(WorkerGate gate) {
    return !isResponseCommitted && !admittingGates.contains(gate);
  }

  /**
   * Records a decision of {@code gate}: a shed for {@code decision}, or an admission if that is
   * null. Returns the reason for which the request is shed, or null if it may use the connection.
   * The two differ if another task of the request was decided first.
   */
  synchronized @Nullable ShedReason recordDecision(WorkerGate gate, @Nullable ShedReason decision) {
    if (reason == null && isSheddable(gate)) {
      if (decision == null) {
        admittingGates.add(gate);
      } else {
        reason = decision;
      }
    }
    return reason;
  }
}
