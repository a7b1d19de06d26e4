# A proxy could cache seats

**Symptom.** Found by a model tester, from the headers. A proxy was free to store a response and serve it past the staleness bound.

**Cause.** No response had `Cache-Control`.

**Fix.** Every response of the rider API has `no-store`.

**Tests.** `HttpServerTest.forbidsCachingOfAnswersAndProblems`.

**Cost.** 25 bytes per response over HTTP/1.1, and 1 over HTTP/2.
