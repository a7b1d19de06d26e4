# A resumed follower deposed the leader on a slow link

Found by a model tester. On links of a few Mbit/s, bookings failed after a follower resumed from a pause.

**Cause.** The follower got 1,024 entries or 2,048 bookings per request, and each new booking sent the next batch without waiting. The heartbeats
to the other follower waited behind them on the leader's link for longer than the election timeout. The tests gave each connection its own link.

**Fix.** A follower that lacks committed entries gets one `CatchUpWindow` at a time. The window starts at 64, and doubles while that adds less than 25 ms to the
round trip. Latency and slow disks delay every size alike, so they do not limit it.

**Test.** `StoreSlownessTest.resumedFollowerDoesNotDeposeLeaderOnSlowLink`, of which two cases fail without the fix. A process's connections now share
its throttled link, and on that `catchesUpOverLinkOfOneMegabit` failed too.

**Cost.** Catching up takes five more round trips. Not measured.

## With latency, the follower never caught up

Found by a model tester. Behind 2 Mbit/s and 400 ms, under 900 bookings/s, an emptied follower's lag grew by 180 bookings/s.

**Cause.** The window was worth at most 50 ms of the link, once per round trip, which was less than the new bookings.

**Fix.** It also grows to twice what the leader commits in the shortest round trip. Without latency, that is less than the smallest window.
On real processes, the same case then went from a lag of 16,174 to 280 in 40 s. In a run on overloaded cores, with four elections, the lag grew for 25 s, and then fell by about 480/s.

**Test.** `StoreSlownessTest.followerBehindSlowLinkWithLatencyCatchesUpUnderLoad`.

**Cost.** With such latency, a batch can delay the heartbeats by over 50 ms again. A link with less than twice the bandwidth of the new bookings may still not catch up.
