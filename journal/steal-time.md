# A gateway kept shedding on a machine with steal time

## Problem

On [real machines](national-release-on-real-machines.md), gateways that were 60% busy shed a quarter of their requests for over a minute, from the first measured second. Their virtual machines lost 3 to 4 of 8 cores to the hypervisor.
That was 540,000 lost requests in one run, and most of a million in another.

## Cause

A loop that stalls repeatedly counts as throttled. In an overload, a throttled loop decodes only 1.5 times the requests of its last slice, so that its refusals stay prompt. A refusal for lack of such a slot counted as evidence that the overload went on.
Under a CPU quota that is right, since stalls end when the load falls. Steal time does not depend on the load. So once the warm-up had caused one overload, each stall's arrivals were refused, and each refusal renewed the state.
The control had a metastable failure of its own.

## First attempt: a wider bound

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
| All of it, if a tenth was | 428,132 | 72% to 93% | 60 |

Without any bound, a loop under a small quota decodes its whole queue's room across several stalls, which the bound was added to prevent. The chosen bound follows what the loop really gets, for either cause of stalls.

**Cost.** The unconditional form landed first, and is the one that ran on the second cluster. Twelve small gateways under a quota of 0.05 to 0.2 cores lost 0.4% less with it, and eight of the runs were identical.
But a gateway with an undeclared limit of 0.12 cores and a fourfold surge answered 4,635 requests/s instead of 4,989, as a mean of eight seeds, and in one seed it advertised 14% more than it answered. That failed `AdvertisedCapacityTest`.
The chosen form answers 4,782 there, and advertises at most 4% more. Why a longer queue lowers that goodput was not traced.

That was half a fix, and it has been removed. Commit 7dd8c4c2 has it, and is "before" below.

## Second attempt: test the assumption of a quota

A trace of each stall showed the deeper cause. `CpuBudget` takes 90% of what the loop used between two stalls for its quota. Under steal time that is only its demand. The loop then sleeps, cuts its slices, inflates its predicted wait
and refuses, which lowers the next sample: a gateway that could get 0.6 cores learned 0.08. One interval cannot tell the two causes apart, but a series can. Under a small quota a paced loop stops stalling, or is stalled for about 90% of the time.

So a quota *explains* a stall that took over two thirds of the time since the last one, or that follows the use of half of a declared quota. Three commits followed.

1. **f3ab9347.** `PacingTrial` drops the learned share for 10 s once unexplained stalls outnumber the others by five.
2. **d129e0eb.** A loop without a share keeps the drain rate's samples when its queue empties. One stall among a new queue's first slices had passed for slow service.
3. **482ba6aa.** The queue sees a learned share only after two explained stalls in a row, and until two unexplained ones. Before that it still refused during each trial.

These are lost requests, summed over simulated runs of one gateway. The rules were chosen on these same runs. A blank was not measured. Outside the second and last rows, column 1 is a prototype without the exception for a declared quota.

| runs | before | never learning a share | 1 | 1 and 2 | all three |
|---|--:|--:|--:|--:|--:|
| 6 with pauses of 22 to 28, 15 to 45 or 2 to 100 ms, and a surge of 1 s | 2,723,991 | 1,921,082 | 1,958,057 | | |
| 6 at 70,000/s with 35% to 50% stolen in pauses of 1 to 90 ms; 3 with a surge | 4,122,351 | 1,140,412 | 1,492,838 | 1,281,643 | 1,106,602 |
| 5 at 23,000/s with about half stolen; 2 with a surge | 1,089,022 | | | 236,981 | 178,095 |
| 8 with an undeclared quota of 0.12 cores and a sixfold surge | 372,459 | | 349,136 | | 346,481 |
| 24 gateways or booking nodes with 0.03 to 0.3 cores and a surge | 220,201 | | 228,937 | | 226,296 |
| 10 with an undeclared quota of 0.3 to 0.7 cores and a surge | 1,027,541 | | 1,024,211 | | 1,068,115 |
| 100 stored incidents with a CPU limit and under 15,000 requests/s | 126,421 | | 123,403 | | 120,695 |

The stored incidents ran with a recovery window of 6 s. Their late failures went from 191,018 to 192,210 and their lost bookings from 1,136 to 1,140. `shed_latency` breaks in 32 instead of 31: seed 8100045 now has two late failures.

**Real processes.** One gateway got 20,000 requests/s, eight times that for 1 s, and SIGSTOP for 20 to 60 ms after every 30 to 90 ms. In three alternating pairs on four cores, the earlier build lost 221,577, 81,891 and 0 requests,
and broke `shed_latency` twice. The new one lost none. A competing busy loop was not tried.

**Other tiers.** With such pauses on only the booking nodes, the cache nodes or one shard, neither the earlier build nor the first commit lost a request in a simulated fourfold surge. Only gateways have decode slots.
Every loop has the same `CpuBudget`, so the others stop pacing too. Irregular pauses on all three stateless tiers lost 29,351 requests before, and 7,028 with the first rule.

### Cost

- A quota of 0.3 cores is at the threshold of two thirds, and one such run lost 121,867 against 79,225. The third commit causes that.
- The removed bound helped some small quotas. Four seeds of one gateway with 0.12 cores lost 81,334 after the first commit, against 59,561.
- A quota above a third of the demand that begins just after other stalls is learned up to 10 s late.
- If over two thirds of the time is stolen, the stalls still pass for a quota.
- At 70,000 requests/s the losses that remain are also there with no learned share. The queue is then 15,000 to 25,000 long, and the loop has no idle time.

### What failed

| attempt | result |
|---|---|
| Counting only idle time as evidence against a quota | 2,763,701 in the first row. Without its bound the loop was busy, which restored the share at once |
| Averaging the share over several stalls | 2,023,067 in the first row, and 158,344 late failures against 82,835 in the fifth |
| No exception for a declared quota | Cache nodes with 0.031 cores stall while idle, and stopped pacing. Seed 8100006 had 320 late failures against 0 |
| Keeping the drain rate's samples under a quota too | 126,935 against 123,403 in the stored incidents |
| Not throttled from the first unexplained stall on | 8% less loss in the second row, but 137,528 against 85,030 under one quota of 0.3 cores |
| A confirmation that only ends with the share | 262,285 in the third row. Two close pauses confirmed a share of 0.05 |

**Tests.** `CpuShortageTest.gatewayStopsRefusingAfterAnOverloadAlthoughItsStallsContinue` replaces a test whose model loop always claimed to be throttled.
See also `CpuBudgetTest.dropsAShareThatDoesNotPreventItsStalls` and `EventLoopQueueTest.servesInFullAlthoughASecondPauseInterruptsTheBacklogOfTheFirst`.
