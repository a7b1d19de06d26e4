# A switch of the controls failed bookings on a healthy chain

Found by a model tester. In 24 switches on real processes, 37 of 14,083 bookings got 503 or 504.

**Cause.** A switch replaces a gateway's or booking node's service, which then knew nothing, as after a restart. It held calls for only
10 ms while it looked for each leader, and took a node that was silent for 18 ms as down. The other nodes are silent for that long
while they load the classes of the same switch.

**Fix.** The new service inherits the known leaders. A node that replied just before the switch gets the usual hold time (`RecentReplies`).
Inheriting only the leaders removed the 503s, but left 26 504s.

With both, the same script had no failure in its 16 switches to `on` or `off`. Six of 14,600 bookings still got 504 after a switch to `industry` or
`netflix`; that was not traced. Each figure is from one run on four cores.

**Test.** `ControlSwitchesTest.switchOfHealthyChainLosesNoBooking` fails without either part. A first version with an 8 ms delay did not fail.

**Cost.** One reading of the clock for each reply; not measured. The published rescue times were not remeasured.

## The remaining 504s

On four cores, 14 switches among `on`, `off`, `industry` and `netflix` failed none of 10,941 bookings. With seven processes, the riders and the command on two cores,
2 of 12 switches gave 18 of 20,675 bookings a 504, one of them a switch to `on`. Those that were printed came after 23 to 57 ms. That fits `failover`, which gives up on a silent
node in time for the 50 ms of a refusal, but it was not traced further.

A simulation shows one such case. A gateway stalls for 400 ms across a switch, and the booking node for 80 ms longer: 146 of 4,384 bookings fail, and none without the switch.
The gateway's own stall made the node's last reply too old for `RecentReplies`, so the node got no hold time. So did an idle period without `failover`, which sends no probes. A longer limit only moves the problem.

**Fix.** `RecentReplies` measures for how long a node has been called without a reply. A gap between two calls counts as at most 50 ms, so the caller's own stall or idleness is no evidence.

**Test.** `ControlSwitchesTest.switchOnBusyHostLosesNoBooking`, which was expected to fail.

**Cost.** A node that went silent and has since had fewer than seven calls gets one hold time after a switch. The clock is read for each call instead of each reply.

## One silent booking node of two

That was not the cause of all real 504s. With two booking nodes on two cores, 12 switches still gave 11 of 20,232 and 10 of 17,151 bookings a 504, against 10 of 15,381 before. In the traced run all ten ended together,
at most 40 ms after they were sent, at a switch from `industry` to `on`.

A simulation shows such a case: one booking node pauses for 80 ms across a switch, and the other stays healthy. Six bookings get a 504, against one without the switch. `RetryFilter` abandons a call to a silent node if its
hedge is denied or refused while another node is healthy, so that the refusal is in time, and a switch empties every retry budget.

Giving the gateway's new service the credit of one second of its answers left the six unchanged, and was reverted. The other booking node's budget and amplification limiter start empty too, which probably refuses the hedge;
that was not confirmed.

**Fix.** For 1 s after a switch, no call is abandoned for the sake of a timely refusal: it waits for its silent node, up to the hold time. That must include the calls of the retired service, or the simulation still loses two.
On two cores, 36 switches then failed none of 54,607 bookings. Two runs just before the fix had 8 of 16,312 and 0 of 13,384.

**Test.** `ControlSwitchesTest.switchWhileOneBookingNodeIsSilentLosesNoBooking`, which was expected to fail.

**Cost.** If a node really freezes in that second, the calls to it whose hedge is denied fail after the hold time instead of within 50 ms.
