# The waiting room

**Problem.** `fairness` lets a begun journey pass a full tier of reads. It cannot help when the bottleneck is the last step. With people at three times a store's capacity for bookings, 64% of them
read three times and were then refused. And the refused have no order: whoever retries most gets in.

Figures with "model" are from `OnSaleModel`: four rooms and one FIFO server, for 160 s. The others are of the simulated chain. Seeds 1 to 3 were used for tuning.

## The ticket

As in Cloudflare's waiting room, a client keeps a signed time of arrival. Ours also signs the client's id, so sharing a ticket means sharing an identity, which `fairness` then finds heavy. Cloudflare counts active users centrally against a configured limit. Here
servers share only a key.

A ticket in every answer would end the gateway's prebuilt response heads. So a room remembers whom it has admitted, in the same table as `fairness`, and only refusals carry tickets. The proxy and the servlet filter do add one to the answer that admits a client, since behind
a balancer for each request the rooms' shares diverged otherwise (model: 61% of the capacity).

No signal can prevent the first overshoot: a booking follows its admission by 1.5 s, in which three times too many were admitted. So a shed of an admitted client becomes a wait of 1 s. That is why every admitted journey finishes, and why the share that waits again is reported too.

## Who is next

| design | result |
|---|---|
| Count the tickets of each 100 ms, and release them in order at the admission rate, with credit for those who do not return | 96% of the capacity in the model. Bots that discarded their tickets left a stretch that took 70 s to pass, and people lost 19,000 of 27,303 journeys, against 3,964 without the room. With polls at any gateway, the one that was ahead admitted everybody |
| The same, counting a ticket at its first return, with a release factor that grows exponentially | Clients who give up after 20 s made it oscillate between 0 and 100%: 60% of the capacity at ten times the load. A restarted gateway needed two more rules |
| **A token bucket, open to the oldest of the tickets that were shown in the last second** (chosen) | 98% to 100%, and 86% in that case. It has no memory of who was promised what, so clients who leave, discard tickets or change gateway need no rule |

The threshold is an age, not an arrival time: where clients give up at a fixed wait, the oldest of one second are all gone in the next. Reserving half of the bucket for older tickets cut the 99th percentile of the error in order from 7 s to 1.7 s, and 1.5 eligible tickets for each token
in place of 2, with a larger bucket, to 1.0 s.

**Order between gateways needs polls that move.** Each gateway measures its own share of the capacity, and nothing pulls the shares together. If clients stay at one, the error was 11 to 30 s at a wait of 100 s in the model, and 100 s with the first estimator below.
The testbed's riders draw a gateway for each poll until they are admitted, as a new connection through a balancer does. A restart still disorders the queue by 20 to 40 s.

## How many

`rate = 0.97 × capacity / answers per client × (1 − backlog / 12 s)`, for bookings and for other requests, and the lower one applies. The correction must be slow, since a client's load follows its admission by a journey's length.

| change | before | after |
|---|---|---|
| Average the capacity over saturated periods only, in place of the latest rate of answers | Model, single requests: 76% of the capacity | 95% |
| Change the answers per client by at most 2% a second, with the above | Model, journeys of 5 s: 63% wait again | 34% |
| Treat a queue delay of 100 ms as saturation once the room is open | Gateway workers: 425 purchases/s of 500, and 38% wait again | 503, and 12% |
| 40 ms in place of 100 | Store: 537 of 600, and 31% | 575, and 12% |
| Drain the backlog over 12 s in place of 5 | Journeys of 6 s on the store: 440 of 500, oscillating | 490 |
| Let no retry or hedge take a token | The same on gateway workers, after the first minute: 285 of 350 | 346 |

The last cause took three wrong guesses: the gain, the growth of the capacity, and identities that recur within the 10 minutes of a session. A trace showed 480 hedges/s from the one gateway with a queue of 400 ms. At the others
each held an old ticket, took a token, and did none of a journey's work. Capping the growth at 1.15 times the answers, in place of 1.5, was kept from those trials, and gained nothing measurable alone.

The model had hidden the need for the delay, since its server sheds at 140 ms. The chain allows 850 ms again one second after its last shed. The room then filled that queue unseen, riders hedged at other gateways, and those counted them as new clients.

**A gateway that is out of CPU gives no tickets.** The first version bypassed the prebuilt refusal so that every client got one. A client polls about nine times, and a ticket costs about as much as an answer, so purchases fell from 1,844/s to 0. The prebuilt refusal now comes first, and
`fairness` alone handles that overload.

A shed whose timeout is under half of the usual one does not count, or any client could open the room with `Request-Timeout-Ms: 1`.

## Results

People offer three times the capacity for 60 s, on seeds 41 to 43. No journey was lost, and 99% were admitted within 2 s of their turn.

| bottleneck | purchases/s | the capacity allows | admitted journeys that finish without the room | that get another ticket with it |
|---|--:|--:|--:|--:|
| Store, bookings | 567 to 572 | 600 | 36% | 23% to 24% |
| Store, misses | 1,099 to 1,111 | Not known; 1,351 without the room, which sheds the journeys that miss | 98% | 8% to 19% |
| Booking workers | 545 to 553 | 556 without the room | 96% | 27% to 85% |
| Gateway workers | 505 | 500 | 97% | 6% to 34% |

The last column includes refused hedges, whose first attempt was answered. Before the slower drain and the rule on hedges it was 5% to 15%.

## Why it is not part of `on`

Journeys lost of 4,429, with nine reads and a booking each, at a normal load.

| fault | `on` | with the room | with the room, if clients discard tickets |
|---|--:|--:|--:|
| The store is ten times slower for 5 s | 772 | 0, after waits of up to 18 s | 2,879 |
| One shard of five is, for 20 s | 650 | 0, after up to 16 s | 1,695 |

Existing clients know no tickets, and `on` must be safe for them. The room also halves the purchases of those 20 s, since it regrows its capacity slowly. Returning at once to the rate from before the fault, as CUBIC does, is the next idea.
