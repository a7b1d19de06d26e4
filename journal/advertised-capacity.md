# What capacity to advertise

## Problem

The capacity was the answered rate divided by the busiest resource's utilization. With a 10-minute TTL and a store of
1,200 queries/s it read 67,300, yet 45,000 requests/s did not recover from a flush within 60 s. In a long slowdown it read
2,600 while the chain answered 45,000, because refused refreshes counted as load.

## Design

Booking nodes already count reads. A read of a key with share `p` stands for `1/p` keys, so a histogram of the counts
gives the popularity curve without a list of keys. A fluid model then refills an empty cache from the measured store
capacity less the bookings, and a bisection finds the highest load that reaches 90% in time.

Simulated at full scale, seed 1, without a near cache:

| requests/s | recovery | the model's highest load |
|--:|--:|--:|
| 32,000 | 54.4 s | 34,900 |
| 35,100 | 60.0 s | 35,100 |
| 38,000 | none | 35,000 |

The model is exact enough to leave no slack, so 12% is taken off. With the popularity counts lost as well, 35,000 did not
recover.

Utilization now counts as at most 1, and the refill bound is not renewed while the chain is saturated: recovery is promised
from the end of a trigger, when the store has its speed back. A tenfold slowdown of 40 s now reads 45,249.

## Not done

With deferred expiry the default chain answers three times its load, at 100% store utilization, so the refill bound alone
would advertise far more than 54,000. But the store's capacity is measured for the current mix of queries. If bookings
cost more than reads, extrapolating that far would promise a load that the store cannot serve.

## The margin of a small chain

One seed did not recover at 80% of its capacity after every cache was restarted, and the edge cache was blamed. That was wrong. At a fixed 1,930 requests/s and 24 seeds, recovery took 55.8 s with it
and 55.1 s without, with a standard deviation of 2.4 s and a worst case of 62 s in both. The window is 60 s, so the seeds with the highest estimates failed about once in 20 runs either way.

The rate is a weak lever: goodput rises by about 0.3 points a second near 90%, so 20% less load gains only 5 s. The margin for chance was three standard deviations of one second's goodput. But the windows
slide, and refusals come in bursts. With 4.5, the capacity of that chain is 7% lower. All 24 seeds then recover at 80% from a restart (46.7 to 57.6 s) and from a flush (43.2 to 55.1 s).

The cost: 22 of the 24 also recover at 100%. The two rates are only about two standard deviations apart, so no estimate can make one always recover and the other never. The estimate itself
ranges from 1,650 to 2,500, since it rests on a few hundred queries.

## A throttled gateway

Its goodput swings between 1,500 and 7,000 requests/s with a period of 2 s, as refused riders return together. A test compared five seconds of one seed with the mean capacity, and so measured the
phase of that wave: the ratio was 0.87 to 1.20 over 20 seeds, with a mean of 1.03. The test keeps its limit for each seed, so a change of timing can fail it by chance.

## An estimate from a nearly idle chain

Under a `cpu` quota, a chain at 5 requests/s advertises about 12, since its polls count as work. That figure then capped the capacity for as long as the chain stayed saturated: it read 16 while 2,400 requests/s
were answered, and 9 throughout a healthy run at 23,000 whose first survey fell into the start of the warm-up. The cap is now renewed once the answered rate is ten times the capacity of its survey.
Renewing it at any excess would advertise the surge that deferred expiry can carry, which "Not done" rules out.
