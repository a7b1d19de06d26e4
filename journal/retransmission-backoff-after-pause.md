# Ordinary h2c clients stayed cut off after a gateway's pause

**Symptom.** Found by a model tester. A minute after one of two gateways had been paused for 140 s, goodput was 50%.

**Cause.** The full socket dropped a segment, and the client's retransmission timeout doubled throughout the pause. Only the testbed's own
clients reset such a connection.

**Fix.** After a backlog of 32 KiB that is over 1 s old, the gateway sends a `PING`. If the connection then is silent for 1 s with no
executing request, it sends `GOAWAY` and closes, so that the client reconnects.

**Tests.** `ConnectionLimitsTest.closesOnlyTheSilentOfTwoConnectionsThatFilledTheirSocketsDuringAPause`. `SocketsTest` covers the clients'
reset; it forces the drop by shrinking the receive buffer.

**Cost.** A client that is itself paused in that second has to reconnect.
