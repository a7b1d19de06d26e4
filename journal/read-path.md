# The cost of a read in the caches

## Problem

A booking node cost 6.5 µs and 3 KB per request, where Redis needs 1.6 µs. A miss went through about ten futures and four thread-local accesses. Each stored row hashed every sale since its version.
Once those were gone, a profile with 1.7 million keys showed the tables and sketches taking 70% of a cache node's Java time, about half of a booking node's and 30% of a gateway's, nearly all of it waiting for memory.
A booking node also paused 61 times in 8 s, for 9 ms on average.

## Roofline

A dependent load from a 48 MB array took 240 to 420 ns on the test machine, or 170 to 220 ns with huge pages. Arithmetic and the 160 bytes of a reply are small beside that. So misses of the CPU's cache set the floor:

| operation | dependent misses | floor |
|---|---|--:|
| A lookup, one at a time | The index, beside the sketch; then the row | 2 × 200 ns, less the keys that stay in the CPU's cache |
| The same before | Also the row's separate array of seats | 3 × 200 ns |
| A batch whose misses overlap | About ten at once | 40 ns |

## Changes

Each of the first three left simulations bit-identical.

| change | why |
|---|---|
| `LookAsideCache` reads with callbacks. Futures remain at its public methods, and for stores and loaders that return them | The chain keeps using the library's cache, so the logic exists once. A waiting read is four or five small objects. A separate state machine for the chain would have duplicated the policy |
| The feed keeps the hash before each sale, and links the sales of a bucket of keys | Verifying a row is one comparison, and a replay visits 1/256 of the sales |
| Rows are in byte arrays, addressed by index. A row without sales shares one empty seat map | One miss less, and nothing for the collector to scan |
| A warm state's numbers cross the pipe in bulk. It is sampled once, while the processes start | It was sampled twice before the first phase, and every number was boxed in the node |

## Measurements

The machine was shared with other jobs throughout, at a load of up to twice its cores.

One thread looks up 4 million keys drawn from the popularity of `million-requests`, in ns of CPU each. Three alternating runs, each the best of five passes:

| table | objects | byte arrays | with huge pages too |
|---|--:|--:|--:|
| An edge cache of 374,000 rows, with its sketch | 399, 577, 588 | 433, 297, 603 | 423, 262, 321 |
| A cache node of 467,000 rows | 346, 459, 512 | 323, 284, 502 | 274, 281, 274 |

Real processes at 180,000 requests/s and 1.7 million keys, controls on, in µs per rider request. One run each, all with callbacks:

| | gateways | booking | cache | store, whose code is the same |
|---|--:|--:|--:|--:|
| Objects | 4.89 | 2.56 | 0.91 | 1.46 |
| Byte arrays | 4.11 | 2.20 | 0.77 | 1.73 |
| With huge pages too | 3.94 | 1.90 | 0.64 | 1.52 |

The first two runs lost 0.1% and about 4% of their requests, probably to the busy host. The differences are no larger than the noise, so they show only a direction. With controls off and 672,000 keys,
a booking node took 2.5 µs, after the callbacks and the [changes to the RPC layer](rpc-request-path.md) together.

The gain of the callbacks alone is unknown. An alternating comparison was started, but the host ran out of CPU in four of its seven runs. The pauses were not measured again.
Sampling the state of `million-requests` fell from 4.9 to 3.4 s of CPU.

## Not done

- Hits still allocate: up to 160 bytes in the table, and a few small objects in a booking node. That is tens of nanoseconds, less than one miss, and a mutable reply would have to be copied by whoever holds it.
- Looking up all keys of one socket read before answering any would overlap their misses, and save up to 300 ns a lookup. It needs a second pass in the decoders.
- A near cache stores every value that passes, and mostly evicts it unread. That was a fifth of a booking node's Java time. The edge cache's admission without a window would avoid it, but changes which keys survive a fault.
- The warm-up is shorter than the TTL, so the refresh of an expired entry is probably compiled in the first measured second, in which gateways use twice their CPU. That was not confirmed.
