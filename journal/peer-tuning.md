# Tuning the peer presets

## Problem

A win over a badly configured library proves nothing. Each preset needed the best single setting for
`cache-restart`, `store-slowdown`, `surge` and `cold-cache`, with no loss on `steady`.

## Method

Simulation, one seed a setting, with the fault moved to 11 s and the run ended 15 s after the trigger.
That cuts off the tail of `cold-cache` equally for every setting. A cell is lost requests / lost bookings.

## Screening at scale 0.2

| setting | cache-restart | store-slowdown | surge | cold-cache |
|---|---|---|---|---|
| bulkheads, reads 500 ms | 4,879/0 | 10,771/357 | 18,573/844 | 85,931/0 |
| the same with a breaker at 50% | 4,857/0 | 10,184/349 | 18,548/838 | 85,538/0 |
| bulkheads, 250 ms | 3,649/0 | 9,206/347 | 17,601/123 | 83,066/0 |
| bulkheads, 120 ms | 3,247/0 | 7,754/192 | 16,508/0 | 81,344/0 |
| the same with a breaker at 90% | 3,247/0 | 7,790/193 | 16,508/0 | 81,272/0 |
| bulkheads, 60 ms | 3,176/0 | 6,798/1 | 16,210/0 | 80,407/0 |
| AIMD, 80–600 ms, timeout 500 ms | 4,077/0 | 7,719/87 | 17,723/586 | 83,784/25 |
| AIMD, timeout 250 ms | 3,567/3 | 6,929/43 | 16,645/638 | 83,844/1 |
| the same with a client limit | 3,547/4 | 6,864/45 | 16,576/511 | 84,276/5 |
| the same windowed, without it | 3,535/0 | 8,842/194 | 17,405/0 | 82,442/0 |
| AIMD, timeout 100 ms | 3,254/0 | 6,619/26 | 16,481/44 | 81,338/0 |
| Vegas, up to 600 ms, queue 40 ms | 3,537/0 | 8,680/240 | 16,313/115 | 80,668/0 |
| Gradient, the same | 3,173/0 | 6,470/9 | 16,179/118 | 82,582/0 |
| Gradient2, the same | 5,132/0 | 10,826/247 | 19,388/104 | 86,488/0 |
| Netflix fixed, 120 ms | 3,187/0 | 6,582/1 | 16,286/0 | 81,067/0 |

With a 100 ms queue, Vegas and both Gradients lost more requests than with 40 ms. Capped at 60 ms, both
Gradients came within 25 requests of the fixed limit, and Vegas lost more in all four scenarios.

**Wrong guess.** The first guess was that the longest queue that fits the 1 s deadline would absorb the
most, and that an adaptive limit was needed to shorten it in a slowdown. Shorter queues won everywhere.
The likely reason, not measured separately: nothing coalesces fills, so while one waits, more misses of
the same key join the queue and waste the store. Gradient2 also ignores drops and learns overload as its
baseline. A breaker adds nothing, since the store's own shed costs it no service time.

## Full scale

| setting | seed | cache-restart | store-slowdown | surge | cold-cache | steady |
|---|---|---|---|---|---|---|
| bulkheads, 15 ms | 1 | 13,170/0 | 29,080/0 | 71,227/0 | 381,731/0 | 55 |
| bulkheads, 30 ms | 1 | 13,133/0 | 29,012/0 | 72,269/0 | 382,111/0 | 0 |
| bulkheads, 60 ms | 1 | 13,409/0 | 29,873/0 | 74,267/0 | 384,081/0 | |
| Netflix fixed, 30 ms | 1 | 13,138/0 | 28,617/0 | 71,375/0 | 381,549/0 | |
| Netflix fixed, 60 ms | 1 | 13,291/0 | 29,012/0 | 72,819/0 | 383,243/0 | |
| AIMD, 20–60 ms, timeout 100 ms | 1 | 13,291/0 | 28,379/27 | 72,819/0 | 383,243/0 | |
| Gradient, 20–120 ms, queue 20 ms | 1 | 13,474/0 | 29,084/147 | 74,383/14 | 387,128/0 | |
| **Netflix fixed, 40 ms** | 2 | 12,440/0 | 27,926/0 | 70,176/0 | 380,031/0 | 0 |
| AIMD, 20–40 ms, timeout 150 ms | 2 | 12,440/0 | 27,618/81 | 70,176/0 | 380,031/0 | 0 |
| **Sentinel, 40 ms** | 2 | 12,579/0 | 28,082/0 | 71,088/0 | 380,428/0 | 0 |

The optimum is flat: from 15 to 60 ms the loss moves by about 4%. Once the store does only useful work, a
limiter cannot lose less. Sentinel's concurrency rule and Resilience4j's bulkhead make the same decision,
so they share their defaults.

## Choice

40 ms, which leaves a margin for the scheduling jitter of real processes. At scale 0.2 a 50 ms queue is
only 10 requests and lost 278 on `steady`, hence the floor of 32 requests. Netflix defaults to `fixed`: AIMD
saves 1% of the requests in one scenario and loses 81 bookings for it.

## Beside the chain's other controls

With coalescing and pacing, a short queue no longer helps. At scale 0.2, bulkheads of 60, 120 and 250 ms
lost 419, 287 and 287 in `surge`, and 30,880, 23,290 and 23,600 in `cold-cache`. AIMD lost 7 to 10 bookings
in `store-slowdown` and saved nothing. So `on-with-PEER` defaults to 150 ms.

| full scale, seed 2 | store-slowdown | surge |
|---|---|---|
| `on` | 3,691/0 | 54/0 |
| `on-with-netflix`, `on-with-resilience4j` | 3,795/0 | 153/0 |

Both peers give the same figures, which suggests that `refill-pacing` sheds before their limit binds.
`admission` is only about 100 requests better than a well-sized static limit here. What it adds is that
nobody has to size it. The large gain over the presets alone comes from the other controls.

## What the libraries' source showed

- `VegasLimit` throws on a round trip of 0, which a virtual clock produces, and `WindowedLimit` never
  updates while its clock is negative. `IncreasingClock` covers both.
- `GradientLimit` raises its limit to `queueSize` after it has capped it, so with the default parameters it
  admitted a 150 ms queue under a 40 ms cap. The preset now caps `queueSize`. The Gradient rows above that
  state a queue had one under their cap.
- A Netflix partition applies only once the total limit is reached. A booking share of 1 is therefore a
  priority for bookings, and takes nothing from reads while there is room.
- Sentinel writes to standard output and to `~/logs/csp` by default, and stops limiting without a
  warning past 6,000 resources. The preset supplies its own logger and slot chain, and fails at that count.

## The `industry` preset

The presets above have no cache controls, so most of the margin over them measured that absence. `industry` adds them.
Simulated, full scale, seed 1, fault at 3 s. The limits are for reads, bookings and refreshes, in milliseconds. A cell is
lost requests (bookings), and L counts late failures.

| limits | store-slowdown | surge | cold-cache | store-slowdown-eviction | bookings-overload |
|---|---|---|---|---|---|
| 150, 120, 150 | 1,729 (1,729), 718 L | 1,716 (1,716) | 130,587 | 16,757 (1,487), 3,554 L | 11,926 |
| 150, 120, 20 | 307 (307) | 0 | 130,587 | the same | 11,926 |
| 150, 120, 0 | 0 | 0 | 130,281 | the same | 11,926 |
| 300, 120, 0 | 0 | 0 | 123,372 | 17,303 (1,906), 12,204 L | 11,926 |
| 100, 80, 0 | 0 | 0 | 132,200 | 14,812 (333), 1 L | 12,125 |
| **60, 120**, 0 | 0 | 0 | 134,024 | 15,483 (115) | 11,926 |
| 40, 140, 0 | | | 135,211 | 15,849 (120) | |
| 30, 120, 0 | | | 135,745 | 15,937 (154) | |

A bulkhead of their own for refreshes is the largest gain. With no queue at all it also drops refreshes in healthy
traffic: the store is then 71.7% busy before the trigger against 80.7% for `on`, which is no fair comparison. At
**5 ms** it is 80.0%. With a 100 ms timeout, limits of 40 and 120 ms lost 20,198 (2,254) in `short-timeout`, and limits of
4 ms lost 18,276 (924), so the defaults follow the timeout.
