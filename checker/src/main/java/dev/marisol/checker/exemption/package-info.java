/**
 * Decides which late failures are exempt from {@code shed_latency}. docs/promises.md states the
 * three conditions, and these rules refine them.
 *
 * <p><b>The path.</b> Followers count only if the leader needs them for a quorum. Booking nodes
 * count only if faults explain the failure through every one, or through one on the attempt's
 * route. Without a recorded route, as in records before 0.5.0, the promise is unknown if they
 * explain it through the key's home. Keys have no home in a record of 0.1.0.
 *
 * <p><b>Detection.</b> The attempt was sent between 1 s before the fault began and its detection,
 * which is 1 s after it began, with these exceptions:
 *
 * <ul>
 *   <li>While a gateway is paused, delayed past the timeout, or on a lost or {@code external} host,
 *       each request must detect that by an attempt of its own. While a working gateway is untried,
 *       a further attempt at the silent one is not exempt, nor is a first attempt that a
 *       cooperative rider with retries did not hedge.
 *   <li>A {@code slow_disk} is detected 1 s plus its latency after the first attempt that met it.
 *   <li>A {@code slowdown} is detected after 1 s, times the slowed service time's share of the
 *       caller's timeout if that is under 1. While it lasts, detection also waits up to that time
 *       for the first attempt that met it.
 * </ul>
 *
 * <p><b>Size.</b> If a kill, a restart or an outage of over 50 ms hit an attempt in flight, its
 * refusal is timed from then. A fault adds at most the following, and other types add nothing:
 *
 * <ul>
 *   <li>{@code kill}, {@code restart}: the downtime, which a repair ends, plus 1 s. A replica with
 *       a damaged disk adds 1 s to its shard.
 *   <li>{@code pause}, {@code partition}, {@code command}, {@code external}: the duration, plus ten
 *       times that up to 1 s.
 *   <li>{@code delay}: the latency times 2 for a gateway or leader, 3 for a booking node, and 1 for
 *       a cache node or followers.
 *   <li>{@code slow_disk}: four times the latency.
 *   <li>{@code slowdown}: {@code factor - 1} times the slowest answer of the 1 to 2 s before it.
 *       That answer counts as at least two service times, and as at most ten if the targets were
 *       under half busy.
 *   <li>Faults that another booking node would avoid: together at most 250 ms, and at most a
 *       quarter of {@code rider.timeout}.
 * </ul>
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
