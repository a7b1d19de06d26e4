# Populations and journeys

## Problem

The testbed had one kind of rider, who sent one request. On a shop it ranked first the fix that lost the fewest requests, although that fix left 400 seats held and unpaid.
A national on-sale has ten million riders in the middle of a purchase, and bots beside them. Compared runs must still have the same starts, from any number of generators, and begin in the steady state.

## Design

- **Starts.** Each population has its own [arrival stream](arrival-streams.md), at its share of the rate divided by the requests of its journey. So a surge of one population changes no draw of another.
- **One key for a journey.** The checker compares the times of one key on one clock, so a journey must stay in one generator. The simplest rule that does so is also what a service's `{key}` needs.
- **No stored randomness.** The client, the rider, the think times and the refresh delays are hashes of the journey's id. They are equal under every control set, and take no memory.
- **Rows in a timing wheel.** Between two requests a rider is five longs and two references in a page of arrays. It is an object only within its 4 ms tick and while a request is open.
- **One engine.** `JourneyEngine` decides when, and a `JourneyScript` decides what, for the chain or for a service. A scenario without populations bypasses both.

| option, not built | why not |
|---|---|
| An object and a timer for each rider | Ten million long-lived objects, which every collection must trace |
| A binary heap in arrays | 23 levels at ten million riders, most of them cache misses |
| Buckets as arrays that are appended to | Sequential reads, but each of 32,768 buckets wastes a partial chunk |
| A new key of the same group for each step | Keeps the hit ratio of independent reads, but popular groups have one key anyway, and a purchase is for the train that was read |

## Cost

`benchmarks/generator-cost`, one generator at 50,000 requests/s on six exclusive cores, JDK 25, two rounds that alternate.

| riders in progress | µs per request | bytes allocated |
|---|---|--:|
| No populations | 7.46, 6.72 | 668 |
| 300,000, as in one generator of `national-release` | 8.31, 8.50 | 909 |
| 10,000,000 | 10.51, 9.87 | 933 |

The rows of 10,063,956 riders take 452 MiB, and 3.6 to 4.8 s to draw. Taking a rider from the wheel and adding it again takes 0.6 µs at that size, on a busy host. That is probably the latency of memory, since the rows of a bucket are
scattered. Contiguous buckets could save it, but `national-release` has only about 300,000 riders in a generator.

On real processes, 90,000 requests/s for 135 s with 9.9 million riders in progress lost nothing. `check` took 36 s for that run on shared cores, and worked in a heap of 1.5 GiB.

## The steady start took four attempts

At time zero, the chain's journeys are resumed at the step that their think times give. That makes the request rate steady. The caches were harder. The table has the miss ratio in percent,
simulated with controls off at scale 0.2, for journeys of 20 reads 2 to 10 s apart. In the steady state it is 5.2.

| preload | first 5 s | 5 to 15 s | |
|---|--:|--:|---|
| 1. A stationary sample at the rate of journeys, independent of the resumed ones | 41 to 61 | 64 | **Collapses with no fault.** All resumed journeys miss within one think time |
| 2. The latest read of each resumed journey, and a formula for the TTL at that read | 5.5 | 5.4 | |
| 3. Each key's reads replayed over two TTLs | 5.5 | 6.5 | |
| 4. Replayed over one to two TTLs, by key | 5.4 | 5.0 | Chosen |

The first row has single seconds. Attempt 2 looked right on six shapes, and was wrong on the next two:

- With think times of four TTLs, its first form started a real run at 24% store utilization in place of 38%. It treated a whole journey as one fill.
- For the four reads of `national-release`, the corrected form was 5% too cold for 15 s. It assumes that the journey's first read is independent of the other journeys on that key, and it is not, given that none of them read later.

A replay needs no such assumption, but starts from a state that has the error of attempt 1. That error is a burst of fills, and fills repeat every TTL, so attempt 3 met its own echo. I had expected two TTLs to damp it.
Spreading the start of the replay spreads the echo. The replay costs 24 s for six million keys, against 7.5 s for attempt 2, in the background of the start-up. It was [made faster](start-up-time.md) later.

**The larger error was not in the sample.** On 18 machines, `national-release` began at 95% store utilization and reached 80% after 14 s, and controls off collapsed before the trigger. Preloading took 3 s there, during which a tenth of all
entries expired unread. Small runs preload in milliseconds, so none had shown it. Nodes now move every expiry by the time from their preload to time zero. At scale 0.6 on one machine, the store is then 73, 79, 81, 75 and 76% busy in the
first five seconds, and 74% later.

With `eviction: frequency`, the first five seconds still miss 7.6% in place of 6.1%, probably because the preloaded read counts are those of independent reads.
Three repairs were tried later, on journeys of 20 reads and caches of 800 entries. None gave a flat miss ratio, so none was kept. A run of 900 s settles at about 4.5%.

| preloaded counts; mean of 8 seeds | 0 to 4 s | 4 to 10 s | 40 to 99 s |
|---|--:|--:|--:|
| Independent reads, as shipped | 6.2% | 4.7% | 3.4% |
| Plus the earlier reads of the journeys in progress | 2.7% | 4.8% | 3.4% |
| The same, with the variance of reads that come 20 at a time | 4.8% | 7.1% | 5.7% |

That variance alone raised the early misses of a smaller cache. At that size, which the expected failure in `SteadyStartTest` has, eight seeds miss 34.1% early and 33.7% late, so that test mostly shows its seed's noise.

A service cannot skip steps, since later ones need its tokens. Its journeys really start one journey's length early, unrecorded.

## The prediction

`validate` replaces a key's read rate by the inverse of the mean wait from an expiry to the next read; see `ReadPattern`. On nine shapes the predicted hit ratio is within 0.3 points of the simulated one, except with eviction by frequency (92.5% for 93.9%).
The first version predicted 98.7% for that shape: such a cache does not admit a rare key, so the journey's later reads miss too.

## How long a run lasts

After a fault the load differs for one journey's length, so a run lasts that long after its trigger. At first it also waited one TTL, on the theory that abandoned journeys ease the refill. `search` then found that every
recovered run with a TTL of an hour was invalid. The theory was wrong too: a repetition of the refill would make riders abandon their journeys in the same way.
