# The path of a request between nodes

## Problem

With controls off, a collapsed request becomes 4 rider attempts, and each of those 4 calls to the booking tier. At a million requests/s that is 16 million calls a second, with 8 million rider attempts open.
A waiting call was about 20 objects that lived for 0.5 to 2 s, and a queued request 7. Both outlived every young collection, so the collector took half of a gateway and of a booking node. Their garbage then filled the old generation,
which grew toward its limit of 2 GiB. That was the growth of 20 GiB a minute: in the benchmark below, a seventh to a half of the used heap was live.

## Roofline

For one call that times out, on a core of 2.6 GHz. The cycles are estimates.

| work that cannot be avoided | bytes | gateway's cycles | booking node's cycles |
|---|--:|--:|--:|
| Choose a node | | 40 | |
| Write and read the request | 47 | 40 | 40 |
| Keep it until its timeout or expiry, in memory that has left the caches | 36 and 76 | 120 | 100 |
| The request's own state, for the retry | 64 | 80 | |
| Write and read the late refusal | 23 | 40 | 30 |
| The kernel: two copies and its pages | 70 | 70 | 70 |
| Sum | | 390, or 150 ns | 240, or 90 ns |

System calls do not grow with the rate: one read and one write per connection and poll, which is under 0.01 per call. So the 16 calls of a request need at least 2.4 µs in gateways and 1.5 in booking nodes.
An answered call adds a reply of 135 bytes, and its state is still in the cache: about 200 ns on each side.

## Method

`benchmarks/node-cost` runs a real gateway and booking node with the JVM options of a run, without HTTP, against a cache that always misses and a store that never answers. The machine had 32 AMD EPYC vCPUs, which were busy with other work.
Each row is one run on three reserved cores, so differences under 10% are noise. The bytes repeat within 2%.

Each change of speed left the histories and timelines of seven simulated runs identical. They had restarts, a pause, a partition, small pools, backoff, partial controls and switches.

## What each change gains

A gateway's figures are per rider attempt, which makes four calls. A booking node's are per call. The gateway had one connection.

| change | rider attempts/s | gateway: ns | in pauses | bytes allocated | live heap | booking: ns | in pauses | live heap |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| None | 60,000 | 13,078 | 7,052 | 3,962 | 140 MiB | 1,298 | 638 | 236 MiB |
| Pending calls in arrays, timers in a heap, a cached clock | 60,000 | 9,845 | 6,452 | 3,803 | 132 MiB | 1,347 | 630 | 241 MiB |
| One reused object per call, and reused queue entries | 60,000 | 3,167 | 114 | 1,482 | 37 MiB | 1,162 | 245 | 149 MiB |
| The same, where the first row cannot keep up | 200,000 | 1,817 to 2,228 | 68 to 91 | 1,481 | 132 MiB | 579 to 711 | 205 to 249 | 170 MiB |
| The queue in a ring of arrays | 200,000 | 2,300 | 93 | 1,545 | 133 MiB | 692 | 232 | 140 MiB |

An open rider attempt kept 1,100 bytes alive, and now 300. What is still allocated dies at once.

- **The clock** is read once per socket read, timer, task or write. It must be renewed after each read: a request that arrived after a pause would otherwise be answered with a freshness from before it. With that rule, no other process
  can tell the loop from one that ran the callback at once and then stalled. The store and the generators still read it each time, since they time syncs and their own lag.
- **`FixedRetryClient`** repeats about 20 lines of the client stack's logic. The stack's filters are thread-safe closures with a public API, and cannot be reused. A test runs the same random load through both and compares every attempt and reply.
  Controls on keep the stack, since their calls end within milliseconds.
- **The ring** gained nothing that this benchmark shows, against my guess of 100 ns. The pauses of a booking node are not its queue, but the 2% of calls that hold a slot: each is about 25 objects, from the cache read to the store's retry.
  It is kept since a full collection no longer marks a million entries.
- **Reuse has a price in a healthy gateway.** About 15% of its samples were cache misses on the five reused objects of a request, which a new object would not have had.

## One connection hid the cache misses

With one connection, calls time out in the order in which their objects lie in memory, and the CPU prefetches them. A gateway of a run has eight. The same build then took 3,500 to 4,200 ns where it had taken 1,800, and over a third of its samples
were misses on a request's five objects. I found that only from the run below, so the benchmark now has eight connections.

| change | gain | measured by |
|---|---|---|
| Read the state of 32 expired calls before running them (`Prefetchable`) | 1.68 million rider attempts/s in saturated gateways, against 1.49 | Means of three alternating runs of `million-requests`. Their ranges overlap, and two of the slower runs had a noisy host |
| Keep the references between reused objects, so that their cards stay clean | Pauses of 15 ns per rider attempt, against 91 | `node-cost`. The heap options and the connections changed too |
| The route in the call's own object, and a first prefetch loop without branches | 3,600 and 3,472 ns in the loop, against 3,969 and 3,854 | `node-cost` at 170,000/s, alternating |
| Decode in the receive buffer, and inline the three frequent formats | Not measured alone. They were about 6% of a booking node's samples | |

## Heap options of very busy nodes

From 40,000 requests/s a node gets transparent huge pages. One run each with 1.7 million keys gave 1.9 µs against 2.2 in booking nodes, 0.64 against 0.77 in caches and 3.9 against 4.1 in gateways. With one connection and 20,000 keys, `node-cost` had shown no gain.

| a collapsed booking node's young generation | pauses per call | outcome |
|---|--:|---|
| 768 MiB, so that the store's queries die in it | | 11% of a core, and no full collection in 95 s. But pauses took 0.4 to 1.7 s, since the survivors are scattered |
| 256 MiB, one age | 119 ns | Within the noise of the next row, for four times the memory |
| **64 MiB, one age** | 125 to 204 ns | |
| 64 MiB, no age | 77 ns | Rejected. A healthy node would promote every open request, and need a full collection every few minutes |

## Result

0.4.0 and this design in turn, three runs each, at 45,000 rider attempts/s with eight connections. The two cores were shared with other work, and a wake-up serves few requests at this rate, so the times are higher than above.
The new build also has the cache's callbacks and, with controls on, the edge cache, which cause most of the gain of a healthy booking node.

| µs of the process | 0.4.0 | new | bytes allocated |
|---|--:|--:|--:|
| Collapsed gateway, per rider attempt | 16.5, 17.5, 14.8 | 6.9, 4.4, 6.0 | 2,680; 1,710 |
| Collapsed booking node, per call | 2.1, 1.7, 2.6 | 1.1, 0.8, 1.0 | 390; 316 |
| Healthy gateway, controls off | 3.4, 4.1, and one run that collapsed | 2.8, 3.3, 5.6 | 986; 690 |
| Healthy booking node, controls off | 8.0, 7.3, and that run | 3.6, 4.3, 4.8 | 2,600; 1,080 |
| Healthy gateway, controls on | 4.9, 4.4, 4.9 | 3.4, 3.4, 3.6 | 983; 737 |

The two tiers of a collapse take about 0.4 of their former CPU. The gateway of 0.4.0 was saturated, and made fewer calls than it was asked for. A healthy gateway's loop gained under 10%; the rest of its gain is compilation and pauses.
No poll period changed. Latency was not compared.

One full `million-requests` run with controls off on 32 quiet cores, with the young generation of 768 MiB, held 10.5 GiB when healthy, 16.1 at 34 s and 18.6 at 89 s. No gateway or booking node had a full collection, and their heaps ended at 260 and 370 MiB.
So the remaining growth is elsewhere. That run and five shorter ones were invalid, since a generator fell behind 4 to 5 s after the fault.

## Rejected

One run each at 200,000 rider attempts/s, against 2,228 ns in the gateway and 711 in the booking node.

| option | gateway | booking | why not |
|---|--:|--:|---|
| The JIT's default trap limits | 1,966 | 628 | It also allocates a third less, since only then do objects stop escaping. But a fault then discards the compiled path; see [jvm-options.md](jvm-options.md) |
| A young generation of 8 MiB in the gateway, and 256 in the booking node | 2,376 | 746 | No gain |
| Compact object headers | 2,299 | | No gain |
| Dropping the refusals of expired calls, or merging them into one frame | | | Not built. Controls off must send what they did |

## What remains

- **A collapsed gateway is at about six times its roofline**, 870 ns per call against 150, and a booking node at five to six times, 520 against 90. At a million requests/s the eight gateways are saturated, and take only 1.3 to 2.0 million of the
  4 million rider attempts a second.
- The gateway waits for memory. The next step is to keep a call's whole state in its connection's ring, and copy it forward at each retry, so that every access is sequential. The HTTP stream, the pool's slot and the gateway's own request would have to join that record.
- The rest of both profiles is flat, with no method over 2%. Without speculative traps, every interface call keeps a fallback, and its arguments escape.
- A booking node's calls to the store still use the client stack, and are most of its pauses. A healthy request still allocates its message, context and frames.
