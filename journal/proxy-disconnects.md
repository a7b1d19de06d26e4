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
and leaves them out of the status line. Once a response has begun, its own writes do the same. The exception is a response without a length that pauses, such as an event stream: there the FIN
is passed on after 50 ms, so a client that half-closes only then can still be cut. A leading zero for the next chunk's size would have been a probe too, but a body cut after it looks complete to lenient parsers.

A client that has left becomes a half-close towards an HTTP/1.1 upstream, which can still answer, so the permit of a server that keeps working ends exactly as before.
If the upstream closes, or the stream is reset, the end of the work is unknown. The permit is then kept for as long again as the request has run, up to 5 s. A fixed 5 s would have made each
early cancellation an overdue request, and let one client open a route's breaker. A request that is cancelled within the healthy share of the timeout is not measured at all.

**Netty.** In 4.2.21, epoll drops a half-closed socket from its set, so a reset goes unseen and the next change of interest fails with `ENOENT`. A test with pipelined requests showed that. 4.2.22 fixes both, and the project now uses it.

**Cost.** One `shutdown` for each HTTP/1.1 connection that its client closes, and one more write if a request is open then.

**Tests.** `DisconnectTest` and `RandomExchangesTest`.
