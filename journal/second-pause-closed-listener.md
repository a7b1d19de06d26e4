# A second pause closed the listener of an idle gateway

Found by a model tester. One connection was opened in a pause of 0.6 s. In a pause of 0.8 s, 5 or 30 s later, 100 riders connected and booked. 68 of them were reset, and `/healthz` was refused.

**Cause.** `ConnectionAdmission` forgot a late connection only when it accepted a prompt one. Clients that keep their connections open cause no accept, so the second pause looked like a rising wait.

**Fix.** Two waits are compared only if the second connection arrived at most 200 ms after the first was accepted. The tester's script then got 201 for all 100.

**Test.** `ConnectionAdmissionTimingTest.forgetsALateConnectionOfAnEarlierPause`.

**Cost.** None is known.
