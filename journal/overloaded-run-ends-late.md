# A run near a million requests/s did not finish

Known from the benchmarks: `steady` at 990,000 requests/s had not ended after 100 s on 32 cores (cost-of-a-run.md).

A first attempt, at 22,500 requests/s on one busy core, ended by itself after 105 s. It showed with `steady --controls on --scale 10` on two cores, with one node in each tier and one shard:
the generators sent a third of the 450,000 requests/s. The 75 s of load ended 154 s late, and there was no verdict when the run was stopped after 420 s.

**Cause.** A generator sent every overdue arrival before it ended a period. The overrun grew with the overload and the duration, up to the phase's timeout, and
each warm-up step had its own.

**Fix.** At the end of a period, `OpenLoopSender` drops a backlog of over 1 s. The last arrival that it sent was then over 1 s late, and 250 ms make a run `invalid`, so no valid run loses a request.
The same command drained 5 s after its last second. After 228 s in all, 116 of them for the start and the warm-up, it was `invalid` and named the generator's lag and the host's CPU. One run each.

**Test.** `OpenLoopSenderTest`.

**Cost.** The counts of such an invalid run omit the arrivals that were never sent. The run still lasts its `duration`, since the safety promises are checked in an invalid run too.
