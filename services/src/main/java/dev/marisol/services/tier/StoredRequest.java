package dev.marisol.services.tier;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.NanoClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import org.jspecify.annotations.Nullable;

/**
 * The base of an object from a {@link FreeList} that holds a waiting request. It keeps a read and
 * its context as primitive values, so the objects that they arrived in die young. Other requests
 * are rare, and are kept as they are. See journal/rpc-request-path.md.
 */
public class StoredRequest extends StoredResponder {
  /** The length of the array part that {@link #moveTo} writes. */
  static final int VALUE_COUNT = 4;

  /** Null for a read. */
  private @Nullable Message otherRequest;

  private int key;
  private float edgeShare;
  private long startNanos;
  private long timeoutNanos;
  private short priorityLevel;
  private boolean hasDeadline;
  private boolean isRetry;

  protected final void storeRequest(Message request, RequestContext context) {
    if (request instanceof ReadAvailability read) {
      key = read.key();
      edgeShare = read.edgeShare();
    } else {
      otherRequest = request;
    }
    hasDeadline = !context.deadline().equals(Deadline.NONE);
    startNanos = context.deadline().getStartNanos();
    timeoutNanos = context.deadline().getTimeoutNanos();
    priorityLevel = (short) context.priority().level();
    isRetry = context.isRetry();
  }

  protected final Message loadRequest() {
    return otherRequest == null ? new ReadAvailability(key, edgeShare, 0) : otherRequest;
  }

  /** Returns the request, and drops the reference to it so that this object can be released. */
  protected final Message takeRequest() {
    Message request = loadRequest();
    if (otherRequest != null) {
      otherRequest = null;
    }
    return request;
  }

  /** Returns the context. {@code clock} must show the same time as that of the stored deadline. */
  protected final RequestContext loadContext(NanoClock clock) {
    return new RequestContext(
        hasDeadline ? Deadline.of(clock, startNanos, timeoutNanos) : Deadline.NONE,
        loadPriority(),
        isRetry);
  }

  /** Writes the request and its context at {@code start}, and returns what is not a read. */
  final @Nullable Message moveTo(long[] values, int start) {
    values[start] = startNanos;
    values[start + 1] = timeoutNanos;
    values[start + 2] =
        (long) Float.floatToRawIntBits(edgeShare) << 32 | Integer.toUnsignedLong(key);
    values[start + 3] = (long) priorityLevel << 2 | (hasDeadline ? 2 : 0) | (isRetry ? 1 : 0);
    return otherRequest == null ? null : takeRequest();
  }

  /** Restores what {@link #moveTo} wrote and returned. */
  final void copyFrom(long[] values, int start, @Nullable Message newOtherRequest) {
    startNanos = values[start];
    timeoutNanos = values[start + 1];
    key = (int) values[start + 2];
    edgeShare = Float.intBitsToFloat((int) (values[start + 2] >> 32));
    priorityLevel = (short) (values[start + 3] >> 2);
    hasDeadline = (values[start + 3] & 2) != 0;
    isRetry = (values[start + 3] & 1) != 0;
    otherRequest = newOtherRequest;
  }

  protected final Priority loadPriority() {
    return new Priority(priorityLevel);
  }

  protected final long getStartNanos() {
    return startNanos;
  }

  protected final boolean isRetry() {
    return isRetry;
  }

  protected final void markAsRetry() {
    isRetry = true;
  }
}
