# The limit on queued bookings shed a bulk load, and let reads displace bookings

Both were found by model testers on real processes, in a gateway or booking tier with a `capacity`.

## Fixed: reads of a booking

A surge of `GET .../bookings/{id}` shed 54% of the bookings, because `QueuedBookingLimit` had one limit for both, ahead of `priority`. Those reads now get half of the limit, and bookings always the other half.
All 1,770 bookings of the same surge are answered. The test is `QueuedBookingLimitTest.shedsReadsOfBookingsAndNoBookingInAnOverloadOfThoseReads`. The cost is that those reads are shed sooner.

## Open: a bulk load

64 closed-loop clients after 20 s of 10 bookings/s have 7% shed, with a queue of 0.1 s. The limit allows only what the baseline rate earns without refusals: 7 bookings.

The attempt let a queue under 0.4 s hold 70% of a window's requests at the baseline, for [later refusals to repay](repaying-the-bound-with-refusals.md). The bulk load then had no shed.
But repaying such short waits made an idle chain shed batches. Without the repayment, a sixtyfold surge with a 10 s timeout gave 1.40 store attempts per request, against 0.92 with the short queue.
So it was undone. `servesBulkLoadAfterAQuietPeriod` is expected to fail.
