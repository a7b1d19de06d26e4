# At its connection limit a gateway refused without a reply

**Found** by a model, reading the server. With 4 s of delay on the booking node and a 30 s timeout, 11,000 bookings were sent on one HTTP/1.1 connection each.
8,192 got 201, and the other 2,808 connections were closed. Their riders could not tell whether the booking had executed.

**Cause.** A waiting HTTP/1.1 request holds its connection. Once all 8,192 did, none was left on which to refuse. Admission does not prevent that, since the waits fit the timeout.

**Fix.** A gateway holds 9,216 connections, of which HTTP/1.1 requests may keep eight ninths waiting. Further ones get 503 `shed`, with any controls, and `/healthz` is answered.
The same load now gives 8,192 times 201 and 2,808 times 503 (real processes, one run each).

**Test.** `ConnectionReserveTest`, which timed out without the fix.

**Cost.** Up to 1,024 more descriptors. Where the limit on open files decides, a ninth fewer requests can wait.

## Under a `delay` fault

Found by a model tester. With a `delay` on the gateway, connections past the limit were still closed without a reply.

**Cause.** The fault holds a response in the gateway, so each delayed refusal kept a connection of the reserve. On a slow network it would have left, and its connection could be closed.

**Attempt, undone.** While over half of the reserve was in use, the responses to new HTTP/1.1 requests skipped the injected delay. All five excess requests of the test then got 503.
But that softened the fault. With a delay beyond the riders' timeout, a refusal that should have been a timeout arrived at once, so a run could hide late failures.

**Still open.** A process can hold a delayed response only while it holds the connection. A larger reserve would only move the limit.
`ConnectionReserveTest.shedsExcessRequestsWithAReplyWhileResponsesAreDelayed` is expected to fail.
