# The bound on store attempts: check the windows, not a bank of credit

The limiter described here was replaced; see [amplification-debt-limit.md](amplification-debt-limit.md).

## Problem

One 8% budget at each booking node had two jobs, and did both badly.

- As the 1.1 bound it was too loose. Credit saved at a high rate was spent at a low one: 1.16 when store errors began as
  a fivefold surge of bookings ended. A pause of 620 ms during such errors gave 1.12 to 1.14.
- As that bound it was also too tight. At 92% hits the store sees 0.1 attempts per request, yet resends were denied, some
  after they had waited in a gateway's queue. That broke `shed_latency` in three searched incidents.
- As protection it was too large. `bronson-retries` has 7% of spare capacity, and recovered in 1 of 10 seeds.

## Design

The jobs are now separate. Budgets of 5% bound a node's own retries and the marked fills that fail. `AmplificationLimiter`
keeps the bound: a retry must fit every window that is still open, and a request that needed no query pays for a whole one.

No rule that grants a retry can keep the bound for every future, since the requests may stop right after it. So the limiter
states its one assumption: the rest of a window has at least 3% of the recent request rate. A request that finishes late
is also charged to the windows that began during it, so delayed first attempts displace retries.

| all requests are bookings; simulated | before | after |
|---|---|---|
| Errors begin as a 5x surge ends | 1.159 | 1.096 |
| The same, 12x | 1.197 | 1.091 |
| Gateways, booking nodes or store pause for 620 ms during errors | 1.135, 1.135, 1.122 | 1.086, 1.085, 1.089 |
| Errors begin as a 20x surge on a sold-out train ends | 1.124 | 1.094 |
| `bronson-retries`, `off-with-retry-budget`: seeds that recover | 1 of 10 | 10 of 10 |

The fewer retries cost up to 8% more lost bookings in the first four rows, and 17% in one other such case.

## What failed

- **Counting ages in whole buckets of 100 ms.** The requests that were queued as the 12x surge ended gave 1.107.
- **Lending against cache hits.** Sold-out answers are hits that stop at once: 1.103. Only the request rate counts now.
- **Lending at least eight retries.** A low rate gave 1.104. Two were too few for the queue of a deposed leader. It is now
  between the two, by what the last second saved.
- **No budget for resent bookings at the gateway.** Exempting them saved 3,400 of 72,000 bookings in the searched incidents. But with
  only bookings, resends filled the gateway and starved the requests that earn credit: 16,926 late failures against 6,092
  before. They now have a budget of their own, and that incident has 7,219.
- **Charging a marked fill that the store sheds.** The denials were retried over a slow link: 2,572 late failures against 1.
- **Free resends after a redirect.** They changed nothing once half of the credit was reserved for calls that are already late.

## Left

First attempts were never refused, until [delayed-first-attempts.md](delayed-first-attempts.md).

A node that earns fewer than eight retries in a window can borrow more than it repays: 32 nodes at 2.5 bookings/s gave 1.113.
