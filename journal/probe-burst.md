# The probe's burst made a healthy service unhealthy

Found by a model tester. A service with a concurrency limit of 10 and 12 kinds of request exited 3 at a tenth of its capacity.

**Cause.** The probe sent every kind at once, and repeated a shed request at once.

**Fix.** It sends one request at a time, and waits 500 ms before it repeats one.

**Test.** `ServiceHealthTest.probesAServiceThatShedsConcurrentRequests`.

**Cost.** A round takes the sum of its latencies instead of the longest.
