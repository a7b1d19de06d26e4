# A resize that was not saved, or not yet restored

**Found by** a model tester.

**On a full disk, `scale` exited 0.** `cluster.json` kept the stopped gateway for good, and the next start undid the resize. Each file was written once per change, and the error went to the log or was put down to a node that no longer existed.
`RetryingWriter` now repeats both writes every second, and `scale` exits 3 and says that the size is not yet saved. Refusing the resize was the alternative, but a full disk is no reason to deny a chain more nodes.

**A restarted host said that it served, with the scenario's original gateways in `cluster.json`,** for 4 s. Those could all be on a stopped host. The saved size is applied as a resize, and with several hosts nobody waited for it, because
that could take 30 s for a silent host. A resize no longer waits for one, so the start now waits for the gateways' resize. It costs such a start the seconds of that resize. Starting from the saved membership would cost nothing, but every host counts
versions of the membership from the initial one, and the start-up checks use the initial gateways.

**Tests.** `WholeChainCommandsIT.resizeThatCannotBeSavedSaysSoAndIsSavedLater` and `restartedHostListsOnlyTheGatewaysOfTheLatestResize`.
