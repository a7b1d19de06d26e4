# A manual that lets a reader predict

## Problem

`docs/` had 33,400 words. Model testers who read `controls.md` could not predict what admission or the retry budget would do with a given request.
The page listed the branches of the code, so the common case and the rarest one had the same weight.

## Options

| option | result |
|---|---|
| Shorten each sentence | This is how the pages had become unreadable. Not repeated |
| Delete the pages on internals | It loses stored formats and operator procedures, which users need |
| **State each control as problem, rule and example, and move the refinements to Javadoc** (chosen) | The pages other than the known issues, the proxy and the measured figures went from 26,800 to under 20,800 words |

## What had made the rules hard to apply

- The limit of a fill was spread over two sections and a footnote: a share of the time left, a share of the base limit, and a third of `max_staleness`.
  One table now gives both limits of each kind of request in milliseconds. `DocumentedLimitsTest` checks its rows and the example against `AdmissionController`.
- The page said that the queue "has reached that limit". An overload begins at 90% of it, and ends after 1 s below that, not 1 s after the last shed.
- The retry budget's table mixed three budgets with the bound on store attempts, and its example used none of their numbers. The page now lists the four conditions of a retry, and
  works one budget through. It also says that a rider with a 1 s timeout never retries a shed, which followed only from two facts on another page.
- The caches were five sections without the order in which a read tries them, or the difference between *expired* and *fresh*.

## Where the rest went

| text | now in |
|---|---|
| The exact rules of exemptions, windows and the safety checks | The Javadoc of `dev.marisol.checker` |
| The assumptions of the least possible loss | The Javadoc of `LossBound` |
| Incarnations, exclusion and replacement in the store | Already in the Javadoc of `Membership`, `StartupGate` and `Replacements` |
| Figures of earlier builds | The journal entry of each topic |

## A test with a new reader

A model tester that had read only `controls.md` wrote down predictions for five situations. It then checked them on the simulated chain, with a throwaway
harness that injected requests into nodes and traced the calls between them. The chain had one shard of 1,000 queries/s, and each case ran with five seeds.

| situation | prediction | result |
|---|---|---|
| A booking behind 500 queries, before any overload | Admitted, and answered after 505 ms | Answered after 514 to 520 ms |
| The same with a timeout of 400 ms | Shed by the shard | As predicted, after 1 to 2 ms |
| A booking, a popular fill and a rare fill, in an overload with a queue of 110 ms | The shard admits two, and the booking node sheds the rare fill | As predicted in four seeds. In the fifth, the popular key was already cached again |
| 30 failed queries at a booking node with 400 requests/s | 20 retried, and none if they were shed | 20 to 22, and none |
| An expired but fresh entry, with a queue of 60 ms | Answered without a query | As predicted. With an idle shard it was refreshed |
| The same with the feed cut for 2.5 s, and a queue of 200 ms | Shed without a query | As predicted |
| The home booking node pauses | An answer about 30 ms late | Hedged after 31 to 40 ms, and answered after 41 to 62 ms, with a refresh |

Every decision was predicted, and one time was too low. The test is weak where a situation is close to an example of the page, as the third, fifth and last are.
The reader had to guess twice: that the burst limit reserves about 10 ms, and which rate is low enough for credit to last 10 s. The page now states both, and the measured time to a hedge.

The first harness, with three seeds, disagreed twice:

- The rare fill was admitted in every seed. The overload had been injected at the shard, so the booking node had almost no other fills to rank it against. With fills through that node, it was shed.
- In one seed the booking overtook 505 queries that had been injected in one instant. The likely cause, not confirmed, is the queue of a node that is out of CPU, which puts bookings first. With the burst spread over 100 ms, it never did.

The tester also followed the README, the tutorial and the proxy page on 3 cores, from a clone, and the last two from the archive. The tutorial's figures matched. It found these gaps:

- `validate` prints `Reduced to scale 0.05`, and then predicts for scale 0.2.
- The documented command for the archive ran every test, and the archive lacks `examples/ticket-shop`, which the proxy page runs.
- `examples/ticket-shop/run` exited 3 in both runs on 3 cores, because its collapse with controls off ran out of CPU.
- No page gave the cost of a search: 12 incidents took 173 s.
- Under `wrk`, a proxy in `observe-only` counted no sheds, although `enforce` then shed 2,697 and 3,343 requests in 6 s. Under an open-loop overload, both modes counted about 200 a second.
