# An outside check of the chain of 0.5.0

A model tester that wrote none of the code listed the chain's promises, recorded its own clients against real chains under faults, and checked the records with its own checker.
It found no lost booking, double sale or stale read, and no verdict that claimed more than the riders saw. It then repeated everything on the release's frozen commit, 482ba6aa, with new seeds.

## The promises

1. An acknowledged booking survives, with its seat and rider. One that got only 503 or 409 does not exist.
2. No seat is sold twice. A 409 means that the seat was taken, only the creator gets 201, and a lookup after an acknowledgement never gets 404.
3. A read shows every booking that was acknowledged more than `age_ms` before it was sent, and no unsold seat. `age_ms` is at most 2,000, from any cache and with any control set.
4. All of this holds with several cells, during resizes, drains, repairs, retirements and joins, and on both sides of a partition. A replaced replica never counts again.
5. A resize or drain loses no request. The death of each original replica in turn loses under 0.1%. A count of 0 is refused.
6. A backup has every booking that was acknowledged before it began, and restores to any hosts. Old data and another layout are refused.
7. In an overload, refusals take at most 50 ms, and the store gets at most 1.1 queries per request in any 10 s. Goodput returns to 90% within 60 s.
8. A run on several hosts reports only what its remaining histories show, and `marisol check` gives the same result.

## Method

Three open-loop clients, two over h2c and one over HTTP/1.1, sent 1,200 to 3,000 requests/s with different timeouts and retries. The 1,200 keys were Zipf-distributed, and one more got 15% of the requests, so that it
sold out (4% in the first two runs, and in the stages `changes` and `overload`, which have one client). The popular keys moved every 40 s. Most stages sent 12% bookings, and 20% lookups, repeats and reads of recent ones. Afterwards every attempted booking and every seat map was read back.

Each host was a network namespace, with a monotonic clock of its own that changed at each start. The clients reached both sides of every partition. Everything ran on 5 cores of a shared machine, so the runs show safety and no speed.

| stage | chain and faults |
|---|---|
| `nodes` | Restarts with kept, empty, old and unsynced disks; pauses, one-way partitions, delays, packet loss, errors and slow disks; concurrent drains, resizes and backups; SIGKILL of everything |
| `caches` | Gateways, relays and leaders are cut off, delayed or paused for 1.7 to 4.5 s, while tiers are resized and the control set is switched. Gateways have two event loops |
| `cells` | Both kinds of fault on 2 or 3 cells, with each cache placement. One client routes by key, and two ignore it |
| `repair` | Replicas of five, and once of three, die or are cut off for longer than `repair_delay`. The leader fails during the repair |
| `batches`, `single` | 1,700 bookings/s on one shard, so that it commits in batches; 1,000 on a single replica |
| `hosts` | Five hosts in three zones, and a sixth that joins. Hosts freeze, retire, or go silent and return with their own, an empty or an old directory. Zones are cut off, also in one direction, and resize a tier on each side |
| `succession` | The hosts of the three original replicas are cut off in turn. They still reach each other, restart together, and then return |
| `restore` | A backup with five other layouts, and an old `data/` before and after `marisol restore` |
| `changes`, `overload` | Promises 5 and 7, without other faults |
| Eight verdict runs | `marisol run --hosts` loses a host, a zone, a generator host, the reporter just before its check, a shard's majority, the only replica's disk, or a host or majority in the last 2 s. A separate decoder reads the rider histories |

Every stage that took backups restored one or two, and compared their bookings and seat maps with the record. The last then took load, after `hosts` on three hosts.

### The checker can fail

| input | result |
|---|---|
| 21 doctored records, such as a deleted booking, a seat acknowledged twice, or a read 1 ms older than its `age_ms` | Each broke the expected rule, and the unchanged record passed |
| A doctored `result.json` of each verdict run | Each was refused |
| A build whose relays overstate their feed's freshness by 50 ms | 12,335 of 102,347 reads were older than their `age_ms` |
| The only replica returns empty during a run | The decoder found 284 lost bookings, 58 double sales and 3,449 stale reads. The product failed the same three promises, and exited 1 |

## Results

| | f4a6f0ce and be33f5f0 | repeat on 482ba6aa |
|---|--:|--:|
| Runs of a live chain | 21 | 13 |
| Requests; attempts | 3,579,361; 4,172,269 | 1,973,524; 2,175,061 |
| Acknowledged bookings | 428,438 | 270,062 |
| Answered reads; those with an `age_ms` over 1,000 | 2,398,198; 16,519 | 1,349,695; 14,468 |
| Faults and drains; resizes; rebuilt replicas | 252; 59; 72 | 202; 43; 31 |
| Backups restored; bookings that they had to hold | 21; 230,477 | 11; 95,424 |
| **Violations of promises 1 to 4 and 6** | **0** | **0** |
| Highest `age_ms`; longest lag of an accepted read in ms | 1,937; 1,950 | 1,905; 1,889 |
| Requests lost to six resizes and three drains | 0; 0 | 0 |
| Requests lost while a shard's three replicas die in turn | 0 of 25,984 | 0 of 25,785 |
| Overload: refusals; late failures; queries per request | 6,595; 0; 0.98 | 6,809; 0; 0.98 |
| Verdict runs; decoded requests; unsupported claims | 9; 261,897; 0 | 8; 236,346; 0 |

Every chain was back at 90% goodput within the limit. Wherever a report gave counts of requests and lost requests, the decoder's were equal.

## Findings

**A rolling restart spread one host's wrong high-water marks.** This was a known issue, and [is fixed](high-water-marks.md#a-host-with-the-marks-of-a-copy) for a shard that serves.
The marks' lag after a power loss [stays](high-water-marks.md#marks-that-are-exact-after-a-crash).

**An outage in the last 2 s makes a run `invalid`.** The manual promised a whole recovery window after it, but the runners agree on the end 2 s before it. The result claims nothing false.

**`succession` lost more than 0.1%:** 0.23%, 0.24% and 0.55%, the last two beside a second chain on the same cores, and 0.18% in the repeat. Its client kept sending to the gateways of the hosts that were cut off, and did not hedge.
That is the likely cause, since plain deaths lost nothing, but it was not traced.

**408 reads were over 2 s stale on receipt,** all in `caches` and `cells`, which delay links and pause gateways. Each had a true `age_ms` that exceeded the bound together with its round trip, so a client that follows the rider API rejects it.

**Two runs logged a `RejectedExecutionException: event executor terminated`,** three lines in all, with no effect on any reply. Both killed whole hosts while the cores were overloaded. Their logs were not kept, and no later run repeated it.

**A mistake of the tester.** Two verdict runs, which are not counted above, first seemed to hide a lost host. The script waited for a row of the progress table that is never printed, and so killed the hosts after the run.

Reading the edge cache, the feed relays, cache migration, shared replies of open bookings, learners, backups and the merging of hosts' summaries found no way to break a promise.

## Not checked

A real power loss of a host, whose page cache survived here; a suspended host or skewed wall clocks; two machines at one address; the autoscaler; more than three cells; the advertised capacity;
the collapse with controls off; and `shed_latency` or `amplification` during node faults. The decoder checks a report's safety promises, counts and recovery, but not those two.
