# Incomplete requests escaped the limits of memory and time

**Symptom.** Found by a model tester. 8,000 HTTP/2 connections that stopped within a header block held 1.7 GiB and never timed out. 3,900
more on the metrics port ended the gateway. Over HTTP/1.1, 25 bytes held 64 KiB.

**Cause.** A decoder with one unread byte kept a whole receive buffer. Neither that, nor a pending header block, nor decoded headers counted
toward the 64 MiB. Only bodies had a timeout.

**Fix.** `PartialInput` shrinks what a decoder keeps, on inner ports too. All three now count, and an incomplete frame or header block
closes its connection after 15 s. Header values and stream tables are freed after use. Metrics and control ports take 256 connections. An
inner port closes its oldest connection without a handshake once it has 128 of them, plus one per node. A frame from a peer with the token
is still limited only to 16 MiB: a paused node may complete it at any time.

**Tests.** `ConnectionLimitsTest.countsAnIncompleteRequestAsBuffered`,
`HttpServerTest.closesAnHttp2ConnectionWithAnIncompleteFrameOrHeaderBlock`,
`NettyTransportTest.closesTheOldestConnectionWithoutAHandshakeForANewOne`.

**Cost.** One copy of the remainder when a read ends within a message. Not measured.
