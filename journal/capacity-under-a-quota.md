# The advertised capacity under a CPU quota

## Problem

Found by a model tester. A gateway with 0.1 cores advertised 17,000 requests/s, and answered 57% at 80% of that. Consecutive readings at one load were 33,425 and 781. CPU counted only once a loop was half
busy, which a loop with a tenth of a core is only while it is throttled.

## Fix

A node reads its tier's `cpu`, as a process reads its control group's quota. Its utilization is its loop's busy time divided by that quota, at any load. CPU time per request only falls with load, so the
result is a lower bound. A `cpu_limit` fault stays invisible until it throttles.

The first version read 233/s for 14 s while 500/s were answered. The first survey had found a gateway that was saturated by compilation, and that figure capped all later ones. Only an unsaturated survey
now sets the cap.

On real processes at 500 requests/s, the last six readings were 425 to 495, and 80% of their median was answered in full. `eightyPercentOfItIsServedByAGatewayWhoseQuotaWasUnused` was expected to fail, and passes.

With a `cpu_limit` fault, one seed's mean reading was 12% above the answered rate, because a saturated gateway also answers hedges twice. A saturated chain now advertises 95% of its answers.
Another seed then read at most 824 while 3,790 were answered. I guessed that a low cap had latched, and a rule against that changed nothing. Most surveys had timed out on
the throttled gateway's own report, and advertised 0. That report now has 2 s.

## Cost

The figure is far too low at a low load, because polls take most of the CPU there. Separating their cost would need measurements at two loads, and a wrong split would err on the high side. It was not built.
