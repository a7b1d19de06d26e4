# What a report of another history may change

## Problem

Hosts merged what they told each other by the higher value: booking counts, generations, resize versions. Nothing showed that a value belonged to this chain's history.
Model testers found these bugs, each with a script on real processes.

| bug | how it showed |
|---|---|
| A host that was down during a restore returned with its `repairs.json` | Every host discarded its healthy replica. 100 of 300 bookings were lost and sold again, or the shard stayed down |
| A copy that had run by itself had more bookings than the shard | Its mark replaced the right one, and it served. 100 of 200 were lost |
| A replica knew only the mark of its launch | It led two old directories, although every host had a higher mark. 100 of 200 were lost |
| A host that was refused as foreign | The serving chain adopted its resizes and added host, and stopped its only booking node |
| A host that was down while another was replaced with `restore` | It was refused as foreign for good, since the empty shard had a new id |
| An old `data/` beside a later `repairs.json` | `up` renamed the restored directories and served an empty shard. 200 of 200 were lost |

## Marks

A hash can be compared only at its own count, so no mark stands for another. A leader now gets a list: the mark that its host started with, those that running replicas have reported, and the stored one of each other host.
The runner sends the list whenever it changes, and a leader that lacks one stops at once.

| option | result |
|---|---|
| Every host's stored mark binds at all times | Rejected. One host with a copy's file would stop a healthy shard, which `HighWaterMarksIT` forbids |
| Stored marks bind until some replica has reported one | Rejected on paper. A host that was cut off reports an old mark, and would then ignore the right ones of the two that restart |
| A host raises its mark only once a replica has confirmed the old one | Rejected on paper. It takes three polls, so the saved mark would be 0.6 s old |
| **Stored marks bind while the shard has no leader, and a host that has seen a leader stops sharing its own** | Chosen |

Another host's stored mark is never saved. So after a start with one host's wrong marks, the operator corrects that host only, and the message names it.

A deposed leader can hear of its successor's mark before it hears of the successor. It stops, but reports a conflict only after 2 s, since that message advises a restore.

## Locations

| option | result |
|---|---|
| A host that hears of a later restore drops its repairs | Rejected on paper. The restore may be that of an empty replacement, and the others would forget where their replicas are |
| Take each replica's location from the directories that the hosts have | Rejected on paper. A host that has lost its disk would hand its replica back to a retired machine |
| A host's knowledge, once confirmed, overrides all files | Rejected on paper. A host that was cut off during a move would make the others forget it when they restart |
| **A leader's locations override everything. Files count only for a shard that has had no leader for 3 s, and are then not saved** | Chosen |

`ReportFilter` decides that for every report, and also drops those of another chain or from before a restore. The checks of single fields are gone.
Running nodes only adopt higher generations. So a host that knows more than the chain rewrites its files and starts again, in the same process. Lowering an address in place would have needed a second path through every node.

Each host also learns a generation from its own replica's log. Before, only the new replica's host reported it, and if that host was lost first, a replacement needed its `repairs.json`.

A replaced directory is now set aside only once the leader hears from every member. If a start would leave a directory unused and no mark protects its shard, `up` exits 2.

## Restores

A restore keeps the ids of the marks that it voids, so a host that missed it is still known as the chain's. It can also cover one shard. Before, accepting one shard discarded the marks of all.
No rule could choose the shard by itself, since one machine holds them all, so this needed the option `--shard`. `high-water-marks.json` has format version 2 for both.

## Who exits

A host that started first on another chain's directory made the healthy ones exit, since each ended at its first contradiction. A model tester found that in the new code, and 0.5.0 did it too.
A host now exits only if the other chain serves, or has at least as many hosts once all those with a replica have replied. See `ForeignHostsTest`.

The same tester then lost 100 of 200 bookings with the first version of the filter. A copy was restored as a drill and served, and later one host of the real chain started on it.
Its restore was the latest, so the three serving hosts took themselves for outdated. A restore under which a shard has already run now counts only from a host that serves, or from most hosts of a chain that starts.
Requiring a serving host alone was rejected on paper: with `replicas: 1`, the chain cannot serve without the host that missed the restore.

Two smaller finds followed. A copy that had only been resized, or had retired a host, still changed the serving chain. A host that joins one now gives up whatever it knows beyond it, except the hosts of its `--added-hosts`, since that is how a host joins.
And a repaired host that returned after its own `restore` was refused for its unused directory, because no mark was left. A leader now suffices there.

A further model tester lost 100 of 200 bookings again: an empty host took the copy's restore, and the two outnumbered the first real host that they heard. An empty host now follows the same rule, and the majority is of all hosts. That fix [had two bugs of its own](hosts-that-waited-or-miscounted.md).

## Cost

A leader compares a few hashes five times a second. A returning host with another history starts twice.

## Checks

`RandomOperationsIT` passed six seeds of five or six steps on four hosts: moves, lost hosts, copies that run by themselves, wrong directories and restores. It has no resizes, and it missed the restored copy above.
Directories with 9,000 bookings that each of the five releases wrote before a SIGKILL, with one and with three replicas, opened with every booking. So did the backups of 0.5.0, the first release that has them.

**Tests.** `OtherHistoriesIT`, `RandomOperationsIT`, `ReportFilterTest`, `KnownMarksTest`, `ChainMarksTest`, `MarkGuardTest`, `RepairCoordinatorTest`.
