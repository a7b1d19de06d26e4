# Every host sent the whole load

**Found by** model testers. `up --hosts --load 200` on three hosts served 600 requests/s while `status` said 200. With `national-release` on 12 hosts, each started the generators of the whole rate and ran out of memory.
`load 0` through another host exited 0, while seats were still being booked.

**Cause.** The load was state of one host, in a product whose commands cover the chain.

| option | verdict |
|---|---|
| One host sends everything | No. One machine cannot send the full rate, and the load ends with that host |
| Fixed shares of the keys, as in `run` | No. Killing a host is what people do to a live chain, and its trains would then get no request |
| **Equal shares of the rate, over the hosts that reply** | Chosen |

The rate is versioned and spread in the reports, as the control set is. `--load` has the lowest version, so a host that restarts with it does not undo a later `load 0`.
A host without a majority keeps its own share, since otherwise both sides of a partition would send the whole rate. Hosts count as soon as they reply, and not once they serve: at a start, the first host to serve would else send everything.

Each host's riders are a uniform sample of the load, so its page multiplies their counts by the number of shares. Sending every generator's latency histogram to every host five times a second would be exact, and was not built.

The load also paused for about 3 s at the first `scale` after a host had joined, since the generators were killed before their successors started. They are now replaced at the join, and the old ones send until the new ones are ready.

**Test.** `WholeChainCommandsIT.loadIsTheRateOfTheWholeChain`.
