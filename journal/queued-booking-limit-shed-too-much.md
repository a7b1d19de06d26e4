# The limit on queued bookings shed a bulk load, and let reads displace bookings

All were found by model testers on real processes, in a gateway or booking tier with a `capacity`.

## Fixed: reads of a booking

A surge of `GET .../bookings/{id}` shed 54% of the bookings, because `QueuedBookingLimit` had one limit for both, ahead of `priority`. Those reads now get half of the limit, and bookings always the other half.
All 1,770 bookings of the same surge are answered. The test is `QueuedBookingLimitTest.shedsReadsOfBookingsAndNoBookingInAnOverloadOfThoseReads`. The cost is that those reads are shed sooner.

## Open: recurring batches

100 bookings together once a second, at a `capacity` of 600/s, had 42% to 54% shed indefinitely: the limit is 0.4 s of the baseline rate, and each batch holds 1 s of it.

The attempt, in 0fce66e0, took a busy period of the queue for a batch if it ends within 0.8 s, and half of its arrivals would have waited at once. For a minute after it, the first 0.4 s of a busy period may
queue twice as many, up to a wait of 0.4 s. A surge does not end that soon, so it earns no allowance, and loses an earlier one after 0.4 s.

In 20 rounds on real processes, a booking tier shed nothing, and a gateway 32 bookings of one batch. But another model tester showed two broken promises without any fault, so it was undone:

- A second burst of 300 bookings on a steady 20/s gave 2.00 store attempts per request, against 1.01 without the allowance.
- With a store that is slower than the booking tier, 65 refusals took up to 281 ms, against none.

The gateway cannot tell a client's second batch from the second burst of independent riders, and the promises come before the loss. `BrokenPromisesTest` has both cases, which fail with the allowance.
`QueuedBookingLimitTest.servesOneBatchPerSecondBelowTheCapacity` is expected to fail.

## Open: a bulk load

64 closed-loop clients after 20 s of 10 bookings/s have 7% shed, with a queue of 0.1 s. The limit allows only what the baseline rate earns without refusals: 7 bookings.

The attempt let a queue under 0.4 s hold 70% of a window's requests at the baseline, for [later refusals to repay](repaying-the-bound-with-refusals.md). The bulk load then had no shed.
But repaying such short waits made an idle chain shed batches. Without the repayment, a sixtyfold surge with a 10 s timeout gave 1.40 store attempts per request, against 0.92 with the short queue.
So it was undone. `servesBulkLoadAfterAQuietPeriod` is expected to fail.
