# A resumed gateway executed expired bookings

**Symptom.** Found by a model tester. After a 6 s pause, all 1,433 expired bookings of an h2c client without `Request-Sent-Ms` were saved,
and the amplification was 1.30. On HTTP/1.1 keep-alive connections 800 of 800 were, half of them abandoned.

**Cause.** A whole backlog was dated by its newest byte. And `epoll_wait` returns nothing after `SIGCONT`, so an empty iteration consumed
the lag, and the next took its input for fresh.

**Fix.** A loop polls again after any wait of over 50 ms. Only the request that ends a socket's input gets the age of the newest byte; the
others date from the last time that the socket was empty. After a backlog of 32 KiB, so does the input of the next 50 ms, which waited in
the client. Interpolating by position would execute expired requests that came in a burst.

**Tests.** `NodeMainIT.refusesABookingThatExpiredWhileTheGatewayWasStopped`, `ConnectionLimitsTest.datesAnHttp2BacklogFromTheStartOfAPause`,
`ArrivalEstimatorTest`.

**Cost.** After a pause that exceeds the timeout, an h2c client without `Request-Sent-Ms` also gets 503 for the requests of the pause's end,
which had time left.
