# An early response truncated its upload

**Found by** three model testers, on real processes.

| bug | how it showed |
|---|---|
| A truncated upload with a 202 | An upstream answered at the request's head and read the body afterwards. All 40 clients sent every byte and got 202, and 39 bodies were cut |
| Leaked HTTP/2 streams | After a 401 for a streaming POST, the client's stream stayed half open. After 128 of them the connection hung |
| A killed https upstream | Half of a body without a length arrived as a complete chunked 200 |

**Cause.** An exchange ended with its response. The proxy then closed the upstream's side and discarded the client's input, whatever the status. Bytes that it had accepted and not yet
written were dropped in the same way, even of a complete request. The third bug is separate: only a reset counted as an abrupt close.

**Fix.** An exchange ends when both directions have. After a response below 400, it lasts until the socket has taken the body's last byte, even if the client has left by then, and a drain waits for that.
If the upstream closes before that, the client's connection or stream fails, as it would directly. An error status, or RST_STREAM with `NO_ERROR`, declines the rest:
an HTTP/1.1 client's is discarded, and an HTTP/2 client gets that reset once the response is written. Over TLS, a body without a length is complete only after `close_notify` (RFC 9112, 9.8).

| option | why not |
|---|---|
| Hold the response's end until the upload is through | A client that waits for the response before it ends its stream would hang |
| Take `Connection: close` on a 202 as declining the body | HTTP/1.0 servers say that and keep reading. Their death would again look like success. Only a stated length of up to 64 KiB counts as declined at such a close: that fits a socket's buffer, so its client sees no error without a proxy either, and my first version failed servers that simply ignore a small body |
| Continue only after a 2xx | A handler can redirect and still store the body |

An HTTP/2 client may send END_STREAM some time after the last byte of its `Content-Length`. An upstream that answers and closes in between has the whole body, so that counts as sent.

**Cost.** An upstream connection whose response overtook a body of over 64 KiB is not reused. A server that ignores a large body, answers below 400 and closes now breaks the client's upload, as it
does without a proxy. A TLS server that omits `close_notify` must send a length or chunks.

**Tests.** `EarlyResponseTest`, `TlsTest`, and `RandomExchangesTest`, which compares both ends of 320 writes for each pair of protocols. With Netty's leak detector, that test also showed
a leak of 18 KiB when `FrameJoiner` got a frame during its own removal from a closed channel (`FrameJoinerTest`).

## What a model tester found in the first version

| bug | cause | fix |
|---|---|---|
| A Node.js upstream still lost the last 50 kB of 20 in 20 acknowledged uploads | The proxy closed once the kernel had the last byte, and Node.js discards unread input at a FIN | After an early response, the close is left to the server for 30 s |
| curl 7.88 lost 153 of 200 sheds over cleartext HTTP/2 (a regression) | It discards a response whose reset arrives in the same read | The reset follows after 1 s, or at once if half of the connection's streams are open |
| Behind nginx, an early response without a length hung (a regression) | For HTTP/1.0 the close ends the body, and it waited for an upload that nginx had stopped | A half-close ends that body, and the upload goes on |
| SIGTERM cut an acknowledged upload | The drain counted only client connections | It waits for such uploads |

My tests had missed the first, because their upstream read to the end of the body whatever followed it.

A second model tester then broke that fix. I had kept every connection whose last body was large, for 5 minutes, since a response may be early without the proxy seeing that.
One ordinary upload every 1.5 s thus hung a server with 8 threads from the ninth on. And a cap of 64 closed the oldest, which lost 217 of 300 bodies.
Now only a response that is known to be early keeps its connection, and past the cap such connections return to the pool.

**Still open.** If the body's last byte was sent before the response came, nothing shows whether the server has read it. Keeping all such connections is the hang above, so they are closed when idle, like any other.
That loses the body only in a server that discards unread input at a FIN, reads it over 0.75 s after its response, and [announces no close of its own](proxy-closed-before-the-body-was-read.md). `UpstreamConnectionsTest` has the expected failure.
