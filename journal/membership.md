# A membership with a version

## Problem

Every node computed its peers from `Topology`, five counts that were fixed at its launch. A key's cache node was
`hash * count >> 32`. So no node could join or leave, and a change of the count from 16 to 20 would have given 87% of the keys
another node. About 110 places in the code did arithmetic on node indexes.

The design had to allow nodes at new addresses, serve while no change can be made, survive the loss of any host, never give a
stale read from an old version, and leave room for each node to talk to only a few nodes of the next tier.

## Who decides

| option | for | against |
|---|---|---|
| A Raft group, or one store shard, holds the membership | One order of changes | No change while that group lacks a majority, which is when one is most needed. Polls or watches from every node |
| Gossip between the nodes (SWIM) | No coordinator | Traffic on every node for as long as the chain runs, and a second failure detector beside `failover` |
| **Each host's runner computes the versions, and gives them to its own processes** | No new traffic, and no leader | Nodes of different hosts have different versions for a moment |

The last works because nothing that is promised needs agreement. Any gateway or booking node can serve any key. A cache entry is
served only with a proof of freshness that comes from the store, whoever holds the entry and whatever it believes of the tier.
A node with an old version costs a miss or a retry. So there is no fencing, no lease and no epoch in a request. The store is the
opposite case, and keeps its replicas in its own log. The two share only `SetAddress`, a hint that says where a node index now is.

The first guess was that a moved key needed an invalidation at its old node, as it would with memcached. It does not, since the
change feed updates every copy.

## How nodes are named

| option | result |
|---|---|
| Renumber the nodes at each change | Every event, fault and sample would need the version of its index |
| Append an index for each new node | Two hosts must agree on the order of their changes |
| Size the topology for the largest counts, and mark nodes inactive | Every prediction, preload and sizing rule would have to skip them |
| **Spare slots after the store's indexes** | Code that means the initial chain did not change. A name such as `cache-19` has one index on every host |

The price is that a tier's largest count is fixed at the start. A scenario states it anyway.

## Which keys move

A booking node and a cache node each own one range of the same hash, so a booking node needs about two cache nodes. That
alignment is what bounds a node's peers, and the usual consistent hashes destroy it.

| scheme | keys moved, 16 to 20 | largest share over the mean | cache nodes of one of 8 booking nodes, at 16, 20 and 32 |
|---|--:|--:|---|
| Even ranges | 87% | 1 | 2, 3, 4 |
| Ring, jump or rendezvous hash | 20% | About 1 | 16, 20, 32 |
| Linear hashing | 12.5% | 1.25, and up to 2 | 2, 2 to 4, 4 |
| **Random Slicing** (Miranda and others, 2011) | 20% | At most 1.03 | 2, 3, 4 |

The first three rows are calculated, not built. Random Slicing makes each node give up its surplus and moves nothing else. It also
starts from any ranges, so version 0 is exactly the old placement, `aligned` included.

Its weakness is that ranges multiply. Two rules bound them: a node keeps its largest ranges, and no range is cut to less than an even
share divided by 32 times the count. A node that is added alone must take a little from every sibling if shares are to stay even, and so
talks to every booking node. Only larger steps keep the peers few.

The ranges depend on the order of the resizes, so they travel in the value. Computing them from the count alone was considered: from
31 to 32 nodes, starting at 16, it would move about a quarter of the keys where 3% suffice.

A lookup is one table read and usually one comparison (`RangeTable`).

## How a node adopts a version

A switch of controls replaces a node's whole service. Doing that for each version would empty its near cache and retry budget nine
times per change. Instead the service gets an immutable `KeyRouter`, keeps the connections that it has, opens those of the *next*
version ahead of time, and closes those of former members one rider timeout later. Relays of the change feed and the survey of
capacity follow the members.

## Subsets of the next tier

A caller's subset can be derived from the value with no further state: the owners of the ranges that overlap its own
(`HashRanges.listOverlaps`), which is how a booking node already picks the cache nodes to connect to. Gateways have ranges too, of
riders. If riders' requests were sent to the gateway that owns their key, the same overlap would bound the booking nodes of a gateway.

## On several hosts

In a run, every host executes the same actions. Two agreements per change suffice: which of the candidate slots have a host, and that the new
processes have started. With `up`, the host that gets `marisol scale` chooses the ranges, and they travel in the hosts' reports, where the highest
version wins. Sending only the count was rejected: a host that missed one change would compute other ranges for good.

A spare has a fixed host. Moving a spare off a lost host would need an agreement on its address, while skipping it needs none. So the members of a
tier are a set, and their names may have gaps.

## A host at a new address

The host list is part of the token, and fixes the ports and the host of every slot. So the list of the first start stays as it is, and `--added-hosts` follows it.
A new host names itself in its first request for a report. The list only grows, so the longer one wins.

| where a new host's nodes go | result |
|---|---|
| Each resize says which host each slot is on | Rejected on paper. A host that missed a change finds a running slot on another host, and must stop and start it in step with the others |
| **The last 64 slots of each tier belong to the next 16 hosts, four each** | Chosen. The host of a slot is still a function of its index, and only the address arrives late |

Replicas needed nothing but a longer list of zones, since a generation already names its host. Two hosts that join with one index at the same moment can each convince some hosts, so they must join one at a time.

Later, `JoinOrder` removed that rule. A host that joins names itself only to the first host that replies, and starts no node until a report lists it; the others hear of it from that host. Consensus on the list would also cover two joins on different
sides of a partition, but no host could then join a chain that has lost half of its machines, which is when one is needed. The cost is 3 s at a join while host 0 is down. `JoinOrderTest` fails if a candidate names itself to every host.

## The autoscaler with `up --hosts`

Every host runs it on the samples of all nodes, and a host drops its decision if a lower one serves. Electing one host that measures would lose the pending start delay and the scale-in window with that host.
Between resizes, each takes the tier's real count, so a dropped or short resize is asked for again.

## A run that has lost a host

It had one slot for each node that it could add, so it stayed short by those of the lost host. More slots change the index of every later spare, and parsed faults hold indexes.
So they are a key of the scenario, `topology.spare_factor`, which `--hosts` raises to 2, and which reaches the generators with the scenario's text.

## Not built

- **`search` draws no drains or resizes**, since a further fault type would change the incident of every seed. Draw them from a separate random stream, behind an option.
