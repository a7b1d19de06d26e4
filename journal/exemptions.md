# Which late failures a fault excuses

## Problem

Version 0.1.0 exempted every attempt sent within 1 s of the start of most faults, and everything sent to a
stopped gateway. It gave three wrong answers:

- A gateway paused for 5 s showed "late failures 0", with 45,375 exempt.
- Four 1 ms delays on a cache node made a bookings-only overload pass, although bookings never reach a cache.
- A slowdown was exempt only if it stretched the service time past a timeout, so 45 times failed and 55 times passed.

## The rule

A fault must lie on the attempt's path, be undetected, and be large enough; `docs/promises.md` has the details.
Simulated, seed 1:

| Input | 0.1.0 | Now |
|---|---|---|
| The paused gateway, one recording of 0.1.0 | 0 late, 45,375 exempt | 34,048 late, 11,327 exempt |
| `bookings-overload` at scale 0.2 without admission, with the four delays | pass | 2,621 late, 0 exempt, four warnings |
| `store-slowdown` at scale 0.3, 10, 45, 55 and 200 times | a step at 50 | 0 late in each; 0, 11, 13 and 19 exempt |

In 100 searched incidents, with every setting varied, the chain of that day broke the rule in four. Each looks
avoidable: riders kept using a paused gateway, bookings were admitted to a slow disk for seconds, and twice a
read was held for 650 ms when one booking node was cut off.

## Options that were dropped

These were rejected by counter-example, not by measurement.

- **Subtract the fault's time and require 50 ms of the rest.** A request that waited 100 ms in a healthy queue
  and then met a tenfold slowdown would be a violation. That forbids any queue above 50 ms, which loses more
  requests than it protects. The faults must explain half instead.
- **Any partition explains a timeout, since it drops a frame.** A 1 ms partition each second would then excuse
  everything. The time to repair is now proportional to the outage.
- **Any booking node is fully on the path.** One harmless pause of one node would cover all traffic. Recording
  the node is impossible, because a timeout has no reply. Such faults are capped at 250 ms.
- **Detection counts from the fault's start.** At 100 requests/s a shard gets about two queries a second, so a
  slowdown can be older than 1 s when the first query meets it. It counts from that query.

## What the property test found

The first version counted a follower's fault whenever faults touched a majority of its shard. A 1 ms delay on
the second follower therefore put a crashed first follower on the path. Other faults now count towards a lost
quorum, or a lost booking tier, only if they are at least half as large.

## Second version: booking nodes and node reports

Two wrong answers remained. A fault on one booking node excused failures of up to 500 ms for every key, and so
timeouts too if `rider.timeout` was that short. And a replica that reported its leadership late postponed the
detection of a slowdown, so a report could widen an exemption. Each option was tried on the same 1,031 recorded
simulations with `on`: 791 searched incidents at scale 0.15, chosen to favour booking nodes, and 240 overloads with a
fault on one booking node. Under the first version 21 of them failed.

| Option | Failed | Finding |
|---|---|---|
| One booking node excuses nothing | 30 | Seven are wrong: an overloaded tier uses its delayed node for all keys, and those refusals must travel |
| Only the key's home node is on the path, without a cap | not comparable | The same seven, and it newly excused failures of over 500 ms at a node cut off from the store |
| The home node, capped; another node's delay only if the home node is busy or faulted | 22 | Chosen |
| The gateway names the node in its refusal | not built | It adds trust in a node, and a timeout has no reply |

The history now records the home node. The cap also shrinks to a quarter of the timeout. Three runs changed: a booking
timed out at 400 ms, 0.9 s after a kill of one booking node, and two runs that already failed have 10 and 12 more late failures.

Making each use of a report monotone was dropped, since the parts of the rule interact. The rule runs twice instead,
with and without samples. The first version fails the property test for that in 4 of 40 seeds.

The first version was also looser than 0.1.0 in four ways. Each was tightened alone on those runs:

| Change | Runs that changed |
|---|---|
| A slowdown multiplies at least two service times, not 50 ms | 0 |
| A slowdown under the caller's timeout is detected sooner, in proportion | 0 |
| A slowdown is detected from its start, or when the first attempt that met it ends | 0 |
| An attempt sent over 1 s before a fault is never exempt | 0 |
| `latency` does not lengthen detection | 2, both `slow_disk`, whose sync must end to be measured. So only `delay` lost it |

Restoring the tests of 0.1.0 showed a fifth: the first attempt after a gateway had resumed could start its detection.
A slowdown under 50-fold can still excuse a failure, which 0.1.0 never did. That step was itself a wrong answer.

## Split faults

Each fault had its own second for detection. A 20 s partition of one gateway gave 21,342 late failures without `failover`,
and none when written as twenty faults of 1 s.

| Option | Finding |
|---|---|
| Extend "known to be unreachable" to gateways and delays | Covers overlaps only. The earlier fault has ended when the next starts |
| Join equal neighbors in the list | Misses a fault that is split by target in one second and not in the next |
| Split into nodes and links, join each over time, and group again | Chosen. 200 random schedules, split by time, target and peer, judge every attempt alike |

Delays and slowdowns add up where they overlap, so their overlaps become further layers. Real faults are confirmed late,
so times within 50 ms and a tenth of the duration count as equal. Faults that differ in type or size stay separate, and a
schedule that alternates between two of them is still exempt after each change.

## Hedges

`last` marks the final record of a request, and the first answer decides it. Marking the winner instead was
dropped: the checker could not tell that a loser was still open, and would have to remember every answered
request. Now it remembers only those with an open attempt. A loser is excused only by an answer that came in
time and before it ended, so abandoning an attempt hides nothing. Two answers to one booking are compared.

## Cost

`marisol check` on 1.6 million requests, alternately, on a busy 32-core machine: 2.75, 3.09 and 2.68 s before,
and 3.36, 3.96 and 3.39 s after. That includes the per-shard verdict, the explanation and the conversion of a
version 1 event log, which were not timed apart.
