# A client's clock could end a gateway, or shed a connection

**Symptom.** Found by a model tester. Eight reads with `Request-Sent-Ms` from two clocks, then one metrics scrape, ended the process. One
value that was 2 s ahead made an idle gateway shed its connection for a minute. Two riders behind nginx caused both.

**Cause.** The smallest difference between read time and send time was taken as the connection's clock offset, with no bound on the
resulting age. Ages of decades overflowed a counter, and the Prometheus library throws on a negative one.

**Fix.** `ArrivalEstimator` knows the range in which a request can have arrived. A send time only chooses within it, and one that lies over
50 ms outside is ignored. Hours of collapse can overflow a counter too, so Prometheus sees a reset, and the checker subtracts before it
converts to floating point.

**Tests.** `HttpServerTest.datesNoRequestBeforeItsConnectionWhateverTheEarlierSendTime`, `ArrivalEstimatorTest`, `PrometheusFormatTest`,
`CounterOverflowTest`. They replace two tests that required an age of 60 s on a new connection.

**Cost.** A delay in the network or in the client no longer counts against the deadline, unless the gateway's full socket caused it.
