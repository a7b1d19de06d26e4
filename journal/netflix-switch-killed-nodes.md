# A switch to `netflix` killed every node

Found by a model tester. With `rider.timeout` under 500 ms, `controls DIR netflix` ended all nodes and exited 0.

**Cause.** The default `max_queue_ms` shrank with the timeout and `min_queue_ms` did not. Validation used other defaults
than the nodes, and a node's exit counted as its confirmation.

**Fix.** The default minimum shrinks too, and never exceeds the maximum. Every command validates each control set with
the settings that the nodes will get. A death during a switch gives exit status 3.

**Test.** `PeerPresetsTest.defaultsSuitEveryRiderTimeout`, `LiveCommandsIT.refusesControlsThatNodesWouldReject`.

**Cost.** With timeouts from 500 ms to 1 s, the adaptive algorithms have a lower default floor; not measured.
