# After and during a hung disk

**Found by** a model tester, who froze the file system of a live chain. No booking was lost.

**After the disk returned, every booking was refused for a further 1/32 of the hang:** 15.4 s after 480 s, and 113 s after an hour. A leader pauses for that share of its last sync, so that slow replicas sync in phase, and nothing limited the pause.
It is now at most 250 ms. That changes nothing for syncs of up to 8 s, which covers every disk that the phase rule was tuned on.

**During the hang, each repeat of an open booking waited for its whole timeout,** while new bookings were refused in 4 ms. A repeat joins the open booking before the check for lateness, and every such repeat stayed in memory.
It now gets `outcome_unknown` at once, if a commit is predicted to miss its deadline and the open booking has already waited for longer than the repeat can. The prediction alone is that of a new commit. On a disk that is only slow, it would refuse
a repeat whose booking is about to finish.

**Test.** `HungDiskTest` has both.
