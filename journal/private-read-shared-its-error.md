# A private page's 5xx reached other addresses

Found by a model tester. A coalesced route answered with `Cache-Control: private`, and limited one address with an unmarked 503. Of 100 concurrent reads from other addresses, all got that 503 and its body.

**Cause.** A 5xx is as public as its read's last answer, and public before the first. Only answers that could be shared were recorded, so a private read never had one.

**Fix.** Every response below 400 is recorded. One that cannot be shared is not public.

**Cost.** If a public page sets a cookie once, its reads are coalesced only by address until its next public answer. Private reads of different addresses no longer wait for each other.

**Test.** `CoalescingTest.failureOfAPrivateReadReachesNoOtherAddress`, which failed before.
