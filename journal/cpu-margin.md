# Every simulation pays for CPU, and a pass has a margin

## Problem

Without a CPU limit, computation was free. A model tester paused the booking tier of a chain with two gateways for 3 s, at 58,500 requests/s and with controls off.
Real gateways ran out of their one core and stayed collapsed. The simulation recovered at once, so the safe load of `sweep` was too high.
With `gateway.cpu: 1000`, which only turned the [existing model](cpu-limits.md) on, the simulation collapsed too. So the model was adequate, and the fault was its switch.

## A chain that is scaled down

`sweep` simulates a fifth of the load on the same nodes, which would then have five times the spare CPU.

| option | why not |
|---|---|
| Give each node a quota of 0.2 cores | Wake-ups and polls do not shrink with the load. They take 0.15 cores of a gateway at 3,000 requests/s, so it would be nearly full when healthy. A quota also adds stalls that the real node does not have. Not built |
| Multiply every cost by five | The same error. Not built |
| **Multiply only the costs of each request** | Chosen, as the key `cpu_scale`. The frames of one read, the accepts of one poll and the accept queue shrink by the same factor, and the compiler is that of the full rate |

It is a scenario key so that a cell's file repeats its run. `run --scale 0.2 --simulate` does not set it, because it predicts the real run of the same command.

## The margin

| option | why not |
|---|---|
| Always charge 1.25 times the costs | No extra run, but every published loss would be that of a slower machine, and an expected collapse would pass more easily. Not built |
| Always run twice | Doubles the cost of the runs in which CPU plays no part |
| **Repeat a run in which a node used 70% of its CPU in some 250 ms** | Chosen |

The repeat's verdict is an event of the first run's log, and the checker applies it. So `marisol check` agrees with the command, and a run that is interrupted during the
repeat has an unfinished log. A separate file would have left a directory that passes. The log is still open when the runner decides on a repeat, so it cannot ask the checker for the first verdict.
It skips the dearer repeat only after 8 final seconds under 50% goodput.

## What the tests had hidden

These chain tests passed only while nodes took no time and did not poll in batches. Real nodes do both.

| test | with CPU | now |
|---|---|---|
| `nodeThatReturnsDuringPartitionRefusesPromptly`, both pauses | A resumed gateway refuses 1,473 requests after up to 265 ms; a booking node one after 53 ms | `KnownCpuFailure` |
| `two-overloaded-tiers` and `short-timeout` at scale 0.2 | One refusal each of 53 and 54 ms | `KnownCpuFailure` |
| `hedgedBookingsDisplaceNoFirstAttempt` | 2 bookings are shed | `KnownCpuFailure` |
| `bookingsOfAShardThatIsDown...` | 66 late refusals of reads, and 21 with zero costs | Expected to fail, and bounded at a tenth of the count before its fix |
| `bookingsThatStayQueuedAfterASurge...` | 15 late refusals, and 14 with zero costs | Expected to fail |

`KnownCpuFailure` still requires the old assertion at costs of zero. `readsThatASlowStoreLinkMakesStaleAreRefusedInTime`, which was expected to fail, now passes with no change of the controls.
