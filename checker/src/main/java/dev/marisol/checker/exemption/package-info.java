/**
 * Decides which late failures are exempt from {@code shed_latency}. docs/promises.md states the
 * three conditions, and these rules refine them.
 *
 * <p>A further fault on a node that is known to be stopped or cut off exempts nothing. Nor does one
 * whose links on the path all had a detected fault of any type and at least 90% of its size,
 * followed only by faults of at least half its size. The size is the time added to one call, up to
 * {@code rider.timeout}. A gap of 50 ms to 1 s between two such faults exempts the attempts sent in
 * it, and for as long after it.
 *
 * <p>A series of faults on one link shares the times of one fault: 1 s before the start, and the
 * longest time for detection among them. Each fault spends the time between its start and its
 * exempt attempts. A series ends once the link has had no fault for 10 s.
 *
 * <p>Equal faults count as one if they coincide, or follow each other on a node or link. The
 * tolerance is a tenth of their duration, between 1 and 50 ms.
 *
 * <p>If only some booking nodes are delayed, the route of a slow refusal must include one. The
 * promise still fails if the refusal needs over 250 ms of that delay, if the node got fewer
 * requests than it has such refusals, or if its key's home is another node that is under half busy
 * and has no larger fault.
 */
package dev.marisol.checker.exemption;
