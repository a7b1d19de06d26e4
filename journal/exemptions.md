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

## Hedges

`last` marks the final record of a request, and the first answer decides it. Marking the winner instead was
dropped: the checker could not tell that a loser was still open, and would have to remember every answered
request. Now it remembers only those with an open attempt. A loser is excused only by an answer that came in
time and before it ended, so abandoning an attempt hides nothing. Two answers to one booking are compared.

## Cost

`marisol check` on 1.6 million requests, alternately, on a busy 32-core machine: 2.75, 3.09 and 2.68 s before,
and 3.36, 3.96 and 3.39 s after. That includes the per-shard verdict, the explanation and the conversion of a
version 1 event log, which were not timed apart.
