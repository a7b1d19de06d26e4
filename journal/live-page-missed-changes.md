# The live page missed resizes and other hosts' faults

**Found by** model testers, in a browser.

| how it showed | cause | fix | test |
|---|---|---|---|
| After a `scale` and a restart, the page stayed green while an added gateway was dead, and called a smaller chain degraded | The saved sizes are applied before the recording starts, which drops their events | Each node's presence is recorded at the start | `WholeChainCommandsIT.pageWatchesTheNodesOfARestoredResize` |
| A fault on another host's node was on no page but that host's | The page read only local events | It also takes the labels that `status` prints from the reports. A fault that ends within 0.2 s can be missed | `WholeChainCommandsIT` |
| A `kill` stayed active after the repair that ended it | Only a restart ended it | A rebuild and a removal end it too | `LiveStatusTest` |
| A double click on Inject applied the fault twice | Each click submitted the form | The second click of a double click is ignored. Disabling the button during the request would not help, since most faults apply between the two clicks | `CollapseOnDemandIT` |
| A drag froze the charts with no sign of it | It zooms to a fixed range | A notice gives the range and the way back | `CollapseOnDemandIT` |
| A count of 10000000000 gave a 500 | A request that could not be decoded counted as a failure of the chain | It is a 400 with the reason | `CollapseOnDemandIT` |
| The rate `5,625` was refused, although it is printed that way, and 0.4 was confirmed as 0 | | Commas between thousands are read, and small rates keep three digits | `LoadRateTest` |
