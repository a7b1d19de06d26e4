# A disconnect arrived 5 s late, and a half-close lost its response

**Found by** model testers, on real processes.

| bug | how it showed |
|---|---|
| A cancelled poll took the next message | The service handed 10 of 10 messages to a poll whose client had left, also with `--mode off` |
| A gRPC cancellation came late | The upstream's stream closed 5,158 ms after the client's reset |
| A half-closed client got nothing | Its POST was executed, and the connection closed without a byte |

**Cause.** The proxy kept the upstream's stream for 5 s after a client had left, to learn when the work ended. And it took every FIN for a client that had left.

**The difficulty.** The two fixes conflict: `close` and `shutdown(SHUT_WR)` send the same FIN, and one must cancel the request while the other must not.

| option | why not |
|---|---|
| Forward the FIN, and let the upstream decide | HTTP/2 has no such signal after END_STREAM. Node.js would cancel the half-closed request |
| Decide by the method or by `Connection: close` | Polls use POST too, and nginx sends `close` on every request |
| Send a 100 or 103 as a probe | HTTP/1.0 forbids it, and a script that half-closes takes the first line for the answer |

**Fix.** A closed socket answers data with a reset, and a half-closed one does not. Every response of the proxy begins with `HTTP/1.1 `, so after a FIN it sends those bytes early, one at a time,
and leaves them out of the status line. Once a response has begun, its own writes do the same. The exception is a response that pauses, such as an event stream: there the FIN
is passed on after 50 ms, or 3 s if it has a length (at first never, which a model tester found), so a client that half-closes only then can still be cut. A leading zero for the next chunk's size would have been a probe too, but a body cut after it looks complete to lenient parsers.

A client that has left becomes a half-close towards an HTTP/1.1 upstream, which can still answer, so the permit of a server that keeps working ends exactly as before.
If the upstream closes, or the stream is reset, the end of the work is unknown. A fixed 5 s would have made each early cancellation an overdue request, and let one client open a route's breaker.
So a request that is cancelled within the healthy share of the timeout is load for as long again as it has run, and is not measured. One that timed out is load for five times as long, up to 5 s, and is a failure.

I first used a factor of 1 for both, expecting a long hold to delay the recovery from a stall. These are answers in 45 s from a Node.js mock of 200 requests/s that keeps working, with a 1 s timeout,
on a busy machine. Runs of one setting differ by up to 1,100, so the only clear result is that the long hold delays nothing. The factor of 1 had the slowest recoveries, and I kept the old 5 s.

| incident | before this fix | factor 1 | factor 2 | 5 s |
|---|--:|--:|--:|--:|
| A pause of 20 s | 3,483 | 3,391 | 3,401 | 3,406 |
| A collapse, and then a switch to `enforce` | 4,378 | 3,905 | 4,110 | 4,169 |
| A surge without `--timeout`, three runs | 4,364-4,666 | 3,955-4,851 | 3,726-4,467 | 4,172-5,048 |
| Slow requests fill the workers, two runs | 4,056-4,208 | 3,737-3,846 | 3,929-3,978 | 3,715-3,723 |

The last row may be a real cost of up to 10%: the gate no longer sees when such a server finishes abandoned work.

**Netty.** In 4.2.21, epoll drops a half-closed socket from its set, so a reset goes unseen and the next change of interest fails with `ENOENT`. A test with pipelined requests showed that. 4.2.22 fixes both, and the project now uses it.

**Cost.** One `shutdown` for each HTTP/1.1 connection that its client closes, and one more write if a request is open then.

**Tests.** `DisconnectTest` and `RandomExchangesTest`.

## A WebSocket lost its last messages

A model tester's upstream sent 2 MB and a Close frame, and closed its output. A slow client that still sent frames got 100,223 of 2,008,004 bytes. The tunnel closed the client's socket
once the kernel had the bytes, and the client's next frame caused a reset that discarded them. Each direction now ends by a half-close, and a socket closes when both have, or at the idle timeout.
That fix had a regression, which another model tester found: a peer that only writes never got an error after the other had gone. Its socket is now closed once it has acknowledged the FIN, and so every byte.
`ClosingTest` has the tests.

## The cost of all these fixes of the proxy

`ROUND_COUNT=2 benchmarks/proxy/run http1 http2`, on an idle 32-core EPYC virtual machine, in three alternating runs of each commit. The figures are µs of CPU per request, in six rounds.

| | 0.5.0 | HAProxy beside it | 415a1596 | HAProxy beside it |
|---|--:|--:|--:|--:|
| HTTP/1.1 | 24.1-34.5 | 20.7-30.9 | 25.1-29.8 | 20.8-27.2 |
| HTTP/2 | 11.8-15.2 | 7.2-10.4 | 10.4-15.1 | 6.6-11.4 |

HAProxy varied as much as the difference, so no cost could be measured. On four cores of a busy machine, the ticket shop lost 3,868-4,498 requests to `table-lock`, against 3,797-4,457 with 0.5.0.
To `surge` it lost 3,707-7,089 in five runs, against 2,646-5,821 in six. A sixth run, with the first version's short hold, was invalid for a stall of its generator, and stayed collapsed to its end. I did not find out why.

After the last of the proxy's fixes, `examples/ticket-shop/run surge marisol` ran four times alternately with 0.5.0, on 4 cores of a shared machine. All eight runs recovered. 0.5.0 lost 4,589 to 6,667 requests, and the new code 3,512 to 6,841.
