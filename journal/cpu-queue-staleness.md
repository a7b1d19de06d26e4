# Reads waited for CPU past `max_staleness`

Found by a model tester. With a 10 s timeout, a gateway that was out of CPU queued reads for 4 s and then refused them as stale.

`EventLoopQueue` knew only the deadline, whereas a stage with workers also knows the staleness bound. It now takes a longest useful wait, which the chain
sets to 60% of `max_staleness`. The rest covers the age of a relayed feed. Simulated, the tester's surge loses 2,523 requests and recovers, against 293,606 and a collapse.
It still has 21,604 late failures, against 794,214.

The test is `ControlFeedbackTest.readsWaitForCpuNoLongerThanMaxStaleness`.

Cost: a burst that would have waited between 1.2 s and the bound is shed. Nothing changes at the default timeout.
