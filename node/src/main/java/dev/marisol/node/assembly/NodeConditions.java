package dev.marisol.node.assembly;

import static java.lang.Double.POSITIVE_INFINITY;

import dev.marisol.runtime.fault.LinkConditions;

/**
 * What is imposed on a running node from outside.
 *
 * @param slowdownFactor multiplies the node's service time
 * @param errorShare the share of requests that fail at once
 * @param admittedShare the share of rider requests that an operator's throttle admits
 * @param diskLatencyNanos added to each sync of a store replica
 * @param cpuLimit the cores that the process may use, or infinity; its runner enforces it
 * @param expiresAfterNanos the time after which a process drops {@code links} by itself, in case
 *     their removal never arrives
 */
public record NodeConditions(
    double slowdownFactor,
    double errorShare,
    double admittedShare,
    long diskLatencyNanos,
    double cpuLimit,
    LinkConditions links,
    long expiresAfterNanos) {
  public static final NodeConditions HEALTHY = ofSlowdown(1);

  public static NodeConditions ofSlowdown(double factor) {
    return new NodeConditions(factor, 0, 1, 0, POSITIVE_INFINITY, LinkConditions.HEALTHY, 0);
  }

  public static NodeConditions ofErrors(double share) {
    return new NodeConditions(1, share, 1, 0, POSITIVE_INFINITY, LinkConditions.HEALTHY, 0);
  }

  public static NodeConditions ofThrottle(double admittedShare) {
    return new NodeConditions(1, 0, admittedShare, 0, POSITIVE_INFINITY, LinkConditions.HEALTHY, 0);
  }

  public static NodeConditions ofDiskLatency(long latencyNanos) {
    return new NodeConditions(1, 0, 1, latencyNanos, POSITIVE_INFINITY, LinkConditions.HEALTHY, 0);
  }

  public static NodeConditions ofCpuLimit(double cores) {
    return new NodeConditions(1, 0, 1, 0, cores, LinkConditions.HEALTHY, 0);
  }

  public static NodeConditions ofLinks(LinkConditions links) {
    return new NodeConditions(1, 0, 1, 0, POSITIVE_INFINITY, links, 0);
  }

  public NodeConditions withExpiry(long nanos) {
    return new NodeConditions(
        slowdownFactor, errorShare, admittedShare, diskLatencyNanos, cpuLimit, links, nanos);
  }

  /** Returns both conditions in effect at once, each independent of the other. */
  public NodeConditions combineWith(NodeConditions other) {
    return new NodeConditions(
        slowdownFactor * other.slowdownFactor,
        errorShare + other.errorShare - errorShare * other.errorShare,
        admittedShare * other.admittedShare,
        diskLatencyNanos + other.diskLatencyNanos,
        Math.min(cpuLimit, other.cpuLimit),
        links.combineWith(other.links),
        Math.max(expiresAfterNanos, other.expiresAfterNanos));
  }
}
