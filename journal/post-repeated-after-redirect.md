# A POST was executed once for each replica

Found by a model tester. With an `httpClient` that follows redirects, and a 303 to a server that was down, 20 POSTs made 60 orders.

**Cause.** Every `ConnectException` counted as "not sent", although the JDK's client also throws it for the second exchange of a redirect.
A 429 from that exchange likewise counted as a shed of the POST.

**Fix.** `HttpAttempt` wraps the body, and records whether the client has read it or its length. After that, a refused connection is an
unknown outcome. So is a shed after a redirect that changed the method. Treating every failure of such a client as unknown would have ended its failover.

**Tests.** `FailoverRequestFactoryTest.writeWhoseRedirectIsRefusedHasAnUnknownOutcome`. `clientThatFollowsRedirectsStillLeavesAStoppedReplica` guards the failover.

**Cost.** None known; not measured.
