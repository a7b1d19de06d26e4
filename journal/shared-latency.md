# Latency that every alternative shares

## Problem

A booking tier that is 83% busy and sends 100 ms late lost 87 requests at 0f72182, and 505 at 946e05a. Two other seeds lost 12,592 and
14,222. Random incidents had hidden this: few combine a busy tier with latency on all of its links. All figures are simulated, one run each.

## The onset

| change | seeds 1 to 4 | kept |
|---|---|---|
| None | 505; 311; 12,592; 14,222 | |
| A cache node is slow only against its shard's round trip, or its oldest open query | 217; 75; 365; 674 | No: a booking node that is out of CPU gains from its local copies. Seed 360416 lost 4,786 without it, and 7,560 with it |
| With that, no hedge once the round trip has risen | 217; 77; 381; 674 | No |
| Instead, no hedge while every booking node is silent | 24; 4; 9; 18 | Yes |
| That, and only asking the store *first* needs a nearer store | 0; 0; 1; 10 | Yes |

The first guesses were the riders' hedge delay and the booking node's read wait. Reverting them gave 2,134 and 505. There were two causes.
Nodes that go silent together become suspect one by one, so each call was hedged to the next one. And the cache looked slow, so reads
went to a store that was just as far away.

## Hedges on a busy tier

A grid around that incident found more: 5,600 requests/s, the gateway or booking tier 70% or 85% busy, and either one delayed for 8 s by
4% to 28% of the timeout. Once an answer takes 30% of the timeout, every rider hedges. Each row adds to the one before, and sums 36 cells.

| change | timeout 1 s | timeout 2 s |
|---|--:|--:|
| The rules above | 27,159 | 197,373 |
| A shed retry does not count against its node | 7,161 | |
| A slow link's round trip counts as elapsed, and the limit of hedges drains | 679 | 218,711 |
| Only as many retries outrank first attempts as reads were refused | | 153,154 |
| A hedge waits at most a quarter of what `max_staleness` leaves | 522 | 86,786 |

- Sheds of hedges had raised a node's cost, so all first attempts moved to a neighbour and queued there for 550 ms.
- Counting the round trip as elapsed, without the draining limit, lost about 1,100 requests in a cell when the fault ended.
- The two changes of the third row, at 1 s: the draining limit took 8,905 to 720, in a build that did not reroute shed retries. Without the round trip as elapsed, the last row is 1,877.
- Doubling the wait that a hedge counts was worse than draining its limit: 1,462 lost in a cell that had lost none.
- What remains at 2 s is mostly the last column. An answer takes 1.1 s there, which with its age exceeds `max_staleness`. Controls off collapse in all of those cells.
- A header that tells a hedge from a retry would be exact, but other riders would not send it.

Counting the shard's backlog before asking it first took a cache tier that is 40 to 100 ms late from up to 111 lost requests a cell to none.

On 2,000 random incidents that these were not tuned on (`--vary all --scale 0.2 --seed 390000`), this section changes little: 1,259,571
avoidable requests became 1,256,123, and 20,214 bookings 20,007.

## Rejected: nodes that are out of CPU

500 incidents with only `cpu_limit` faults (seed 370000, scale 0.2) lose 668,527 requests. No change gained 1%. In the worst one that was traced, the nodes
have 3 ms of CPU in each 100 ms, and a timeout of 210 ms.

| change | lost |
|---|--:|
| The near cache answers first while the loop lags | 666,792 |
| With that, no race against the store; or only no asking it first | 670,923; 665,989 |
| An event loop counts the whole time with unread input; also in its drain rate | 670,380; 685,243 |
| An inner tier sends no reply to an expired request | 672,692 |
| A gateway refuses retries without credit while the booking tier is slow; or after a slow refusal | 668,553; 664,748 |
| It refuses all retries after slow refusals; and throttles first attempts too | 664,124; 676,889 |
