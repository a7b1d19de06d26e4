# A resumed follower deposed the leader on a slow link

Found by a model tester. On links of a few Mbit/s, bookings failed after a follower resumed from a pause.

**Cause.** The follower got 1,024 entries or 2,048 bookings per request, and each new booking sent the next batch without waiting. The heartbeats
to the other follower waited behind them on the leader's link for longer than the election timeout. The tests gave each connection its own link.

**Fix.** A follower that lacks committed entries gets one `CatchUpWindow` at a time. The window starts at 64, and doubles while that adds less than 25 ms to the
round trip. Latency and slow disks delay every size alike, so they do not limit it.

**Test.** `StoreSlownessTest.resumedFollowerDoesNotDeposeLeaderOnSlowLink`, of which two cases fail without the fix. A process's connections now share
its throttled link, and on that `catchesUpOverLinkOfOneMegabit` failed too.

**Cost.** Catching up takes five more round trips. Not measured.
