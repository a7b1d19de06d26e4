# Two machines of one replica each had a majority of five

Found by a model developer, while arguing the safety of [confirmed openings](store-duplicate-of-five.md#an-opening-that-names-no-accepted-predecessor). In simulation, both sides of a partition sold seat 0.
It was not shown on real processes, and no random schedule had found it.

**Cause.** Machines X and Y run as one replica, and are in their gates at once. X's witnesses are C, D and E. Y's, later, are A, D and E. Only D and E then know that X is superseded,
so A could still accept X, which made X, A and C a majority beside Y, D and E. A accepted X in two ways:

1. After X's gate had opened, because it named Y as a predecessor. C had superseded Y, which does not keep Y's gate from opening.
2. In X's gate, which then opened on a delayed reply from before Y's start.

**Fix.** A gate's probes name the incarnations of its replica that the replies have listed as superseded, and the receiver refuses them from then on. The gate already needs a second reply
from each witness, so every witness has that list before it opens. That closes the first way.

A reply lists only 8 superseded incarnations, so the second way remained if Y's machine restarted 12 times. A probe now names the incarnation that its sender accepts, and the first time that
a gate hears of one, it discards its second replies. So X can open only on acceptances that follow Y's start, and X is then the latest entry in the lists of D and E.

Both rules only refuse or delay, and neither applies to three replicas, where no majority has a replica that missed a gate.

**Limits of the argument.** It assumes at most two machines for a replica, and that D and E do not both learn of 8 older incarnations between accepting Y and replying to it.
Ordering incarnations by ballots, as Paxos does, would need neither. That was not tried, since it changes every gate. The Spin model has one process per member, so it does not cover this.

**Tests.** Each test of `ConcurrentGatesOfFiveTest` fails without one of the two rules. `MembershipTest` covers the list.
With both rules and the confirmed openings, 20,000 new seeds of all schedules passed, 14,100 of them with five replicas.

**Cost.** A probe has 10 more bytes, and up to 320 more from a gate of five. Such a gate can take another round trip for each incarnation that it hears of late.
