# One stale route sent a replacement back to its gate without end

Found by a model tester, on real processes. [Confirmed openings](store-duplicate-of-five.md#an-opening-that-names-no-accepted-predecessor) caused it, and no release had it.
One follower of five still reached a replaced machine. Each of the two machines began 19 gates in 29 s, and with two other replicas paused, 0 of 229 bookings succeeded. No booking was lost.

**Cause.** The follower accepted the old machine in its gate, which superseded the replacement. That passed its gate again, and two others confirmed its opening, so the follower superseded the old machine.
That one started over, and the follower accepted it again.

**Fix.** A follower counts confirmations only after its probes of the member's address have had no reply for 1 s. So it keeps the old machine while that answers, as it did before openings were confirmed.
The rule only discards confirmations, as a lost reply would, so the safety argument of `UnconfirmedOpening` stands. A shard of three relays no openings.
Undoing the confirmations would have brought back two outages that need no second machine.

**Tests.** Both tests of `StaleRouteOfFiveTest` fail without the fix. In the tester's script, each machine now begins one gate while the route is stale, and every booking succeeds, also with two replicas paused.
With the fix, 20,000 new seeds of all schedules passed, 14,100 of them with five replicas.

**Cost.** A confirmed opening is accepted up to 1 s later. While the route is stale, the follower probes all others every 25 ms, and counts toward no majority together with the replacement.
