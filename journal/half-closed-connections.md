# An HTTP/1.1 client that closed its output lost its responses

**Symptom.** Found in the [audit](audit.md), where a first fix failed in `epoll_ctl`.

**Cause.** Netty closes a connection at the end of its input by default.

**Fix.** Half-closure is allowed. Auto-read is turned off within the shutdown event and never changed again, and the connection closes after
its last response. A client that has left looks the same, so a full table closes these connections first.

**Tests.** `HttpServerTest.answersAClientThatHasClosedItsOutput`,
`ConnectionLimitsTest.closesAnExecutingConnectionWhoseClientHasLeftForANewOne`.

**Cost.** The connection of a client that has timed out is kept until its response, which costs one write. Not measured.
