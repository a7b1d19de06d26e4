package dev.marisol.runtime.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.Scheduler;
import dev.marisol.controls.Timer;
import dev.marisol.runtime.TcpStatistics;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Delays the writes of one end of a connection as Linux's TCP would if its packets passed a {@link
 * PacketQueue}. The writes stay in their process until they would have arrived, in order. Real and
 * simulated connections share it. Confined to its event loop.
 *
 * <ul>
 *   <li>A write is one packet. While the congestion window is full, writes merge into the next.
 *   <li>A loss is detected when a later packet arrives (RACK, RFC 8985). Until it is repaired, only
 *       an arrival permits another packet (RFC 6937). The window is then 70% of what it was.
 *   <li>Without a later packet it takes a tail loss probe, or else a timeout of 200 ms that doubles
 *       with each repeat (RFC 6298).
 *   <li>Input that no write acknowledges costs a packet, at every second read or after 40 ms.
 * </ul>
 *
 * <p>The round trip outside the queue is zero, and a lost acknowledgement has no effect on the
 * remote end. journal/packet-faults.md compares these delays with the kernel's.
 */
public final class EmulatedTcp {
  private static final long MIN_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);
  private static final long PROBE_MARGIN_NANOS = MILLISECONDS.toNanos(2);
  private static final long DELAYED_ACK_NANOS = MILLISECONDS.toNanos(40);
  private static final int INITIAL_WINDOW = 10;
  private static final int MIN_THRESHOLD = 2;
  private static final double WINDOW_REDUCTION = 0.7;
  private static final int MAX_BACKOFF = 9;
  private static final int MAX_PACKET_BYTES = 64 << 10;

  /** The weight of a sample in the smoothed round trip is one in this many. */
  private static final int SMOOTHING_DIVISOR = 8;

  private enum State {
    UNSENT,
    IN_FLIGHT,
    LOST,
    ARRIVED
  }

  private enum Recovery {
    NONE,
    AFTER_LATER_PACKET,
    AFTER_TIMEOUT
  }

  private static final class Segment {
    /** The writes whose last byte is in this segment. */
    final List<Runnable> deliveries = new ArrayList<>(1);

    State state = State.UNSENT;
    int byteCount;

    /** Whether its latest packet was. Otherwise the remote end reports a repeat as a duplicate. */
    boolean wasDropped;

    // The numbers of the first and the latest packet that carried this segment.
    long firstPacketNumber = Long.MAX_VALUE;
    long packetNumber;
  }

  private final Scheduler scheduler;
  private final LongSupplier packetSender;

  /** The segments that have not been delivered, in order. */
  private final Deque<Segment> segments = new ArrayDeque<>();

  private double window = INITIAL_WINDOW;
  private double slowStartThreshold = Double.POSITIVE_INFINITY;
  private int inFlightCount;
  private long packetCount;

  /** Losses up to this packet belong to a recovery that has already reduced the window. */
  private long recoveryPacketNumber;

  private Recovery recovery = Recovery.NONE;
  private boolean hasProbed;
  private int backoffCount;
  private long retransmissionCount;
  private long roundTripNanos;
  private long undeliveredBytes;
  private @Nullable Timer lossTimer;
  private @Nullable Timer ackTimer;

  /** {@code packetSender} sends one packet, and returns {@link PacketQueue#offerPacket}. */
  EmulatedTcp(Scheduler scheduler, LongSupplier packetSender) {
    this.scheduler = scheduler;
    this.packetSender = packetSender;
  }

  /**
   * Runs {@code delivery} when a write of {@code byteCount} bytes arrives, which may be at once.
   */
  public void write(int byteCount, Runnable delivery) {
    undeliveredBytes += byteCount;
    int remainingBytes = byteCount;
    do {
      Segment last = segments.peekLast();
      if (last == null || last.state != State.UNSENT || last.byteCount == MAX_PACKET_BYTES) {
        last = new Segment();
        segments.add(last);
      }
      int addedBytes = Math.min(remainingBytes, MAX_PACKET_BYTES - last.byteCount);
      last.byteCount += addedBytes;
      remainingBytes -= addedBytes;
    } while (remainingBytes > 0);
    segments.getLast().deliveries.add(delivery);
    transmitWithinWindow();
  }

  /** Records that the process has read input from this connection. */
  public void recordRead() {
    if (ackTimer == null) {
      ackTimer = scheduler.schedule(DELAYED_ACK_NANOS, this::sendPacket);
    } else {
      sendPacket();
    }
  }

  /** Delivers every write at once, as the kernel would after the process has closed its socket. */
  public void deliverAll() {
    segments.forEach(segment -> segment.state = State.ARRIVED);
    inFlightCount = 0;
    cancelLossTimer();
    deliverArrivedSegments();
  }

  /** Drops the writes that have not been delivered. */
  public void discardAll() {
    segments.forEach(segment -> segment.deliveries.clear());
    deliverAll();
  }

  boolean hasUndeliveredWrites() {
    return !segments.isEmpty();
  }

  public long getUndeliveredBytes() {
    return undeliveredBytes;
  }

  /** Returns whether so many timeouts have passed in a row that the connection should be reset. */
  public boolean isUnreachable() {
    return backoffCount >= TcpStatistics.MAX_RETRANSMISSIONS;
  }

  public TcpStatistics getStatistics() {
    return new TcpStatistics(retransmissionCount, roundTripNanos, inFlightCount);
  }

  private void transmitWithinWindow() {
    for (Segment next; inFlightCount < (int) window && (next = findNextSegment()) != null; ) {
      transmitSegment(next);
    }
  }

  private @Nullable Segment findNextSegment() {
    for (Segment segment : segments) {
      if (segment.state == State.LOST || segment.state == State.UNSENT) {
        return segment;
      }
    }
    return null;
  }

  private void transmitSegment(Segment segment) {
    if (segment.wasDropped) {
      retransmissionCount++;
    }
    if (segment.state != State.IN_FLIGHT) {
      inFlightCount++;
    }
    segment.state = State.IN_FLIGHT;
    long packetNumber = ++packetCount;
    segment.firstPacketNumber = Math.min(segment.firstPacketNumber, packetNumber);
    segment.packetNumber = packetNumber;
    long waitNanos = sendPacket();
    segment.wasDropped = waitNanos == PacketQueue.DROPPED;
    if (waitNanos == 0) {
      recordArrival(segment, packetNumber, 0);
      return;
    }
    if (waitNanos != PacketQueue.DROPPED) {
      scheduler.schedule(
          waitNanos,
          () -> {
            recordArrival(segment, packetNumber, waitNanos);
            transmitWithinWindow();
          });
    }
    if (lossTimer == null || mayProbe()) {
      restartLossTimer();
    }
  }

  /** Every packet acknowledges the input so far. */
  private long sendPacket() {
    if (ackTimer != null) {
      ackTimer.cancel();
      ackTimer = null;
    }
    return packetSender.getAsLong();
  }

  private void recordArrival(Segment segment, long packetNumber, long waitNanos) {
    if (segment.state == State.ARRIVED) {
      return;
    }
    growWindow();
    if (segment.state == State.IN_FLIGHT) {
      inFlightCount--;
    }
    segment.state = State.ARRIVED;
    roundTripNanos += (waitNanos - roundTripNanos) / SMOOTHING_DIVISOR;
    backoffCount = 0;
    hasProbed = false;
    if (markLostBefore(packetNumber) && recovery == Recovery.NONE) {
      beginRecovery(Recovery.AFTER_LATER_PACKET);
    }
    deliverArrivedSegments();
    boolean isRepaired =
        segments.isEmpty() || segments.getFirst().firstPacketNumber > recoveryPacketNumber;
    if (recovery == Recovery.AFTER_LATER_PACKET) {
      window = isRepaired ? slowStartThreshold : Math.min(inFlightCount + 1, slowStartThreshold);
    }
    if (isRepaired) {
      recovery = Recovery.NONE;
    }
    restartLossTimer();
  }

  /** A window that the writes do not fill does not grow (RFC 7661). */
  private void growWindow() {
    if (window < slowStartThreshold) {
      window += window < 2 * inFlightCount ? 1 : 0;
    } else if (inFlightCount >= (int) window) {
      window += 1 / window;
    }
  }

  private void beginRecovery(Recovery newRecovery) {
    if (recovery == Recovery.NONE) {
      slowStartThreshold = Math.max(MIN_THRESHOLD, WINDOW_REDUCTION * window);
    }
    recovery = newRecovery;
    recoveryPacketNumber = packetCount;
  }

  /** Returns whether a packet before {@code packetNumber} was still in flight. */
  private boolean markLostBefore(long packetNumber) {
    int previousCount = inFlightCount;
    for (Segment segment : segments) {
      if (segment.state == State.IN_FLIGHT && segment.packetNumber < packetNumber) {
        segment.state = State.LOST;
        inFlightCount--;
      }
    }
    return inFlightCount < previousCount;
  }

  private void deliverArrivedSegments() {
    while (!segments.isEmpty() && segments.getFirst().state == State.ARRIVED) {
      Segment segment = segments.removeFirst();
      undeliveredBytes -= segment.byteCount;
      segment.deliveries.forEach(Runnable::run);
    }
  }

  private boolean mayProbe() {
    return recovery == Recovery.NONE && !hasProbed;
  }

  /** With one packet in flight, a probe would have to outwait a delayed acknowledgement. */
  private void restartLossTimer() {
    cancelLossTimer();
    if (inFlightCount > 1 && mayProbe()) {
      lossTimer = scheduler.schedule(2 * roundTripNanos + PROBE_MARGIN_NANOS, this::sendProbe);
    } else if (inFlightCount > 0) {
      lossTimer =
          scheduler.schedule(
              (MIN_TIMEOUT_NANOS + roundTripNanos) << backoffCount,
              mayProbe() ? this::sendProbe : this::handleTimeout);
    }
  }

  private void cancelLossTimer() {
    if (lossTimer != null) {
      lossTimer.cancel();
      lossTimer = null;
    }
  }

  private void sendProbe() {
    lossTimer = null;
    hasProbed = true;
    Segment next = findNextSegment();
    transmitSegment(next == null ? segments.getLast() : next);
    transmitWithinWindow();
  }

  private void handleTimeout() {
    lossTimer = null;
    backoffCount = Math.min(MAX_BACKOFF, backoffCount + 1);
    markLostBefore(Long.MAX_VALUE);
    beginRecovery(Recovery.AFTER_TIMEOUT);
    window = 1;
    transmitWithinWindow();
  }
}
