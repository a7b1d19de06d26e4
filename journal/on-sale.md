# The on-sale, against a limit per client

## Question

Do `fairness` and `waiting-room` save purchases that the usual defence, a token bucket for each client, does not? The scenario and the benchmark were written by a model tester who did not write the controls.
The current figures are in [docs/benchmarks.md](../docs/benchmarks.md#people-and-bots).

## The scenario

The store is the bottleneck, as in the rest of the project. People take 70% of it. At first the bots booked as often as people do, in a quarter of their requests. Ten times the requests were then only 7.3 times the store's
capacity, since nearly every added read is a hit. With 35% bookings, they are 10 times the capacity by both measures. The scale is 0.1, so that the tutorial simulates two runs in 20 s on 2 cores.

The machine's size used to ignore surges. A factor of 445 on a small population made that estimate useless, so surges of one population now count. Bookings count only up to the store's capacity, since a shed one reaches no replica.

## Tuning the baseline

`industry` with a Bucket4j bucket for each client at each gateway. Lost journeys of 27,303, on seed 1:

| requests/s, burst | 0.2, 4 | 0.2, 8 | 0.4, 5 | 0.6, 4 | 0.6, 8 | 1, 4 |
|---|--:|--:|--:|--:|--:|--:|
| lost | 151 | **1** | 12 | 8 | 13 | 18 |

Without the limit it loses 3,982. The rate must lie between what a person needs and what the bots may have, which takes knowing both. The tuned limit equals `fairness` on the case that it was tuned on. With a tenth of the people behind one address,
it refuses 99.8% of their journeys, with or without an overload, which makes those runs invalid.

## What the benchmark found in the controls

| case, with the waiting room | first version | second | final |
|---|---|---|---|
| Bots with a new identity in each attempt | **Collapsed:** 18,863 journeys lost | 0 lost | 0 lost |
| A crowd, on the gateways' workers, of 350 purchases/s | 327/s, 2,548 lost | 295/s, 18,699 lost | 342/s, 0 lost |
| A crowd, on the store, of 500/s | 440/s | 427 to 440/s | 468 to 472/s |

The columns used seeds 1, 11 to 13, and 21 to 23, and only the first of each on the gateways. The first row was a metastable failure of the control itself: 70 s after the surge, people still waited behind tickets that the bots had discarded.
In the final column each rider of the crowd has a new identity. With 200,000 identities some recur, and one that was admitted before skips the queue.

## Other shapes

With the gateways' workers as the bottleneck, on seed 21, lost journeys of 27,547 (189,688 for the crowd):

| case | `industry` with the limit | `on-without-fairness` | `on` | with the room |
|---|--:|--:|--:|--:|
| 200 bots | 1 | 5,604 | 0 | 0 |
| 10,000 bots | 5,401 | 5,604 | 5,343 | 0 |
| A new identity in each attempt | 5,578 | 5,604 | 5,595 | 0 |
| A crowd | 48,894 | 48,883 | 43,749 | 0 |

On real processes, before the last change to the room, one run each on six exclusive cores:

- With 200 bots, `on` and the tuned limit each lost none of 16,900 journeys, and kept every promise. On shared cores `on` broke `shed_latency`.
- A crowd of three times the capacity for 25 s, while one gateway was killed, another restarted and a leader paused, lost none of 55,940 journeys with the room, and kept every promise. In simulation `on` alone loses 12,678.
- The small form, on 2 cores, collapses with controls off and loses 9,132 journeys. With controls on it loses none.
- Over HTTP/1.1, three runs on shared cores were invalid because a generator fell behind.

## Misses

- **People who never refresh lose 0.6% with `on`,** where the target is 0.1%. The bots are quiet before their surge, and fill the store's queue before they have sent enough to be told from people. The tuned limit loses nearly as many.
  One refresh, or the room, saves them all.
- **Bots on one train,** at a quarter of the rate, cost people 150 journeys in 4.8 s despite a refresh. They probably need longer to count as heavy.
- **10,000 bots** at 1.3 requests/s each defeat both `fairness` and the limit. The room saves the people only because these bots discard their tickets. Bots that keep them were not measured.
- **People behind one address** are shed with the bots. They lose about as many journeys as without `fairness`.
