# Thousands of h2c connections collapsed a gateway that was out of CPU

**Symptom.** Found by a model tester. At 0.2 cores and 2,000 connections, 20,000 reads/s got about 20 answers a second.

**Cause.** Every iteration read every ready socket, and took up to 1 s. It then served the queue for only 0.5 ms, and read only 64 KiB of
replies from each booking node. An answer needs several iterations.

**Fix.** `ReadScheduler` reads 128 connections per iteration, in turns. A slice runs at least 16 tasks per socket read beyond 32, and inner
links get one more read per 32. The median rose from 7 answers a second to 4,569 and 4,953 (two runs, on a busy machine). Longer slices
alone, or with the extra reads, left it at 0.

**Tests.** `ConnectionLimitsTest.readsManyBusyHttp2ConnectionsInTurns` and `drainsAnInnerLinkInThePollAfterOneThatReadManyConnections`,
`EventLoopQueueTest.servesWhatOnePollHasReadFromThousandsOfSockets`.

**Cost.** Two `epoll_ctl` calls per turn. In the first five seconds under the limit, about half of 4,000 reads/s were answered; 0.3.0
answered between none and all of them in a second. Refusals are still late: one round of system calls over 2,000 sockets took 0.5 to 1 s at
0.2 cores, and a request cannot be refused before it is read. For the same reason bookings cannot go first: 5% to 50% were answered in time,
against 0% to 95% before.

**Later attempt.** The minimum is now [4 tasks](late-refusals-after-long-slices.md). With short slices and paced slots, a warm gateway then answered 85% to 100% of the bookings
in three samples, against 35% to 68%. That did not hold in the tester's script, whose gateway still compiles: its median was 1,061 answers a second, and it no longer served the base rate.
So slots are not paced while a poll reads over 32 sockets. The medians were then 2,989 and 1,721, against 2,496 before, on a busy host. Refusals stay late, and bookings are lost like reads.

**An attempt without refusals.** On loopback a socket's read costs 2 to 3 µs, and its write 10 to 14. So a build that never writes a refusal while connections are read in turns bounds what deferring them could save.
After 16 s of warm-up under the limit, it answered 86 of 100 bookings in the overload, against 52 (one run each). That still loses bookings, and leaves every refused read to time out. It was not kept.
`ConnectionLimitsTest.readsABookingWithinItsTimeoutAmongManyBusyConnections` is expected to fail.
