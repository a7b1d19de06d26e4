# The delay of an unused booking node excused refusals

Slow refusals now name their route, which closes the open case below: see route-of-an-attempt.md.

Known from exemptions.md. In its first second, a delay on one booking node added up to 250 ms to the bound of any number of refusals,
even if that node got no request.

**Fix.** The limit of one refusal for each request of that node now also applies before detection.

A refusal that is prompt only through a node other than its key's home, because the home was busy, now makes the promise `unknown` and counts as a late failure.

**The home node.** A gateway may also bypass a delayed home node. Take two runs in which that node serves some requests. In one, an
attempt passes it and is refused at once. In the other it goes elsewhere and is refused 200 ms late, while another attempt passes the node.
Riders record the same. A checker that passes the first passes the second, and failing both fails a correct chain. Only the gateway knows, and
the checker trusts no node to excuse itself. exemptions.md has the alternatives that were tried.

The checker passed both, which was a false pass of the second. It now says `unknown` for both: a refusal is prompt only if delays explain it through every booking node.

**The first second.** The keys of a faulted booking node were still exempt for up to 250 ms, whichever node they used. The same two runs show that
the record cannot narrow this, so such a failure is now `unknown` too. The fear was that no kill or pause of a booking node would pass again. But a gateway retries
elsewhere, and none of 240 searched incidents (`--vary all`, scale 0.04, from seed 8300000) was inconclusive. With controls on, simulations of `machine-loss`, `booking-bottleneck`,
`isolated-booking-node` and ten random faults pass at scale 0.2. Four cases of `ExemptionTest` went from `PASS` to `UNKNOWN`.

**Test.** `ExemptionTest.addsNoUndetectedDelayOfBookingNodeThatGotNoRequest`, `addsNoDelayOfBookingNodeThatOnlyOtherAttemptsUsed` and `addsNoDelayOfHomeNodeThatTheAttemptBypassed`.
`exemptsNoAttemptThatBypassedItsHomeNode` covers the first second.

**Cost.** A correct chain that refuses late through one faulty booking node exits 3. No shipped scenario delays one booking node.
None of 100 searched incidents with delays, surges and slowdowns became `unknown`, on two booking nodes at scale 0.04.

**Open.** A model tester restarted one booking node while bookings overloaded the store. On real processes 70 failures made `shed_latency` unknown, so the run exited 3, where it had passed.
Bookings that wait at the store are not retried elsewhere in time. The record cannot decide them: as the two runs above show, an attempt that bypassed the node leaves the same record, and passing one passes both.
`ExemptionTest.passesAFailureThatWasInFlightAtARestartedBookingNode` is expected to fail.
