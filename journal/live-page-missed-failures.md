# The live page was green while riders failed

Found by a model tester. Under an `error` fault on the gateways, 50 of 56 reads got 503 and the page said "answers every request".
`gateway_rate` left those requests out, and a `kill` was drawn as ending at its start.

**Cause.** Injected errors and throttles reply before the gateway counts a request or a failure. The band used the recorded end of the kill.

**Fix.** Both are counted. A kill's band lasts until its nodes are restarted. A `delay` on a gateway is
added after its answers are counted, so the page now says that replies are late.

**Test.** `LivePageAgreementTest` compares the page with riders' goodput, for each fault type with a duration on each tier.

**Cost.** None known.
