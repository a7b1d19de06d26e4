# The advertised capacity counted the keys of lost booking nodes twice

A model tester's simulated chain lost a zone and a machine, and then advertised 13,688 requests/s while it answered 45,000 without loss. It had advertised about 38,000 before.

**Cause.** The refill bound multiplies the keys of a few booking nodes by the size of the tier. That size included the lost nodes, whose keys the sampled nodes had taken over. With half of the nodes lost, the model had twice the keys to refill.

**Fix.** The size is now that of the running nodes, estimated from the share that replied to the survey. A chain that loses three of six booking nodes advertised 20,500 before the loss, and 9,000 after it. It now stays at 19,000 to 21,300.

**Cost.** For a few seconds after a loss, the survivors have not yet counted their new keys, and the bound is too high by up to the lost share. The capacity that saturates the busiest node still limits it.

**Not fixed.** A gateway keeps its last unsaturated survey while the chain is saturated. With a fault at 3 s and 24 gateways, that was a survey of the warm-up for some, and they advertised a third of the answered rate for 15 s.
Renewing it at twice its capacity instead of ten times ended that, but [advertises a surge](advertised-capacity.md#an-estimate-from-a-nearly-idle-chain) sooner, and was not kept.

**Test.** `AdvertisedCapacityTest.doesNotFallWithTheLossOfBookingNodesThatAreNotTheLimit`.
