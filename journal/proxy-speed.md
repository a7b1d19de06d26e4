# The proxy's speed and its own overload, second round

## Problem

The proxy served 0.85 of HAProxy's requests per core over HTTP/1.1, where the target was 1, and 0.65 over HTTP/2, where it was 2. Its goodput at five times its capacity was not proven. See [proxy.md](proxy.md) for the roofline.

## Speed

Both profiles are flat: no method has 3% over HTTP/1.1, or 5% over HTTP/2. The kernel has 63% and 12%. Netty's output path was the largest part that needs no parser, so I tried to bypass it.

These are medians of µs of CPU per request, in three series of 7 to 11 rounds. The first two alternate the servers on one core, and the third runs them on it at once. One server's rounds range over ±20%.

| version | HTTP/1.1 | HTTP/2 |
|---|---|---|
| HAProxy | 32.7, 27.9, 41.5 | 8.2, 10.3, 14.6 |
| Before | 36.7, 32.4, 46.1 | 12.0, 16.4, 21.7 |
| Each small HTTP/1.1 message written straight to its socket | 34.6, 35.2, 51.6 | |
| The same, at the end of the iteration | not run, 34.5, 55.5 | |
| **HTTP/2 frames joined in one buffer** | | 11.1, 15.7, 18.1 |

**I committed the direct write after the first series, which was a mistake.** The next two did not confirm it, and it is removed again. It is in the commit "Write the proxy's small messages with fewer buffers".
Joining frames gained 4% to 17% in all three, and stays.

Both targets are still missed. Twice HAProxy over HTTP/2 leaves 4 to 5 µs, and Netty's HPACK, stream table and flow control take more than that. It needs a codec of our own that passes header blocks on undecoded where it can.

## Five times its capacity

The first test gave the proxy a tenth of a core, which its compiler had to share. With only the event loop on that tenth, three runs kept 84%, 53% and 74% of the best closed-loop rate, and HAProxy 55%, 48% and 40% of its own.
That exaggerates the cost of accepting: a loop takes 16 connections in each iteration, whatever its speed. The test now gives it half a core, and offers the load from four clients.

Three such runs answered 3,753, 14,987 and 12,938 requests/s, beside HAProxy's 8,407, 7,111 and 9,439. In the first, **the gate took the loop's lag for a slow upstream and refused 87,396 requests**. Reading the code gave three gaps in `LagCompensator`:

- It counted flush tasks as iterations, and several can run between two polls once the gate hands out decisions as tasks. The flush is now the loop's tail task.
- A request that needs a new connection takes further iterations, and may wait for the pool's limit of 128 connects. Both are now paused. The connect itself is not, since a server with a short accept queue shows its overload only there.
- A permit that the gate granted on another thread waits for the loop unpaused. **Pausing it was wrong.** A paused permit frees its slot, so a stalled loop lets the gate admit its whole queue.
  One surge on the ticket shop then lost 20,012 requests, where 3,000 to 6,000 are usual. With the loop starved for 1.5 s of the surge, two runs with that pause lost 14,071 and 14,205, two without it 6,650 and 9,901,
  and two without any of these three changes 11,870 and 18,296. The runs of 14,205 and 18,296 were invalid, since the generator lagged. The pause is removed.

Bursts of h2load at a starved proxy did not separate the versions: the old one shed in 1 of 20, and the new one in 0 of 12.
With all three changes, the overload test answered 9,594, 11,128 and 9,781 requests/s, or 87%, 101% and 89% of the best closed-loop rate, and refused 1,052 in all. I did not repeat it without the third.
That rate is probably below the true capacity, since an earlier run answered 14,987. So the 85% target is met by this test, and still not proven. HAProxy has no figure in that series, because the clients ran out of file descriptors.

## Why a tuned HAProxy loses less to a table lock

The proxy lost 4,398 and 4,393 requests, and HAProxy with 8 connections to each API 3,267 and 3,176. By second, the two differ only after the lock: the proxy goes on losing for 1.7 s more.
It lets 0.67 s of arrivals into the lock, since a slower dependency would still answer those in time. The API triples them, and they have to drain.

| front | `table-lock` | `slow-payments` |
|---|--:|--:|
| The proxy | 4,398; 4,393 | 0 |
| With `--healthy-share 0.5`, which lets none in | 3,279*; 3,628* | 72; 378 |
| HAProxy, 8 connections and a 1.5 s queue | 3,267; 3,176* | 4,878* |

A star marks a run that was invalid for lack of CPU. So the gap is the price of losing nothing to a slower dependency, and the default stays.
The next thing to try is 0.5 only on routes with a known bottleneck, which a declared share now overrides.
