# h2c riders shared one stream limit

Found by a model tester. A metastable service with 100 streams per connection was `recovered`, and collapsed without that limit. A
service with no capacity limit lost about 2,700 requests in a surge.

**Cause.** A generator kept one connection to each URL, and queued the streams over its limit. That throttled all riders' retries, and
the wait counted as the service's latency.

**Fix.** A connection carries one request at a time and is then reused, as with HTTP/1.1. Filling each connection to its limit was
rejected: riders would still share its flow control, and a server's limit on resets.

**Test.** `ServiceClientsTest.h2cRequestDoesNotWaitBehindAnotherRidersRequest`.

**Cost.** One socket for each open attempt. Speed was not measured.
