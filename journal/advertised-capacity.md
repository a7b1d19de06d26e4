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
