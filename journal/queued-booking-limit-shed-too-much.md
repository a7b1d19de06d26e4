# The limit on queued bookings shed a bulk load, and let reads displace bookings

Both were found by model testers on real processes, in a gateway or booking tier with a `capacity`.

| symptom | cause | fix |
|---|---|---|
| 64 closed-loop clients after 20 s of 10 bookings/s had 7% shed, with a queue of 0.1 s | `QueuedBookingLimit` allowed only what the baseline rate earns without refusals: 7 bookings | [Refusals can repay](repaying-the-bound-with-refusals.md) more. A queue under 0.4 s may hold 70% of a window's requests at the baseline, divided between the tiers that queue |
| A surge of `GET .../bookings/{id}` shed 54% of the bookings | Both had one limit, ahead of `priority` | Those reads get half of each limit |

Always allowing the longer queue made a sixtyfold surge miss its recovery window of 5 s, since the repayment came after it. So a load that overflows the longer queue keeps the short one for 10 s.

**Tests.** `QueuedBookingLimitTest`. On real processes the bulk load now has no shed, and all 1,788 bookings are answered during the surge of reads.

**Cost.** A queue under 0.4 s is no longer repaid, so the bound can break if a bulk load ends abruptly. One with more clients than seven seconds of the earlier load is still shed in part, because nothing could repay it.
