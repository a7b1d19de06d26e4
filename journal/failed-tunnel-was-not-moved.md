# A request whose proxy tunnel failed was not moved

Found by a model tester. With HTTPS through a proxy and one of two replicas down, 15 requests in 5 s failed with "Tunnel failed, got: 503", although they were never sent.

**Cause.** `HttpReply` took only a `ConnectException` or a connect timeout for "not sent". The JDK has no type for a refused tunnel.

**Fix.** That message with a 5xx status counts too. After a redirect, the outcome is still unknown.

**Test.** `HttpReplyTest`, which gets the exception from the JDK's client.

**Cost.** None known.
