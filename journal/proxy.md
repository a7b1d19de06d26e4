# A proxy for services that are not Java

## Problem

A team with a Node.js or Go service could learn that it collapses, but could not use the controls, and `--controls off,on` exited 2 for it.
The targets were HAProxy's requests per core over HTTP/1.1 and twice that over HTTP/2, 85% goodput at five times the proxy's own capacity, and under 1 ms added at p99.
The constraint was Netty's stock codecs, because a proxy parses hostile input and the gateway's own parsers know only the rider API.

## Roofline

An HTTP/1.1 request costs two reads and two writes, whoever proxies it. On loopback a write also runs the receiver's TCP stack. On the virtual EPYC cores used here,
those four calls take 20 to 22 µs in both proxies, and HAProxy adds 10 µs of its own. So a proxy that did no work at all would reach 1.5 times HAProxy.

With HTTP/2 from the client and HTTP/1.1 to the upstream, the upstream's two calls remain: 13 to 15 µs of HAProxy's 25. Twice its rate is below the kernel's share, and impossible.
With HTTP/2 on both sides the kernel takes 2 µs of 10.5, so twice the rate leaves 3 µs for two HPACK decodings, two encodings and the state of two streams. Netty's codec alone takes
about two thirds of the user time in a profile of the first version, which is 11 µs now. That target needs a codec of our own, like the gateway's.

## Design

| decision | the alternative, and why not |
|---|---|
| `--timeout` guides admission, and never ends a request | A 504 at the deadline would end every undeclared long poll. A client that has timed out closes its connection anyway |
| A permit ends at the response's head, and is paused during the upload | Until the body's end, every event stream and slow download would become an overdue request. The price is that work after an early head is not seen |
| The permit of a client that left stays for 5 s, and the upstream connection with it | Most servers keep working after a close. The gate would see free slots exactly when the service is collapsing |
| Routes are learned, but only from responses that are not 3xx or 4xx | One queue mixes a slow route with a fast one. Learning at arrival lets a scanner fill the gate's 256 routes |
| `RetryBudget` and `EndpointSelector` directly | `ClientStack` wants a whole reply as a value, and cannot stream |
| The selector's backlog is the count of open requests | A latency average moves all traffic when one slow route's response arrives |
| `FailureDetector` probes by connecting, and only after a failed connection | HTTP has no request that a server never queues, and probes every 10 ms would be load |
| A read on a connection that was idle for 750 ms is retried without credit, and a write never uses one | At low rates the budget is empty, and the race with the server's idle timeout gave 502s. A free retry on any reused connection would double the attempts at a server that drops them |
| The coalescing key has every header but seven | A list of credential headers is never complete. The price is that browsers with different cookies share nothing |
| The mode is switched through a Unix socket in a private directory | A port needs a token, which ends up in logs |
| HTTP/2 on `Http2ConnectionHandler` | `Http2MultiplexHandler` builds a channel and a pipeline for each stream. Not measured |
| `marisol run` starts the proxy in its own JVM | A child process can be orphaned. The runner is nearly idle during a run |

## Speed

CPU per request in µs over HTTP/1.1, in alternating 1 s slices on a shared host whose speed varied by a third within a minute. Differences under 10% are noise.

| step | HAProxy | proxy | its user space |
|---|--:|--:|--:|
| First version, the JVM's default young generation | 32.6 | 52.2 | 20.9 |
| Only a 16 MiB young generation | 32.6 | 35.2 | 12.8 |
| Only huge pages and compact object headers | 32.6 | 41.6 | 16.9 |
| Only the pooled allocator | 32.6 | 48.5 | 21.2 |
| Only io_uring; with a buffer ring | 32.6 | 44.8; 42.1 | 19.0; 19.1 |
| Another series: 16 MiB and huge pages | 36.2 | 47.3 | 17.9 |
| With `HeaderList`, one buffer per small message, and direct calls of the encoder (not measured apart) | 36.2 | 41.5 | 15.5 |
| And only: a flush at each message's end | 36.2 | 43.0 | 16.5 |
| And only: no recycler; the pooled allocator; io_uring | 36.2 | 41.1; 41.0; 40.7 | 14.6; 16.0; 16.6 |

The profile is flat, and its top entries are the first touch of each of a channel's objects, so the cost is cache misses more than instructions. The gate takes 4% of the user time.
On an idle machine, two samples each of G1, io_uring, more inlining, unchecked buffers and young generations of 16 and 64 MiB could not be told apart: samples of one setting ranged from 32 to 50. With 4 MiB both were over 42.
I kept 64 MiB with huge pages: with 16 MiB the p99 latency at 2,000 requests/s was 851 µs, against 521 µs with the default. io_uring stays out, since it gained under 10% and containers often forbid it.

Over HTTP/2 on both sides, the first version took 21.4 µs where HAProxy took 11.0. Array-backed headers and the uniform byte distributor together brought it to 12 to 17 beside 10.5.

The final figures in docs/proxy.md are lower for HTTP/2, at 0.65 of HAProxy against about 0.8 here. They have a later gate and the lag compensation, and came from a host that was short of CPU. Both speed targets are missed.
The p99 added by two earlier builds was 0.33 and 0.69 ms, and by the final one 0.73 to 2.8 ms, or up to 68 ms on a busy host. The benchmark pins the compiler and the collector to the proxy's core, which may explain it.
In one run on a starved host, where the direct p99 was 10 ms, the proxy shed 39% of that healthy load. 
Single samples on a busy host showed no large gap elsewhere. In µs of CPU beside HAProxy's: 52 and 89 for small bodies over TLS; for 1 MiB over TLS, 1,436 and 3,000 with HTTP/1.1, and 2,735 and 1,992 with HTTP/2; 46 and 42 on four loops. Handshakes were not timed.

## The proxy's own overload

The test gives the proxy a tenth of a core, and offers five times its capacity from an open-loop client with a 1 s timeout. A refusal needs two of an answer's four system calls,
so refusing cannot work beyond twice the capacity. The excess has to stay unread. Netty accepts 16 connections an iteration, which does that by itself: the accepted connections are served in 80 ms.

| accept queue | goodput in the first overload; in a second one, 3 s later |
|---|---|
| 4,096, admission off | 87%; **0%** |
| 511, admission off | 91%; 75% |

With 4,096 the proxy has a metastable state of its own. It accepts about 600 connections a second, so each has waited 7 s, and all of its CPU goes to clients that have left. 511 bounds that age.

### The gate and the loop's lag

The gate can take the loop's lag for a queue at the upstream. It then sheds, and the refusals take the CPU of answers. The first `LagCompensator` paused each permit for three iterations, but only while
iterations took over 5 ms and admitted over 32 requests. In three runs each it gave 2,144, 1,220 and 874 answers/s, against 2,243, 1,384 and 1,736 without it. A gate that already limits admits too few requests for that test,
and a stall of the process has few requests too. It is in the commit "Keep the proxy's goodput when its own CPU is saturated". I removed it, and **wrongly concluded that the lag hardly mattered**.

A closed-loop h2load with many streams then showed a limit of 2 in front of a healthy upstream. The second version has no test: it pauses every permit, and relies on the gate's ignoring pauses under 10 ms.

| h2load, in this order; answers/s and refusals/s in two runs | without | with |
|---|---|---|
| 128 connections | 26,800 and 0; 27,304 and 0 | 29,364 and 0; 27,287 and 0 |
| 1,000 connections | 9,246 and 502; 925 and 22,373 | 9,624 and 0; 8,866 and 0 |
| 2,000 streams | 12,615 and 0; 50 and 76,601 | 14,192 and 0; 13,133 and 0 |
| 20,000 streams | 4,546 and 71,771; 14 and 122,520 | 14,173 and 17,783; 20,613 and 0 |
| 3,000 connections | 22,427 and 0; 9,986 and 24,584 | 22,739 and 0; 22,306 and 0 |

It costs under 2% of the user time in a profile. A paused permit takes no slot, so a loop that lags can exceed the limit several times over for a moment; I did not measure that. I did not find out why 1,000 connections are slower than 3,000.
Without the gate, 20,000 streams opened as many upstream connections and got no answer at all. A loop now opens at most 128 at a time to each upstream. Both columns have that change, which was not measured by itself.

With both, eight open-loop runs gave 106% to 272% of the capacity that a closed loop had measured just before, and one of them shed. **That does not prove the 85% target:** the capacity figure is too low, probably because the JIT compiler
shares the tenth of a core, and so the offered load was too low as well. The six runs that have HAProxy's figure beside them gave 73% to 101% of its goodput, and HAProxy kept 58% to 89% of its own capacity.

## What the tests found, and wrong guesses

- **I first measured 80 to 180 µs.** On one core the JIT compiler took half of the CPU for over 15 s. The benchmark now warms up on four cores, and the manual states the cold start.
- **A key of another certificate was accepted at the start,** and failed each handshake. The proxy now runs one handshake in memory.
- **Netty's request encoder rewrites bytes above 127** in the target as UTF-8, and **its decoder gives a GET a body of 8 bytes** if it has the key headers of an old WebSocket draft. Both were found by reading its source.
- **Its decoder ends a body without a length at a reset** as at a clean close, which would have turned a truncated response into a complete one.
- **A coalescing leader that hung** would have collected followers for five minutes, and one that was shed sent them all to the gate. They now join a new leader.
- **Netty logs each frame of a reset stream** on the event loop, which the random test showed. That log is off.
- **One connection in 72,000 random requests failed with `NotYetConnectedException`.** Netty's bootstrap registers a socket and connects it in two tasks, and a busy loop can poll between them. That is my reading of the stack trace; they are now one task.
- **The testbed's generator misled me** about the overload: its progress table counts late, and looked like a collapse where the totals gave about 100%. `open-loop.c` replaced it here.
