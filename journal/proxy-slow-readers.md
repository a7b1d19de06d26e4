# Slow downloads were cut, and stalled uploads blocked their connection

**Found by** model testers, on real processes.

| bug | how it showed | cause | fix |
|---|---|---|---|
| A download at 10 kB/s was cut after 75 s | 737,000 of 1,000,000 bytes | The timer for idle connections began when the response's end was queued | A connection or stream with unsent bytes is subject to `--idle-timeout` instead |
| Twelve stalled uploads blocked all bodies of an HTTP/2 connection | 60 of 60 critical orders hung | The connection's window covered 16 of its 128 streams | It is over twice the sum of all streams' windows |
| Three empty DATA frames closed a shared upstream connection | Another client's POST got 502 | Netty's flood limit also applied to upstreams | No such limit for upstreams, and 1,000 in a row for clients. Empty frames are not forwarded |
| A quiet WebSocket was never closed (from reading) | | A tunnel had no timeout | `--idle-timeout` applies to it |

**The same mistake elsewhere.** `--idle-timeout` saw progress only when a socket became writable, which Linux reports after a third of a send buffer of up to 4 MB has drained. With a timeout of 2 s,
a reader of 80 kB/s was cut. Before a timeout ends anything, the proxy now asks `TCP_INFO` when the kernel last sent data. `TCP_NOTSENT_LOWAT` would have made the events finer, but costs every
large download more wake-ups. On HTTP/2, a stream's WINDOW_UPDATE is progress. NIO, which is used outside Linux, has only the events.

**Cost.** With 128 windows of 256 KiB, a connection could have held 32 MiB. So a stream begins with 64 KiB, and 16 uploads at a time get 256 KiB: 11 MiB of windows, against 4 MiB before.
A further concurrent upload is slower over a long link.

**Tests.** `IdleTimeoutTest` and `StreamIsolationTest`. None waits 75 s: they show that the idle timeout, and progress, now govern the end of a response.
