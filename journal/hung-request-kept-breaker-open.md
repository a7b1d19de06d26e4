# A hung request kept a breaker open

Found by a model tester. Without a `timeout`, one request hung during an outage of 4 s. From 20 s after the recovery, 5,544 of 7,861 requests were still shed; now 0 of 7,850.

**Cause.** The breaker counts outcomes in start order, and waited for that request. Without a deadline it never became overdue, since its route had successes.

**Fix.** The count passes a request without a deadline once far later ones have overtaken it.
My first version passed every such request. `HealthyServiceTest` then shed 10% of a bimodal service, probably because its slow requests were counted as successes first and later as a run of failures. A request with a deadline is waited for, as before.

**Cost.** None is known. **Test.** `FailureBreakerTest.hungRequestWithoutADeadlineDoesNotKeepTheBreakerOpen` failed before.
