# The reset after a long pause failed the attempts since the resume

Seen in the runs of [several-machines.md](several-machines.md). With two gateways, 7,000 requests/s and uncooperative riders, each gateway was paused for 10 s. After one of the pauses, 524 attempts that
were sent to the resumed gateway ended as `connection_error`, after about 107 ms.

**Cause.** The paused gateway's full socket had dropped a segment, so the generator's connection was in retransmission backoff. It went on writing calls into that connection, and the reset that ends
the backoff failed them all.

**Fix.** `Http2ClientSession` writes no call while TCP is in backoff. The first input from the gateway resets the connection, and `RpcClient` sends the unwritten calls on a new one, with their original send times.
Calls that were written still fail. The same run then passed `shed_latency`, and lost 64,470 requests in the pauses, against 64,526.

**Test.** `RiderHttpClientTest.resendsUnwrittenCallsWhenAResumedGatewaysConnectionIsReset`.

**Cost.** One system call for each read while a connection is in backoff. A backoff counts from the third retransmission, so a drop in the last 1.4 s of a pause delays attempts by up to 0.8 s instead.
