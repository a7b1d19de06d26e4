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
