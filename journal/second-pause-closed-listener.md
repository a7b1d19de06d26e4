# A second pause closed the listener of an idle gateway

Found by a model tester. One connection was opened in a pause of 0.6 s. In a pause of 0.8 s, 5 or 30 s later, 100 riders connected and booked. 68 of them were reset, and `/healthz` was refused.

**Cause.** `ConnectionAdmission` forgot a late connection only when it accepted a prompt one. Clients that keep their connections open cause no accept, so the second pause looked like a rising wait.

**Fix.** Two waits are compared only if the second connection arrived at most 200 ms after the first was accepted. The tester's script then got 201 for all 100.

**Test.** `ConnectionAdmissionTimingTest.forgetsALateConnectionOfAnEarlierPause`.

**Cost.** None is known.

**Still open.** Another model tester began the second pause 10 ms after the first, and 68 of 100 connections were again reset. Gaps of 0.1 s and more gave none.
An attempt compared two waits only if the second connection arrived before the first was accepted. That failed three tests of `ConnectionAdmission`, two of which require it to close on rising waits, and was undone.
`forgetsALateConnectionOfAPauseJustBefore` is expected to fail.
