# A lost host, and its return

A run in which a machine died was `invalid`, so the failure that users fear most had no verdict. The runners met only at
barriers. They learned of a death up to a minute late and could not date it, and a restarted runner knew neither the run nor its clock.

## The protocol

The states now travel along a tree, and the observer is the first generator host; see [one command](one-command-verdict.md).

Each runner now sends its whole state to every other ten times a second: the run, the time since time zero, its open proposals, and
its decisions on the receiver's proposals. That replaced per-key announcements with acknowledgements, and dates a loss within 100 ms.

| option for a runner that returns | outcome |
|---|---|
| It only restarts its nodes and takes no part | Not built. Later faults on its nodes would be recorded and not applied, and a leader on it could never be a target |
| A coordinator sends it the schedule's state | Not built. It adds a second way to reach each state, and a host that must not fail |
| It runs the same sequence, and adopts the decisions that it missed | Chosen. It skips ended faults and shortens active ones |

The first version let a host adopt a decision at once. A test showed it passing a barrier before its own timeout for the dead host,
so it recorded no loss. A host now adopts nothing while another is silent and not yet lost.

Both sides of a partition lose each other, so the checker takes the view of the first host with a complete log. That is host 0,
which has a generator. The runners agree on the last outage 2 s before the planned end and go on if its recovery window is not
over. Otherwise an undeclared outage late in a run would leave too short a period, and no verdict.

A host that returned empty had also lost its log, and with it its replicas' query counts, so `amplification` was `unknown`. Host 0 now
records a copy of each replica's samples about twice a second, and the checker uses those that the originals lack.

## A live chain

`up` uses no barriers. Every host receives every node's samples, so the code for one machine finds leaders and prints the status unchanged,
and a replacement starts like a first start. Roles are resolved where the command is typed. Forwarding single operations, such as "pause this
node", was rejected: the node would stay paused if the sender died.

## Zones

Nodes are placed greedily, each in the zone that holds the least of its data. The smaller of the booking and cache tiers goes first, since a node of the larger one
then overlaps at most two placed nodes, and a third zone is always free. Without zones the placement is unchanged.

## On real hosts

The current figures are in docs/several-machines.md. The chain is the default one, or at 450,000/s one with 17 nodes a tier and five shards. A power loss first
dropped all of the host's packets, so that no reset announced it.

The first version started a returning host's ten JVMs at once. With the disks it lost 1,351, 1,404 and 0 requests, and empty 0, 0 and 160. All were lost
in the 0.2 s before the nodes were ready, as sheds after a first attempt at the new gateway. The outage itself cost nothing. The nodes now start two at a time
on 8 cores, gateways last, as after a `restart` fault. The return takes about 7 s instead of 6, and seven valid runs lost 0 to 2 requests. Other changes
lie between the two builds, so the gain is not isolated. An eighth run was invalid: a generator on a surviving host fell 184 ms behind, and 3,162 requests were lost.

The first ten runs had no election. The last of four hosts never held a first leader, so four more runs took the power from host 1, which held two.

Three incidents then missed their targets:

- A host capped at 10 Mbit/s loses 4,166 to 6,087 requests, against a target of 1,000, with 10 to 14 elections against 5.
- A host without CPU lost 3,917 in one of two runs. The two episodes examined were sheds after a first attempt at its gateway, with 16 other gateways healthy.
- Six generator hosts cannot offer 450,000/s and the retries of a large outage. With a shard cut off, generators on all 17 hosts kept up. That is no remedy
  when 11 of the hosts have no CPU.

## A cache node behind a saturated link

The capped host's gateway fills its link with answers, whatever the nodes do. Round trips were about 250 ms, with retransmissions. Riders' hedges reached
healthy gateways, but then waited for that host's cache nodes: while a cache node was slow, a read used only the store's idle capacity. A node that
keeps replying is pinged every 2 s, so it also counted as slow too late.

Each figure is one run. The last two columns are simulated: every cache node delayed for 10 s at half scale, and three pauses of 400 ms of a cache tier that evicts.

| rule for a slow node | lost under the cap | delay of 40, 150, 400 ms | pauses |
|---|---|---|---|
| Slow by ping; the lookup races a background load | 1,988 | 0, 0, 2 | 0 |
| Also slow by the age of the oldest open lookup. All rows below have this | 1,275 | 0, 0, 4 | |
| A background load first, and the lookup if that is refused | 1,198 | | |
| Down while a lookup is 30 ms older than the round trip | 815; 1,225 | 0, 0, 14 | |
| Down after 200 ms | | 0, 0, 3,317 | |
| Down after 30 ms | 456 | 2,761; 2,725; 3,300 | |
| Bypassed while the shard reports room, with no second try | | 1,446; 1,435; 1,566 | |
| A ranked load first, and the lookup if that is refused | 108; 78 | 0, 0, 43 | About 165 |
| The same, once it has been slow for the hold time. Chosen | 755; 733; 372 | 0, 0, 227 | 0 |

Bypassing at once is best under the cap, but it fills the store's queue during a short pause, and true misses are then shed. Waiting for the hold time costs about 500
requests under the cap. Marking the second try as a retry raised the loss at 400 ms from 6 to 181 in a shorter test, so it was left unmarked. That was wrong: a failing store then got up to 2.75 queries per request.
It is now a retry if the first load reached the store; the figures here and on real hosts predate that. The 227 are a known cost: with the whole tier
that slow, refused reads have little time left. Fills for a slow node go to the fallback, where they can be read; that was not measured alone under the cap.

On 1,200 random incidents (`search --vary all --scale 0.1`, 600 each from seeds 330000 and 340000), lost requests went from 825,037 to 820,417, lost bookings from 11,961 to 11,938,
and late failures from 257,286 to 239,899. Before and after, 150 broke a promise.

## A gateway's own shed

A rider does not retry a shed within its timeout, so a gateway that was short of CPU for 0.4 s lost requests while 16 others had room. Its event loop's sheds are now marked,
and a first attempt that gets one is retried at once. With busy loops on one of 17 hosts, a run without the rule lost 3,452, and three with it none. With 11 busy hosts it changes little:
1,287,273 without, and 951,000 to 1,199,000 with. The simulation rarely sheds there: 600 random incidents were identical, and 200 CPU limits lost 192,397 instead of 192,618.
Marking the sheds of a gateway's worker stage too lost 589 more requests and 138 more bookings in 600 incidents, and was dropped.

## Generators in a large outage

The generators that fell behind were on healthy hosts. Each had one thread for 50,000 requests/s, and the outage nearly doubles the attempts. On several hosts each now takes 25,000.
With 11 busy hosts, three of five runs then had a verdict, against none of two. In a valid one, each generator used about 77% of a core, on a host that was 30% idle. In the other two, one lagged by 254 ms.
Four extra hosts with only generators also gave a verdict, in one run, and lost 1,341,201. That option was not kept, since the threads were nearly as busy. Still fewer requests per generator were not tried.

Refusals in time are missed there: about 500,000 are late. The hosts without CPU hold two thirds of each tier, and their gateways serve four to five times slower. With a shard cut off, about a million
refusals are late too, by up to 490 ms; the cause was not traced.
