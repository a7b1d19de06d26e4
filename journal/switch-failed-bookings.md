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
