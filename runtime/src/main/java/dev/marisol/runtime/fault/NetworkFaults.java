package dev.marisol.runtime.fault;

import dev.marisol.controls.Timer;
import dev.marisol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@link LinkConditions} to what one event loop sends, on real and on simulated links.
 * Confined to that loop.
 *
 * <p>A delayed message waits in its sender, in order, until it has waited for the link's current
 * delay. So the end of a delay releases it, a pause holds it, and a kill loses it.
 */
public final class NetworkFaults {
  /** The destination of a reply to a client that is not a node. */
  public static final int EXTERNAL_CLIENT = -1;

  private final EventLoop loop;
  private final PacketQueue packetQueue;

  /** The links used so far, at the index {@code destination - EXTERNAL_CLIENT}. */
  private final List<Link> links = new ArrayList<>();

  private LinkConditions conditions = LinkConditions.HEALTHY;
  private boolean healthy = true;
  private boolean hasPacketFault;
  private int delayedCount;
  private @Nullable Timer expiryTimer;

  private record DelayedSend(long submittedAtNanos, Runnable transmission) {}

  /** Creates the faults of the only loop of a process that sends. */
  public NetworkFaults(EventLoop loop) {
    this(loop, new PacketQueue(0));
  }

  public NetworkFaults(EventLoop loop, PacketQueue packetQueue) {
    this.loop = loop;
    this.packetQueue = packetQueue;
  }

  /**
   * Replaces the conditions with ones that end by themselves, should their removal never arrive.
   */
  public void setConditions(LinkConditions newConditions, long expiresAfterNanos) {
    setConditions(newConditions);
    expiryTimer = loop.schedule(expiresAfterNanos, () -> setConditions(LinkConditions.HEALTHY));
  }

  public void setConditions(LinkConditions newConditions) {
    if (expiryTimer != null) {
      expiryTimer.cancel();
    }
    conditions = newConditions;
    healthy = conditions.passesMessages();
    hasPacketFault = !conditions.packets().isHealthy();
    links.forEach(Link::applyConditions);
  }

  /** Returns whether a message to {@code destination} must go through {@link #send}. */
  public boolean affects(int destination) {
    return (!healthy || delayedCount > 0) && getLink(destination).isAffected();
  }

  /** Runs {@code transmission} after the link's delay, unless the link is blocked at that time. */
  public void send(int destination, Runnable transmission) {
    getLink(destination).send(transmission);
  }

  /** Returns whether a handshake to {@code destination} is dropped. Handshakes are not delayed. */
  public boolean isBlocked(int destination) {
    return conditions.blockedDestinations().contains(destination);
  }

  /**
   * Returns the TCP through which a connection's next write or read must pass, or null if no packet
   * fault affects it.
   *
   * @param previous the result of the connection's previous call
   */
  public @Nullable EmulatedTcp selectTcp(@Nullable EmulatedTcp previous) {
    if (previous != null) {
      return hasPacketFault || previous.hasUndeliveredWrites() ? previous : null;
    }
    return hasPacketFault ? new EmulatedTcp(loop, this::sendPacket) : null;
  }

  private long sendPacket() {
    return packetQueue.offerPacket(loop.nanoTime(), conditions.packets());
  }

  private Link getLink(int destination) {
    while (links.size() <= destination - EXTERNAL_CLIENT) {
      links.add(new Link(links.size() + EXTERNAL_CLIENT));
    }
    return links.get(destination - EXTERNAL_CLIENT);
  }

  private final class Link {
    private final int destination;
    private final Queue<DelayedSend> delayedSends = new ArrayDeque<>(0);
    private long delayNanos;
    private boolean blocked;
    private @Nullable Timer releaseTimer;

    Link(int destination) {
      this.destination = destination;
      applyConditions();
    }

    void applyConditions() {
      delayNanos = conditions.getDelayNanos(destination);
      blocked = isBlocked(destination);
      scheduleRelease();
    }

    boolean isAffected() {
      return blocked || delayNanos > 0 || !delayedSends.isEmpty();
    }

    void send(Runnable transmission) {
      if (delayNanos == 0 && delayedSends.isEmpty()) {
        transmitUnlessBlocked(transmission);
        return;
      }
      delayedSends.add(new DelayedSend(loop.nanoTime(), transmission));
      delayedCount++;
      if (delayedSends.size() == 1) {
        scheduleRelease();
      }
    }

    private void scheduleRelease() {
      if (releaseTimer != null) {
        releaseTimer.cancel();
      }
      releaseTimer =
          delayedSends.isEmpty() ? null : loop.schedule(getRemainingNanos(), this::releaseDueSends);
    }

    private void releaseDueSends() {
      while (!delayedSends.isEmpty() && getRemainingNanos() == 0) {
        delayedCount--;
        transmitUnlessBlocked(delayedSends.remove().transmission());
      }
      scheduleRelease();
    }

    private long getRemainingNanos() {
      return Math.max(
          0, delayNanos - (loop.nanoTime() - delayedSends.element().submittedAtNanos()));
    }

    private void transmitUnlessBlocked(Runnable transmission) {
      if (!blocked) {
        transmission.run();
      }
    }
  }
}
