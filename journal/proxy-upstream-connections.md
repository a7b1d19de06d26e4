# Upstream connections that failed healthy requests

**Found by** model testers on real processes. The rows with † come from their reading of the code.

| bug | how it showed | fix |
|---|---|---|
| Pooled connections outlived a DNS change | 60 s later, every write still reached the old address | A connection takes no request once its name has lost its address |
| An HTTP/2 connection outlived a partition | After 56 s of dropped packets, nothing was answered for 53 s more, while TCP waited to retransmit | After 1 s without a frame for a new stream, the server is probed. After another second, the connection takes no new stream |
| A write of 64 KiB or more that crossed a GOAWAY got 502 | 15 of 16,147 | The copy is kept up to 2 MiB, within 16 MiB for each event loop |
| Bursts of writes used up the descriptors | 23% to 30% got 502 with 1,024 descriptors | A write closes a stale connection that it skips. Past half of the descriptors, each new connection replaces an idle one |
| The streams of ten HTTP/2 clients did the same | Other clients' reads failed | A connection's further streams get no socket past three quarters of the descriptors |
| No SNI for a name without a dot | 502 from `https://backend` | The name is set explicitly |
| Cancellations could close a shared connection† | Servers take many resets for an attack. Forwarding disconnects at once made that likelier | Open streams plus resets stay within 200, which is Netty's limit. A connection retires after 100 resets |
| One large head, or one stalled upload, could fail or block a shared connection† | nginx ends the connection for a field over 8 KiB, and Go's connection window equals one stream's | Large heads and large bodies each have their own connections (with one pool for both, a tester's cookie failed 40 uploads), and no body goes to a connection without window |

| option | why not |
|---|---|
| PING as the probe | gRPC servers end a connection at the third PING without a response in between, which is what a stall looks like. Empty SETTINGS must be acknowledged too |
| `TCP_USER_TIMEOUT`, or closing the silent connection | A pause of the upstream would fail its open writes, which can still succeed |
| A connection for each large request | My first version. A model tester sent 500 writes of 100 kB at once, which exceeded the 768 connections of nginx: 26% failed |
| A maximum age for connections | It needs a setting, and is still late |
| Keeping whole bodies | Unbounded memory. A server grants no window to a stream that it refuses, so 2 MiB covers any length if its initial window is at most 1 MiB |

**Cost.** An HTTP/2 upstream gets a connection for every 200 streams instead of 1,000, and further ones for large requests.

**A regression of the first version.** While the only HTTP/2 upstream was paused, requests waited for a new connection. Those whose clients left were not counted as failures, so in 20 s
3,564 timed out and 63 were shed, and 356 got 502 when the handshake timed out. Such a wait is now a failure like any other (285 to 397 timeouts), and goes on while the silent connection is open.

**Tests.** `UpstreamConnectionsTest`, `StreamIsolationTest`, `SocketBudgetTest` and `TlsTest`. The tests of the † rows use mock servers with those limits.
