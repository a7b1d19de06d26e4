# Late refusals that need no CPU limit

A model tester grouped the published incidents that break `shed_latency` by cause. Figures are simulated, one run each, unless they say otherwise.

## Fixed

| cause | fix | late failures | lost requests |
|---|---|--:|--:|
| Reads of a shard that is down queued at a cache node, where they had to miss | A booking node skips the lookup while that node has a backlog and lacks the shard's feed | 400 to 0 | 1,699 to 1,742 |
| Bookings and their retries queued in an upper tier while the next one refused them | They wait at most 20 ms then, as reads already did | 2,963 to 18 | 9,552 to 4,718 |

The tests are `BrokenPromisesTest.readsOfAShardThatIsDownAreRefusedInTimeBehindABusyCache`, `WorkerStageTest.queuesBookingsOnlyBrieflyWhileTheNextTierShedsThem`
and the surge of [delayed-first-attempts.md](delayed-first-attempts.md). The first case also has 0 on real processes. In the second, `overloadOfTheStoreBehindQueuesOfUpperTiersIsRefusedInTime`,
lost bookings went from 991 to 1,033, and the 18 that remain were queued when the refusals began.

## What no control can fix

**A request that waits, and then meets a new fault.** Take two runs that are equal until a request has waited 50 ms. In one it is answered later. In the other a fault
begins, and outlasts its timeout. A chain cannot tell them apart in time, so it either fails late in the second, or refuses in the first a request that it could answer. Refusing everything
that is unanswered at 40 ms multiplied the loss by 5.6. This covers `errorsBehindABurstQueueAreRefusedInTime`, and the 18 above.

**A service time that exceeds the timeout.** It is drawn when the query starts, so any admitted query may time out. In `overloadedShardWithAHeavyTailAnswersWhatItAdmits`, 0.15% of the
lognormal's draws exceed 200 ms, which predicts about 42 of the 51 timeouts. Only refusing every query avoids them, and likewise in `verySlowShardAnswersWhatItAdmits`.

**A round trip that exceeds the timeout.** In `slowLinkOfOneGatewayCausesNoTimeout`, a forwarded request spends 240 ms on the gateway's delayed links, of a 220 ms timeout.
The gateway sees half of that, on its way to the booking tier, and nothing of the delay toward the rider. The same delay on the inner link alone leaves time for an answer.
A read that its rider rejects as stale because of that outer delay is the same case.

## Attempts that failed

| case | attempt | result |
|---|---|---|
| `slowCacheTierAndFailingStoreCauseNoLateRefusal` | A gateway does not retry a read whose refusal took over 50 ms | 581 late failures became 238. But 35 of 500 random incidents broke a promise instead of 30, and one stayed degraded, since those retries are often answered |
| The same | It retries such a read only once | 757 |
| `readsThatASlowStoreLinkMakesStaleAreRefusedInTime` | A leader sheds a read whose round would exceed `max_staleness` | The test keeps its one late failure. At 9,000 requests/s, 3,391 became 946, for 19% more lost requests |
| Gateways are cut off for 4.9 s of a 7.2 s timeout, in a surge. The bookings' last retries then wait 1.1 s at the store, and are answered just too late | A retried booking overtakes the queue while its oldest request has twice its wait left | Worse: 5,899 lost bookings became 6,243, 20,737 reads were lost too, and there were 56,425 late failures instead of none |

A queue in deadline order would not help that incident either. Each attempt of a rider carries the whole timeout, so the store cannot tell a last retry from a first.
Sending the time that the request has left is untried; admission would then have to stop limiting a retry's wait to a quarter of it.

The random incidents are `search --vary all --scale 0.05` from seed 9300001, without `cpu_limit` faults.
