# An idle gateway shed most of a deep pipeline

**Symptom.** Found by a model tester. 70% of 1,500 pipelined reads got 503.

**Cause.** They execute one at a time, and each one's timeout counted from the arrival of all.

**Fix.** A request without `Request-Timeout-Ms` begins no older than its predecessor began. So a pipeline that waited through a pause still
expires.

**Tests.** `HttpServerTest.chargesThePipelineWaitOnlyToARequestWithItsOwnTimeout`.

**Cost.** Such a request may execute more than `rider.timeout` after it was sent.
