# A lost host, and its return

A run in which a machine died was `invalid`, so the failure that users fear most had no verdict. The runners met only at
barriers. They learned of a death up to a minute late and could not date it, and a restarted runner knew neither the run nor its clock.

## The protocol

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

The figures are in docs/several-machines.md. The chain is the default one, or at 450,000/s one with 17 nodes a tier and five shards. A power loss first
dropped all of the host's packets, so that no reset announced it.

The first version started a returning host's ten JVMs at once. With the disks it lost 1,351, 1,404 and 0 requests, and empty 0, 0 and 160. All were lost
in the 0.2 s before the nodes were ready, as sheds after a first attempt at the new gateway. The outage itself cost nothing. The nodes now start two at a time
on 8 cores, gateways last, as after a `restart` fault. The return takes about 7 s instead of 6, and seven valid runs lost 0 to 2 requests. Other changes
lie between the two builds, so the gain is not isolated. An eighth run was invalid: a generator on a surviving host fell 184 ms behind, and 3,162 requests were lost.

The first ten runs had no election. The last of four hosts never held a first leader, so four more runs took the power from host 1, which held two.

Three incidents still miss their targets, and nothing was tried for them:

- A host capped at 10 Mbit/s loses 4,166 to 6,087 requests, against a target of 1,000, with 10 to 14 elections against 5.
- A host without CPU lost 3,917 in one of two runs. The two episodes examined were sheds after a first attempt at its gateway, with 16 other gateways healthy.
- Six generator hosts cannot offer 450,000/s and the retries of a large outage. With a shard cut off, generators on all 17 hosts kept up. That is no remedy
  when 11 of the hosts have no CPU.
