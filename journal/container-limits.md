# An exhausted container was a valid host

**Found by** a model tester, by reading: the host's samples came from `/proc/stat` and `MemAvailable`, which ignore a control group's limits. A run that had used up its CPU quota could give any verdict.

**Fix.** `ControlGroups` reads the process's groups and their ancestors, in both versions. A sample's utilization is at least the share of periods in which a group was throttled. Its available memory is at most what the tightest limit leaves.

| option | result |
|---|---|
| The JDK's `OperatingSystemMXBean` | Not built. Its free memory counts cached files as used, so writing a history would exhaust any container |
| CPU time over the quota | Not built. It needs other files in each version, and two hierarchies in version 1 |
| Throttled periods | Chosen. `cpu.stat` has them in both versions, and a throttled period is one that used the whole quota |

**Cost.** A few file reads a second. Other containers' load on the allowed cores still counts, since it can starve this one.

**Test.** `ControlGroupsTest`, on files of its own making. I created no control group.
