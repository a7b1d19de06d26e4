# One command gives the verdict on several hosts

A run on 36 machines needed an index for each command, a copy of every directory to one machine, and a `marisol check` there. At 1.65 million
requests/s a run has about 160 million requests. At 27 bytes a request, or 42 with journeys, that is 4 to 7 GB over slow links, and then about five CPU minutes on one host.
The target was a verdict 60 s after the load. One such run also went on for 180 s where 37 were planned, and its command had not ended after nine minutes.

## What moves between hosts

Every attempt on a key is in one generator's history, so the safety checks need no second history. The checker already analysed each history alone and added the results.
But that analysis needs the events of all hosts: an exemption depends on the faults, on who led a shard, and on the outages.

| option | outcome |
|---|---|
| Copy the histories to one host | Not built: see the sizes above |
| Analyse during the run | Not built. It would take CPU from generators, whose lag invalidates a run, and a lost host is known only 30 s after its attempts |
| Every host collects everything, so none is special | Not built. Each would receive every summary, and the summaries have a row for each of 6 million keys |
| One host collects the event logs, the generator hosts fetch them, and return a summary of each history | Chosen. The logs of 228 nodes are 8 MB for 44 s, before compression |

A summary could have been a second set of record types, or a serialization by reflection. The first repeats each accumulator, and the second validates nothing. Instead each
accumulator's `addAll` became one method, `mergeSummary`, which both writes a summary and adds one. While it writes, the other side is empty. One machine also goes
through the bytes, so a field that someone forgets is wrong in every test, not only on a cluster. The results by population were added meanwhile, and needed no further work.

`SharedCheckTest` divides simulated runs among up to 13 hosts, and checks them over real connections. The result equals `check` on all directories in every field.
It also equals that of the undivided record, except for `shed_latency`, whose budget of exemptions belongs to a history.

The reporter is the first generator host that is not lost. A host without generators would survive more often, but it can be on the wrong side of a partition,
and a run that loses a generator is invalid whoever reports it. A minority without generators only says that it is cut off. The choice and the exit status are two ordinary agreements, which repeat if the reporter is lost.
A host that dies between the last agreement and the collection leaves no log, and no other log has its loss, so the reporter appends that to its own.
Each run is checked when it ends. Checking all at the end would make the first run invalid when a zone is lost in the second, since its logs would be gone.

## Where the time went

Four runs of 1.65 million requests/s on 18 machines of 8 cores gave their verdicts 47 to 49 s after the load, one of them a collapse and one without a zone.
The check took 18 to 26 s. The read-back took 22 to 29 s, or in the collapse 10 s after 13 s of draining. The first and third changes below came after those runs.

| cause | change | effect alone |
|---|---|---|
| The open reads were divided by generators and shards, which left seven to each. With cells a generator has keys of few shards | 128 for each generator, divided among the shards that it uses | 22 to 29 s became 3 to 8 s, in two runs on the machines |
| Each failed attempt was judged along the path through every booking node, for every fault. A zone that never returns keeps that up to the end | A failure that is outside every fault's detection time can be excused only by a silent gateway | A simulated collapse of 228 nodes with a third paused: 27.6 s to 9.1 s, with the same `result.json` |
| A cache miss for each request's key count, and a stream for each journey | Batches of 256 additions | One generator's 4.9 million requests: 9.0, 8.6 and 10.1 s to 6.7, 7.9 and 9.6 s |
| Misses of the TLB, as a guess | Transparent huge pages | 9.6 s to 10.4 s, in one run; not kept |

A later run lost a zone while one host's generators lagged, and had 8 million late failures. Its check took 73 s, on two threads. The guess was a fault that a generator never observes, and so stays undetected.
It was instead the 2 s around the loss, in which each failure is judged on every path, for each of eight faults, at about 200 µs. The paths depend only on a few nodes, so they are now remembered.
That run's event logs with a synthetic history of a million failures took 25.5 s, then 16.2 s with the budgets' series remembered, and 7.4 s with the paths too. All gave the same `result.json`.

The default job did not get shorter. Its histories were already analysed in parallel, and `check` on its simulated record takes 9.0 to 10.7 s on two busy cores, against 9.5 to 10.9 s before.

What remains is mostly a cache miss for each request's journey. The check of a history is one thread, so a host needs a core for each of its generators.

## What grew with the chain

Each runner sent its state to every other, ten times a second. These are idle runners in one process, counted on the loopback interface of a namespace:

| hosts | design | packets/s | KB/s | connections |
|--:|---|--:|--:|--:|
| 12 | All to all | 3,945 | 1,123 | 132 |
| 12 | A tree | 328 | 232 | 21 |
| 36 | All to all | 37,745 | 10,780 | 1,260 |
| 36 | A tree | 1,042 | 1,171 | 41 |

A star was rejected on paper, since its hub sends every state to every host. So was a tree that relays whole states: its inner hosts would send four times the bytes
of the old design. A heartbeat now has five numbers for each host, and a state only when it has changed. Those numbers are what still grows.
Liveness is a counter. An age alone would not do: each hop makes it younger by the time in transit, so two neighbours could keep a dead host alive for ever.

The tree needs no election. Each host calls one of a lower rank, and searches further while none replies, so each side of a partition has a tree. The agreements did not change.

`up` still polls all hosts, since its guards on faults need each host's own recent word.

Every host also sampled the steady state of all caches. It now samples the cells of its own nodes, each node from a random sequence of its own. One machine keeps its single sequence, and so its draws.

| chain, on two busy cores | all nodes | one host's | a load host's |
|---|--:|--:|--:|
| `national-release` on 12 hosts | 11.8 s, 302 MB | 8.1 and 9.8 s, 160 MB | 0.4 s |
| Twice its keys, 228 nodes on 30 hosts | 32.9 s, 623 MB | 23.7 s, 303 MB | |

That is less than expected. A host's nodes lie in different cells, a gateway on a border brings in a second cell, and every open journey is still drawn to find those of the host's keys.
The first generator host still samples the whole cache tier, for the least possible loss. Placing a host's nodes in one cell would be the next step.

## Ending early

A real run ends once it has lost 5% of the requests of the 10 s before its trigger. The checker's limit is 1%. Between the two a run goes on, so that its bookings are read back,
and the live counts need not be exact. An orderly stop was rejected: the losses are known only a timeout later, when faults may have begun, and
cancelling those takes agreements over the network that may be the cause. The processes are killed, and the checker reads what they wrote.

The first version also ended runs that lost a host before their planned trigger. But that loss is a trigger of its own, and such a run is valid.
So the end now waits until every host has reported after the losses.

The checker names the resource, so that `check` says the same. Network samples were added for it. With 30% of a bridge's packets dropped, a run ended at 7 s and named the network, at 14% retransmissions.

Two more limits bound a run. An outage prolongs it only up to 60 s after its planned end, and the steps after the load get a minute plus one to three times the load's length.

## Two bugs that the first lost zone showed

Fourteen hosts lost a zone at 11 s, and another host at 35 s.

- The store's utilization before the trigger was 6%, where the progress table had shown 12%. A series takes samples only in time order, and the log of a repaired replica's new host was read first.
  Its earlier samples were dropped, and its queries with them, so `amplification` could pass wrongly. The samples of lost and moved replicas are now sorted across logs.
- The run lasted 82 s, not 76. The end of the actions was read from the clock after the agreement on the trigger's end, which had waited 26 s for the lost hosts. Both are now timed when they happen.

## Scaling and joining under load

A run on three node hosts and a load host, at 4,500 requests/s on six cores, doubled each of the three tiers and halved it again. It was valid, kept every promise, and lost none of 385,060 requests.
An earlier attempt was `degraded`, with 30,263 connection errors: a new HTTP/2 extension frame, sent only between hosts, had its type sign-extended into the length. No test on one machine sent it.

A fourth host joined three of `up` under 1,350 requests/s, on two shared cores. It took a node of each tier and then a replica, and goodput was 100% in every second with requests.
Three seconds of the first change had none, since the built-in load restarts its generator to learn the new host's addresses.

## Hundreds of faults

An attempt to reproduce a check of several minutes failed. A simulation with 600 faults, 23 nodes and 32,000 late failures is checked in 8 s on four busy cores. About half of that is the least possible loss, whose links
scan every earlier outage for each request. A binary search gave the same `result.json` in 10.9, 11.0 and 12.4 CPU seconds against 13.3, 11.7 and 12.6, which did not justify its code. Millions of late failures were not tried.
