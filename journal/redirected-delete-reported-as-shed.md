# A redirected DELETE was reported as a shed

Found by a model tester. A server executed 20 DELETEs and answered each with a 302 whose target shed. The caller got 429 for all.

**Cause.** An unchanged method was taken for a 307. On 301 and 302 the JDK changes only POST.

**Fix.** `HttpAttempt` reads the statuses of the previous responses. After a 301, 302 or 303, a write's outcome is unknown.

**Test.** `FailoverRequestFactoryTest.redirectedDeleteIsAShedOnlyIfItWasNotExecuted`.

**Cost.** Such a write is retried only with an `Idempotency-Key`. Speed was not measured.
