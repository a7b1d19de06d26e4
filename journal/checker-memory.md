# The checker's memory on long runs

An hour at only 40 requests/s needed most of a GiB of heap. The rider history was 3 MB, so it was not the cause. Node samples
were: each metric of each node kept its own copy of the times, and a `long` for each value, ten times a second.

Downsampling was rejected, since `amplification` slides by 100 ms. Now the metrics of a node share their times, and values are
bit-packed in blocks of 64. Most metrics are constant on most nodes, and take almost nothing. The two changes were not measured apart.

`marisol check` on a simulated hour of `steady` with 43 nodes, one run for each heap size on a busy 32-core machine. Before and after,
`result.json` and the timeline of the larger run are identical.

| requests/s | files | before: fails, passes | after: fails, passes | time before, after, with ample heap |
|--:|--:|--:|--:|--:|
| 40 | 142 MB | 640, 768 MiB | 96, 128 MiB | 7.1 s, 7.8 s |
| 4,500 | 487 MB | 512, 768 MiB | 128, 192 MiB | 11.5 s, 10.4 s |

## An hour of bookings

The reference load makes 1.6 million bookings an hour, which the runs above lacked. A simulated hour at 4,500 requests/s with
`booking_share: 0.1` has as many, among 16.2 million requests. One core of a shared host; every result is identical.

| version | heap: fails, passes | time with 2 GiB |
|---|--:|--:|
| Before | 768, 896 MiB | 25.7 to 29.2 s, six runs |
| A booking keeps its answer's outcome and time, not the attempt. Sell-out times are computed once. Old histograms are packed | 512, 640 MiB | 29.0 to 33.3 s, four runs |
| **The same, with 32-bit histograms instead of packed ones** | not run, 640 MiB | 21.8 to 24.4 s, three runs |

The changes were not measured apart. In histograms and profiles, the attempts were 120 MiB and the sell-out times 14% of the CPU. At 768 MiB the old
version was stopped after ten minutes.

An hour at 45,000 requests/s was not timed.

## Passes over disjoint keys

A booking must be kept until its read-back, after the run, so the heap still grew with bookings. `SafetyPasses` now drops its state when the bookings
would take a third of the heap, and reads the history again for each of several sets of keys. `CheckerMemoryIT` checks 400,000 bookings in 40 MiB, which
ran out of memory before, and `SafetyPassesTest` compares the results with those of one pass.

A history that fits is read once, as before. With several passes the five examples of a violation can be others. The least possible loss keeps about 20 bytes for each booking.

## Passes within one key

A model tester found that 290,000 bookings of one key did not fit 48 MiB, since a key was never divided. Only the bookings that hold a seat change what reads and other bookings are
compared with, and a key has few seats. So if a set of keys has too many bookings, one pass lists the holders, one checks them with the reads, and further passes check the other bookings
by request id. A 409 that no sale explains is judged last, because a later pass may find a booking that was not read back.

`CheckerMemoryIT.checksBookingsOfOneKeyInABoundedHeap` had been expected to fail, and now checks 400,000 in 40 MiB. It takes 14 s, against 16 s for many keys, each with its simulation.
`SafetyPassesTest.dividesTheBookingsOfOneKeyWithoutChangingAResult` compares 40 random records with one pass. The ids of all sold seats and the unexplained 409s are still kept.
