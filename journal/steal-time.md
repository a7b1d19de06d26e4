# A gateway kept shedding on a machine with steal time

## Problem

On [real machines](national-release-on-real-machines.md), gateways that were 60% busy shed a quarter of their requests for over a minute, from the first measured second. Their virtual machines lost 3 to 4 of 8 cores to the hypervisor.
That was 540,000 lost requests in one run, and most of a million in another.

## Cause

A loop that stalls repeatedly counts as throttled. In an overload, a throttled loop decodes only 1.5 times the requests of its last slice, so that its refusals stay prompt. A refusal for lack of such a slot counted as evidence that the overload went on.
Under a CPU quota that is right, since stalls end when the load falls. Steal time does not depend on the load. So once the warm-up had caused one overload, each stall's arrivals were refused, and each refusal renewed the state.
The control had a metastable failure of its own.

## Options

The simulation shows it with pauses of about 25 ms every 65 ms on two gateways, at 90,000 requests/s, after a fourfold surge of 1 s. The surge itself costs about 320,000 requests. One run each.

| change | lost | goodput 2 to 6 s after the surge | late failures |
|---|--:|--:|--:|
| None | 857,829 | 25% to 34%, and under 50% for 3 s after the last stall | 4,240 |
| A constant learned share of 0.9 | 385,590 | 83% to 94% | 357 |
| No bound on the slots | 332,960 | 95% to 100% | 0 |
| The queue may always hold half of what was served in the last 100 ms | 457,054 | 69% to 79% | 879 |
| All of it | 340,576 | 97% to 100% | 0 |
| As many as it served without a queue | 722,106 | 38% to 52% | 1,733 |
| All of it, if a quarter was served without a queue | 499,388 | 59% to 74% | 138 |
| **All of it, if a tenth was** | 428,132 | 72% to 93% | 60 |

Without any bound, a loop under a small quota decodes its whole queue's room across several stalls, which the bound was added to prevent. The chosen bound follows what the loop really gets, for either cause of stalls.

**Cost.** The unconditional form landed first, and is the one that ran on the second cluster. Twelve small gateways under a quota of 0.05 to 0.2 cores lost 0.4% less with it, and eight of the runs were identical.
But a gateway with an undeclared limit of 0.12 cores and a fourfold surge answered 4,635 requests/s instead of 4,989, as a mean of eight seeds, and in one seed it advertised 14% more than it answered. That failed `AdvertisedCapacityTest`.
The chosen form answers 4,782 there, and advertises at most 4% more. Why a longer queue lowers that goodput was not traced.

So this is half a fix. The unconditional form and a learned share that does not fall under steal time are the next things to combine.

**Test.** `EventLoopQueueTest.stopsRefusingAfterAnOverloadAlthoughItsStallsContinue`.
