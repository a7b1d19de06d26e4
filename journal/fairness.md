# Shedding the heaviest clients first

**Problem.** Admission sheds whoever arrives at a full queue. When bots took the load to ten times the capacity, people lost 84% to 98% of their journeys, although they needed
only 70% of it. Without bots, a crowd of three times the capacity finished only 42% of the journeys whose first step was answered, because every step is another draw.

All figures are simulated unless stated. A journey is three reads and a booking, 500 ms apart, with no refresh. The surge lasts 20 s. Seeds 1 and 2 were used for tuning.

## Where to shed

| option | why not, or why |
|---|---|
| An admission level at the gateway, moved by feedback, as in DAGOR (Zhou et al., SoCC 2018) | The gateway does not know which resource is full. It would shed edge cache hits for a full store, and every shard for one slow shard. Its feedback also comes too late: at ten times the capacity, a shard's 850 ms of queue fill in 90 ms |
| A queue for each hashed flow, as in Kubernetes' priority and fairness | Every stage and the event loop would need new queues, and lose the FIFO order from which they predict waits |
| A drop probability for each hashed bin, as in Stochastic Fair Blue | A bin is only ever too heavy, so a flood of new identities or 10,000 bots make light clients collide with heavy ones |
| **A lower priority** (chosen) | Every resource already admits by priority. Only one with a queue sheds, from the first request on, and no control loop is needed |

These were argued, not built. The first design used `Priority.BACKGROUND`, whose limit of 29 ms a healthy shard at 80% exceeds for about 0.2% of arrivals. People behind one address would
have lost those. So there are twelve levels below it. Level 1 (250 ms) applies until something is shed. Levels 2 to 12 fall from 60 to 14 ms, one for each doubling of the client's count.
The levels are negative because renumbering the ranks would have changed every seeded result.

A demoted request must also not affect others by a side channel. Each of these needed a line: the episodes of `ShedPolicy`, the signal that the next tier refuses, both coalescers, the ranking of
fills, the balancer's failure count, and the retry budgets. `DemotionThrottle` keeps most of their refusals off the later tiers' CPU.

## Counting

A count-min sketch overestimates. With 10,000 bots, four rows of 32,768 counters make about 0.5% of people heavy, by calculation, and the target is 0.1%. `ClientTable` is a set-associative cache with
fingerprints, and only underestimates. Evicting the lowest count was the first plan. But then a flood of new identities evicts each new person before their second request, so it evicts the least recently seen.

## What each rule gains

| rule | case | journeys lost without it | with it |
|---|---|--:|--:|
| A shed counts four times | 200 bots that were light before the surge, on the store | 15.0% | 4.2% |
| | The same on booking workers; gateway workers | 14.6%; 7.9% | 4.6%; 5.5% |
| Known clients before new ones, then by hash | A crowd on gateway workers: admitted journeys that do not finish | 58% | 3.6% |
| | The same: purchases/s, of 500 possible | 342 | 502 |
| | Bots that change identity, on gateway workers | 94.6% | 83.9% |
| Refuse demoted reads for a while after the loop was saturated | Gateway CPU, 0.1 cores | 23.8% | 5.1% |
| No demoted reads while input is unread | The same, with the rule above | 5.1% | 0.2% to 4.2%, by seed |

The rule that heavy clients with under an eighth of the requests and sheds count as light was not measured on the chain. It keeps a long journey from ranking below bots that change identity, which a unit test shows.

## Wrong guesses

- **That a slot rule would protect the gateway's CPU.** With no slot at all for demoted reads, bots still got 3,600 answers/s and people lost 19%. A loop under a quota does not lag until it has spent the quota, so bots were served in the
  unsaturated intervals, and people paid for the stall. Refusing for 5, 25 and 100 ms per level after saturation lost 3.2%, 2.4% and 1.0% at 0.3 cores.
- **That a gradual throttle would do better there.** `DemotionThrottle` on the saturation signal lost 0.14% at 0.1 cores but 8% to 21% at 0.3. It settles with a third of the polls saturated, which is too many.
- **That the share of light requests shows whether there are other clients.** One client's first 32 requests are light, so a proxy behind a load balancer demoted its only client for 2 s. The ranker now does nothing until it has seen two.
- **That `level < 0` is safe.** A test failed once with index -1 for a critical priority. C2 had merged `level < 0` and `level >= 254` into one unsigned comparison, whose trap resumed with the first true (JDK-8376400). It reproduces on
  JDK 17.0.15 and 25 once both predicates have a mixed profile. The predicates now compare another value, and `PriorityCompilationTest` holds the profile.

- **That a share of the sheds could start from 0.** Bots with just under an eighth of the requests became light at the first shed, and filled the queue: 0.4% and 7.4% lost on one seed. The share now starts each overload at 1.

## Results

Journeys lost, on seeds 21 to 23. The last two columns are of seed 21. People need 70% of the bottleneck, and bots take it to about ten times its capacity.

| bottleneck | 20 bots, heavy before the surge | 200 bots, light before it | the same without `fairness` | bots that change identity: with, without |
|---|--:|--:|--:|--:|
| Store, bookings | 0 | 4.2% to 5.4% | 83% | 83.3%, 83.3% |
| Store, misses | 0 | 0.4% | 26% | 26.3%, 26.3% |
| Booking workers | 0 | 4.3% to 4.9% | 92% | 82.5%, 91.9% |
| Gateway workers | 0 | 5.3% | 95% | 83.5%, 94.7% |
| Gateway CPU, 0.1 cores | 0.2% to 4.2% | 4.8% to 12.2% | 95% | 94.8%, 94.8% |

## Cost

Ranking a request takes 55 ns with many clients, in a loop by itself. That is 3% of the cheapest request, an edge cache hit over h2c at 1.75 µs, and 0.4% of one over HTTP/1.1.
`CLIENT_ID=1234567 benchmarks/gateway-cost` could not resolve it on a busy host. Its medians over h2c were 1.68, 1.79 and 1.82 µs with `fairness`, and 1.41, 1.65 and 1.82 without. Over HTTP/1.1 they were 14.3 and 17.5.
A request without `Client-Id` pays nothing until another has one.

## What remains

A bot is light until its count passes 32, and each gateway counts alone. Until then it is as good as a person, and people lose the first 0.5 to 2 s of its surge. Nearly all of the second column is that onset. No threshold avoids it: the store's queue can be full after two requests per bot and gateway. A lower threshold demotes the late steps of long journeys.
Comparing the distribution of counts with that before the overload should tell the two apart sooner, and was not built. Fills are ranked by their key, so a store that is full of misses does not prefer begun journeys.
