# Explaining a collapse from its record

## Problem

A run said `collapsed` and nothing about why. The obvious evidence misleads. In a full collapse the booking
tier's pools are exhausted, so the store sees about 0.4 attempts per request, and most of the demand is invisible.

## Design

The demand on the bottleneck is rebuilt from what riders sent: a healthy part (the pre-trigger queries, scaled to
the final rate), the misses beyond it, and the retry factor. A cause is named if it overloads the resource alone.
After a ramp the healthy part needs the cache model, since a quiet cache has a poor hit ratio: 46% at a sixtieth
of the peak in one input. The run records that one ratio.

## Counterfactuals

`ExplanationCounterfactualTest` draws incidents until enough have collapsed with controls off. It runs each
again with the named causes removed, and again with only the named controls. The recovery window is 20 s.
On the first 20 collapses from seed 1:

| Version | Recovered without the causes | Recovered with the controls |
|---|---|---|
| Causes judged by the final state; lost fills removed by `booking.timeout: 30s` | 14 | 18 |
| Lost fills judged by the state after expiry; abandoned work named if the store's backlog outlasts the window; lost fills removed by a store queue shorter than the timeout | 19 | 20 |

The last change counts the backlog in an earlier tier's pool too. On 90 collapses not used for any of this
(30 each from `-Dexplanation.firstSeed=1000000`, `1010000` and `1020000`), 88 recovered without the named causes
and 89 with the named controls. Both misses are a flushed cache that had not refilled within the 20 s.

The test shows that the named causes suffice. That each is necessary is tested only on the `huang` scenarios and
on a pure backlog, where exactly one is named.

## Wrong guesses

- A long timeout does not remove the loop of lost fills. The duplicates of each hot key then hold the pool, and a
  dropped frame holds a slot for the whole timeout.
- A short run ends before the cache has decayed, so its misses looked harmless. With retries removed, the cache
  loop took over.
- Little's law on a pool, with arrivals alone, overestimated the wait, because each retry queues again. It
  blamed abandoned work in `huang-spike-retries`.
- A paused store was said to have passed its timeout 0.2 s into the pause: its last queue length, over no service.

## A failed attempt at the slow refill

In seed 1000011 the store stays 100% busy without the named causes, with no abandoned work, because the flushed cache is still filling. The attempt named the
load itself as a further cause if the missing entries take the store longer than the recovery window. On the first 15 collapses from seed 1000000, that time was
7.7 s for this seed, under its 20 s window, and 9.8, 17.9 and 30.3 s for three whose explanations already suffice. No threshold separates them, so the change was dropped.
The record of a collapse does not show how fast the cache would fill without it.

## The refill, estimated from the keys

That attempt counted the entries that were missing at the end of the run, over the store's whole capacity. But the run without the causes refills from the flush on, bookings take their share, and only the popular keys have to return.
The record has what a fluid model needs: each key's request count, the healthy demand and the capacity. `RefillTime` integrates it until the shard serves 90% of its demand. The refill is a cause if that takes over half of the recovery window,
since the model leaves out the repeated queries for a key whose fill is queued. It is no loop and nothing removes it, so the counterfactual gives the run twice the estimate to recover in. That is a weaker test than a fixed window: it checks the stated time.

For seed 1000011 the estimate is 21 s, and the run without the other causes recovered after 20.5 s. Of 40 collapses from `-Dexplanation.firstSeed=2000000`, which nothing was tuned on, 39 recovered without the named causes.
The other, seed 2000040, is invalid without them, because its TTL of an hour could still bring a relapse. With the named controls, 38 recovered in the fixed window: not that seed, and not 2000053, whose refill takes 66 s against an estimate of 83 s.

The refill was named in 6 of the 40, and only that one needed it. The other five recovered within 0 to 11 s, against estimates of 11 to 26 s. So the estimate errs high, and sufficiency cost some precision.

The margin was therefore removed: the refill is a cause only if the estimate exceeds the whole window. On 30 new collapses from seed 3000000 it is named in 2 instead of 5. The other three, with estimates of 11 to 19 s,
recover in the fixed window without their named causes, as does every other explained one, and seed 1000011 keeps its cause. The named controls sufficed in all 29 that have a cause.

Seed 3000011 has none, in 0.5.0 too. With timeouts of 22 s, every read stays stale at a hit ratio of 96%, and the store is 94.8% busy. The guess that its queue exceeded `max_staleness` was built and was wrong: the queue
is 145 ms. `namesACauseOfReadsThatStayStale` is expected to fail.

## Out of CPU at 0.8 times the capacity

The capacity of a node without CPU to spare was the most that it had served, or its healthy rate over its healthy utilization. A backlog makes each request dearer, so both overstate it. The demand then looked too small to overload the node, and retries were not named.
A node that is out of CPU now has at most the capacity of its demand. Using what it serves at the end was rejected earlier, because a gateway that only accepts connections serves nearly nothing, and the load itself would be blamed.

## A collapse with no saturated resource

Once nodes took time, a real and a simulated chain collapsed with every node under 95% busy, and got no cause. Each call held a slot of the booking pool for several milliseconds, and 16 attempts per request exhausted it.
A pool whose wait exceeds its caller's timeout is now the bottleneck if nothing else is. And a bottleneck whose visible demand is under its capacity, because the rest waits in earlier tiers for a long timeout, is blamed on whatever raises that demand.

## Actions

An action is a step like a fault, and so is its end, because the end of a throttle is a trigger. An episode of loss says how many of its requests arrived during an action.
