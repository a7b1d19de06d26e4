# Moving leadership for the callers

## Problem

Raft keeps a leader that replicates well and serves nobody. In release 0.1.0, a leader cut off from its callers lost
72,613 requests in 10 s, and one that was 100 times slower lost 3,791. The figures below are simulated at 45,000
requests/s. The callers' routing changed at the same time, so the differences from 0.1.0 are not this change's alone.

## Options

**Step down on a threshold.** Not built. No absolute threshold separates a slow leader from a slow store, and no control
may know the configured service time.

**Compare with the followers.** Chosen, with one rule per kind of fault. Both incidents now lose nothing, nor do a
leader's errors (5 to 100%), slow disk (100 and 400 ms), delayed links or a slowdown of 2, 4 or 10 times.

## What failed

| attempt | result | fix |
|---|---|---|
| Callers compare their ping estimate of the leader with a fresh reply of a follower | 9 or 10 transfers in 5 shards when a uniform delay ended, as the estimate was up to 280 ms old | Use the last search's round trip too: 0 |
| Six standard errors for every window | A 100-fold slowdown of a lognormal store went unseen: 400 bookings lost | Four, and six only for four samples: 116 |
| Reads and bookings judged apart | Five stuck workers often hold fewer than four of one kind: 22 to 28 bookings lost in three of five seeds | A rule for the mix: 0 |
| A follower reports only its own disk | With the third replica down, leadership left a slow disk that every commit still needed: 315 late refusals | Count the majority's disks, and serve reads during a transfer: 0 |

A tenfold slowdown of a lognormal store still loses about 30 bookings while the evidence accumulates.
