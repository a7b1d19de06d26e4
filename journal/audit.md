# Audit with a separate client and checker

## Problem

The checker, the load generator and the services come from one design, so they could share a blind spot. The audit used
a separate model-written client and checker, in JavaScript and Python, which share no code with the product and use only
the command line, the rider API, `cluster.json` and the metrics. They are not in this repository.

## Method

Each run starts `marisol up --scale 0.2` with two gateways, two booking nodes, two caches, two shards and 32 seats a
train, and sends about 1,000 requests/s over h2c for 33 s. Two hot trains sell out each second. The client also sends
one booking to both gateways at once, reuses ids with another body, resends unknown outcomes and sets deadlines of a few
milliseconds. Afterwards it reads every booking back; with controls off it first stops and starts the cluster, since a
collapsed chain does not answer.

| plan | faults |
|---|---|
| leaders | Leaders killed, restarted, paused for 5 s and for 260 ms, and a power loss |
| disks | Empty and old disks on leaders and followers, and a whole shard restarted |
| five | Five replicas: two wiped at once, one dead while another restarts with an old disk |
| snapshots | 1,250 bookings/s, so that replicas need snapshots and amplification is near its bound |
| partitions | One-way and two-way, at every tier |
| tiers, kills | Gateways, booking nodes and caches restarted, paused and killed |
| delays | 100 to 300 ms at every tier, and a flush |
| overload | A slowdown, then cold reads at twice the store's capacity with a leader restart |
| nofeed | `change_feed: false`, with pauses |
| invalid | Malformed, oversized and slow requests beside the load |
| reopen | The cluster stopped by SIGINT and by SIGKILL under load, and started again |

The checker has ten checks: durability, no booking after only 503s, no double sale, no false 409, staleness, `age_ms`,
consistent replies, shed latency, amplification and recovery. To show that each can fail, it changes one record for each
check and requires a new violation. All ten were detected. Scripts check the status codes, limits and exit statuses, and
that no process survives SIGINT, SIGHUP or SIGKILL of a runner with paused nodes.

## Runs

The 32-core machine ran other work at the same time, so the load average is given.

| code | runs | attempts | acknowledged bookings | safety | shed latency, controls on |
|---|---|---|---|---|---|
| Before the fixes | 9 on, 9 off | 901,579 | 107,753 | No violation. Durability undecided in 4 collapsed runs, which led to the restart before the read-back | 9 pass (load 18 to 34) |
| The first fixes | 3 on | 122,277 | 10,744 | Pass | `kills` passes, `delays` fails (load 18); `invalid` has two refusals at 52 and 53 ms (load 51) |
| Overlapping rounds | 12 on, 6 off | 877,684 | 97,527 | Pass | Load 73 to 80, above the core count. In 9 runs, `delays` among them, stalls of the client or host explain every late refusal. `overload` has 9 more, `nofeed` 1 and `invalid` 122 |
| All fixes | `overload` and `invalid`, on | 107,329 | 7,163 | Pass | Both pass, with no exemption used (load 17) |

Amplification and recovery passed in every run with controls on; the highest amplification was 1.03. The contract
scripts make 139 checks, and all hold. Two of their expectations were wrong and were corrected: a resend marked
`Retry-Attempt` is shed on an idle chain, which has no retry credit, and a request with a body is not upgraded to h2c.

## Found and fixed

| fault | how it was found | fix |
|---|---|---|
| With 200 ms on every replica, reads timed out, which violates `shed_latency` | The `delays` plan: 35 late failures. The simulation agreed | Overlapping ReadIndex rounds, below |
| The same latency cost each shard an election and 1.8 s | Simulation | A suspended leader; see [store-elections.md](store-elections.md) |
| An entry that the ledger cannot apply, as at its 2 GiB limit, was skipped, and the replica went on with a different ledger | MicroRaft's source: `applyLogEntry` catches every `Throwable` | The first failure stops all later entries and snapshots, and ends the process |
| A pre-vote grant that arrived after the leader was back started an election | MicroRaft's source: a heartbeat does not end a pre-candidacy | The grant is ignored |
| Pipelined requests with immediate responses never queued, so one connection could hold the loop for 1 MiB of them | One gateway stalled for 1.2 s in the `invalid` plan at load 78. This cause was inferred from the code, and the stall was not reproduced | An exchange ends in a task, so the next ones queue and stop the reading |
| An oversized `Content-Length` got `100 Continue` | Contract script | 413 at once |
| `marisol up` refused a topology without the targets of faults that it never applies | Use | It drops the faults first |

### Overlapping ReadIndex rounds

MicroRaft runs one round at a time, so a read waited for the rest of the current round, its own round and the reply: up
to five times the added latency. Shedding such reads on arrival would keep the promise but lose them. Instead a round that
would wait for over 25 ms is also run on the start-up gate's probes, which already return each peer's term. Shorter
rounds send no probe. 3,000 random fault schedules pass for each of 1, 3
and 5 replicas. With the probe's term check removed, 400 schedules fail for both 3 and 5, so they do exercise it.

With both latency fixes, 200 ms on the whole store for 3 s loses 167 requests instead of 9,766 (simulated, scale 0.2, one
seed; other commits lie between the two runs). 100, 300, 330, 400 and 600 ms also keep `shed_latency`. At 250 ms one
attempt, sent 1.000 s after the onset, still times out; its cause was not traced.

## Tried and reverted

An HTTP/1.1 client that closes only its output loses its pending responses. With `ALLOW_HALF_CLOSURE`, Netty 4.2.21 on
epoll then failed in `epoll_ctl` with `ENOENT` and closed the connection anyway. Nothing promises half-closure, so the
rider API page now states the behaviour.

## Library assumptions that held

MicroRaft 0.9: a follower syncs before it acknowledges, and a term change syncs what a former leader had not; responses of
another term never count for a query or a commit; a leader counts only its synced entries; a store failure terminates the
node. Netty 4.2.21: a negative wait makes `ManualIoEventLoop.run` non-blocking and zero would block forever; a
`100 Continue` does not consume a pipelined request's method; the pipeline depth is enforced. The sources of Netty's
HTTP/2 codec and epoll transport were not available for this version, so only tests cover those. Caffeine is not used.

## Second audit

It repeats the first after the HTTP/2 session was rewritten and `Request-Sent-Ms`, the send window and in-place cache
entries were added. The plans and checks are the same.

| commit | runs | attempts | acknowledged bookings | load average | result |
|---|---|---|---|---|---|
| `045fb8c` | 12 on, 12 off | 1,256,638 | 121,074 | 13 to 76 | 21 runs pass every check. The other three, and one contract check, are explained below |
| The fixes below | 6 on | 303,508 | 48,032 | 21 to 22 | Every check passes |
| `46635b4` | 12 on, 12 off | 1,186,137 | 125,542 | 19 to 31 | Every check passes, and so do the 139 contract checks. The highest amplification with controls on is 1.009 |

### What did not pass on `045fb8c`

- `snapshots`, on: shed latency is `unknown`. Stalls of the client or the host explain 12 late refusals at load 46.
- `snapshots`, off: 1,401 bookings were not read back within the client's 15 s. Read back later from the same data
  directory, they pass.
- `reopen`, off: the audit's client kept sending to a stopped cluster's ports. Another cluster of this audit had taken one,
  and answered 3,837 attempts, so the record violates six checks. The first guess was lost data; the replies with 600
  seats instead of 32, and one of the "lost" bookings in the other cluster's Raft log, showed the cause. Without the
  attempts sent to those ports, the record passes. The client now sends nothing until `cluster.json` is written again.
- In the same run, the third start reused the second's ports, so 1,400 attempts/s met an empty cache with controls off.
  The chain collapsed before it was ready, and `marisol up` exited with status 3 after 60 s. That is the metastable
  failure itself, and was left. The corrected client no longer loads a starting cluster.
- The SIGHUP check timed out, because the audit ran under `nohup` and the runner inherited the ignored signal.

### Found and fixed

The first four come from reading the code, and were confirmed by 29 checks with unusual but legal clients, of which 7
failed. Each fix has a test that fails without it.

| fault | fix |
|---|---|
| `Request-Sent-Ms` saturated at 2^42, although any origin is allowed. With a larger one the clock seemed to stand still, and every request after the first second was shed | It is parsed as 64 bits, relative to the connection's first value |
| HTTP/2 headers over 10 KiB closed the connection with all its streams, where 431 is documented | 431 up to an encoded block of 64 KiB, which is now a documented limit |
| HTTP/2 ignored `Expect: 100-continue`, so a client that waited got no reply before the body timeout | It sends 100 |
| An HTTP/1.1 target in absolute form got 404 | The scheme and authority are ignored |
| Failover from a leader that cannot receive took up to 477 ms (`StoreElectionTest`, seed 69) | See [store-elections.md](store-elections.md), which also explains seed 149 |

Reading the send window and the in-place cache entries found no fault. The audit's load does not saturate a booking node,
so it does not exercise a full send window.

## Third audit

The first two audits passed while a seat could be sold twice. Their faults came one at a time from a list, and their
client spoke only h2c. This one derives overlapping faults from the code, and tests the schedules themselves on builds
with known bugs. Its client and checker are model-written in Go, share no code with the product, and are not in this
repository.

### What is checked

| promise | rule on the recorded attempts |
|---|---|
| Durability | Every 200 or 201 agrees with the read-back. A lookup gets no 404 after any reply has revealed the booking |
| No double sale | One booking a seat, and one 201 a booking |
| A 503 is definite | A saved booking had an attempt that got a 2xx, a 504 or no reply, sent before anything revealed it |
| A 409 or 422 is true | The seats had holders by then, and none is this booking |
| Staleness | `age_ms` is at most 2,000. A reply shows each sale that any reply revealed more than `age_ms` before it was requested, and no seat that nobody booked |
| Shed latency | A failure takes at most 50 ms, outside a fault's first second. It ignores the path, so it is weaker than the product's rule |
| Amplification, recovery | At most 1.1 queries a request in each 10 s. Reads and bookings are each back at 90% within 60 s |
| Rider API, store | Only documented statuses and codes, `Retry-After` on a 503, no stack trace in a log, and every replica catches up |

The load is about 900 requests/s on 11 to 14 processes: half h2c, half keep-alive HTTP/1.1 that reconnects after a
timeout, and 4% on a new connection. Trains have 48 seats and sell out continually. Bookings are repeated after their
train has sold out, sent twice at once, reused with another body, given an id with another's hash code, or given a
deadline of a few milliseconds.

| schedules | aimed at |
|---|---|
| gate, five-replicas, repair | A pre-vote that outlives its process, whose log is then old, corrupt, empty or short. Two wiped disks of a bare majority |
| elections\*, transfer\*, transfer-races, slow-disks | Each cause of a transfer, with a second fault during it. Power loss while followers share a sync |
| deposed-leader | One gateway and booking node reach only the former leader |
| hedges\*, hedges-overload | Replies are lost after the booking executed. One attempt waits in a link while its sibling is refused |
| relays, relays-industry, relays-gateway, near-cache\*, no-feed\* | Each holder of a copy is paused, delayed or cut off for longer than the bound while sales go on |
| overload\* | Twice the store's capacity, with a leader restart and a gateway pause |
| switches, four random ones | About 60 overlapping faults in 35 s. The first also switches controls about once a second |
| upgrade | Release 0.1.0 writes about 10,000 bookings and is killed. The new build reopens them three times |

Shed latency is judged in those marked \*. In the others most attempts lie in some fault's first second.

### The audit can fail

Sixteen changes to a record, such as a 503 for a saved booking or every `age_ms` 100 ms lower, are all detected. So are
these bugs in the running product:

| bug | schedule | violations |
|---|---|---|
| A call reports only its last attempt's refusal | hedges-overload | 4 refused bookings exist |
| A relay's age counts for at most 600 ms | relays | 1,568 stale reads |
| A sold-out answer ignores the booking ids | hedges | 152 false 409s |
| Reads need no ReadIndex round | deposed-leader | 1,020 stale reads, 192 false 404s |
| An unrecovered replica may campaign | gate | Replicas exit with an exception |
| Release 0.1.0, unchanged | gate | A replica exits on a booking that contradicts its ledger |

Release 0.1.0 passed the first two versions of `gate`. Its bug needs the damaged replica to be the one that campaigns at
once after a start, so the schedule now moves the leadership first. A schedule that has never failed proves little.

### Results

| code | runs | attempts | 201s | result |
|---|---|---|---|---|
| `fa89607` | 22 schedules, each alone on 8 cores | 1,057,963 | 111,667 | 21 pass. `overload` breaks shed latency |
| `fa89607` | Four machines under `run --hosts`: 15,000 more requests/s, 40 random faults, and the nodes of three hosts frozen in turn | 138,898 | 12,724 | Safety and recovery pass. Shed latency and amplification were not judged |
| `a0862ba` | 7 schedules | 346,973 | 34,202 | 6 pass. `overload` fails as before |

Over 50 runs on earlier commits also had no safety violation. A run recorded by 0.1.0 is checked to the same verdicts,
losses and safety figures.

| finding | state |
|---|---|
| After a 2 s pause of a gateway with 1,400 requests/s and an overloaded store, 27 to 101 requests sent in the next 0.2 s are refused late, by up to about 150 ms | Open |
| A leader that resumes without a quorum names itself leader for 1 s more, so callers hold their calls again: 975 late refusals in a simulation | Fixed in `a0862ba`, which has none |
| Retry credit outlives a fall in the rate. Store errors at the end of a fivefold surge of bookings give an amplification of 1.16 | Open. Credit now follows the rate within 0.6 s, which is too late for that case |
| With no credit for a hedge, bookings at a silent booking node get their 504 after 670 ms | Open |
| A leader that is cut off while a sync blocks it keeps taking queries, which time out | Open, for callers that reach no other replica |
| In 3 of 7 runs, 2 to 6 refusals took 51 to 81 ms while a whole shard restarted | Not traced. Three JVMs were starting |

### The product's checker

A fault or action that harms nothing must not excuse a late failure. The base is `bookings-overload --simulate --scale 0.2
--controls on-without-admission`, which has 2,758. Each hole is fixed and has a test.

| added | before | cause |
|---|---|---|
| An action that sets the unused cache's TTL | Pass | Any action moved the start of the overload promises to the recovery |
| Threefold slowdowns of idle gateways | Pass, 2,765 exempt | A slowdown multiplied the slowest answer of the whole chain, even at a node without a queue |
| A 2 s delay on one booking node, with a 150 ms `queue_timeout` (1,981 without the delay) | Pass, none even exempt | It widened every refusal's bound, although the node got no requests |
| Partitions of a booking node that was killed earlier | 429 exempt | Each fault had its own time for detection |

A delay with `from` also counted in both directions. Hedges hide nothing: a failure is superseded only by an answer in
time, and an abandoned attempt otherwise counts as a timeout. One gap remains. Riders do not see their booking node, so a
fault on one that is in use excuses failures of up to 500 ms for all traffic, for 1 s.

### Changed tests

Every removed or changed line of the chain's tests was compared with release 0.1.0. These are looser:

| test | how |
|---|---|
| `WorkerStageTest.keepsItsCapacityWhen...` | In the first 2.4 s of 4 s the latency bound is 500 ms, not 143 ms. Admission now lets a burst queue |
| `ExemptionTest`, which replaced six tests | It exempts slowdowns under 50-fold, starts some detection times at the first attempt, and adds a delay's latency to its own. With a timeout over 1 s it covers older attempts. It is stricter on path and size |
| `PlantedBugsTest` | The empty replica's vote is now shown with a delay instead of a partition, and with controls off. The feed bug needs relay polls dropped too |
| `LoadGeneratorTest` | Two resend rows and the backoff test run without `failover`, which changes resends |
| Pinned store seeds 69, 2452 and 3844 | They still pass, but no longer replay the traces that they were chosen for |

`ControlSwitchesTest`, `VerdictTest` and the moved tests are as strict, and `StoreElectionTest` and `ProcessRunnerIT` are
stricter. The test that resends earn no retry credit had been lost, and is now `RetryAccountTest`.

### Fair comparison

Simulated at full scale with `off`, `industry` and `on`, for 31 shipped scenarios.

| rule | result |
|---|---|
| Equal arrivals | Equal request counts in all |
| Store utilizations within two points | Held in 29. `wide-store` has 77.3%, 73.9% and 77.0%. `bronson-retries` had 96.6%, 88.0% and 92.6%; see below |
| A steady start | With the fault at 10 s and 150 s, `on` loses 4,620 and 4,862 requests in `cold-cache`, and 14,779 and 14,531 in `store-slowdown-eviction` |
| Near caches hold a quarter, and fallback caches start empty | At most 25.0% in all, and none without `near-cache` |
| No control sees the configuration | Held, by reading. The send window depends on whether the booking tier has a capacity, and peer limiters are sized from it, both as before |
| None is sized to an exemption | The 650 ms hold was, by its own comment. It is now two thirds of the timeout, which is 667 ms by default |
| One query a key | Held, by reading. A sold-out train's booking ids come with a paid query |
| No softened fault | A simulated `delay` now releases its messages when it ends, as a real one did. Figures of 0.1.0 with long delays are not comparable |

The three retry-only scenarios promise no hits, but their expired entries were preloaded and served. So `on` lost nothing
in the two `huang` ones. They now have one cache entry, and it loses 3,750 and 1,976 requests.

### Repeat after the last fix

All 22 schedules ran again with a new seed on an idle 32-core machine, in 268 s. No safety promise was broken, all 16
planted errors were detected, and the run recorded by 0.1.0 opened. `overload` still fails: 45 requests sent just after a
paused gateway resumed, with the store overloaded too, were refused late.

## Fourth audit

The earlier audits used only the product's own faults and signals. This one adds real partitions and power losses, and
schedules derived from the changes after `8c49ff9`. It uses the third audit's client and checker with unchanged rules.

### Real partitions and power losses

Four virtual machines of three cores. The network drops packets below TCP, and a power loss drops unsynced writes. In
the first three rows, three hosts each run one node of every tier and one replica of every shard, and the fourth runs only
the client. It sends over h2c and HTTP/1.1 to all gateways, also to one that is cut off from the other hosts.

| code | faults | attempts | 201s | result |
|---|---|---|---|---|
| `ebb2ce9` | Nine partitions: one host, each direction alone, one link, all three hosts, and a moving one | 134,488 | 9,367 | Safety holds. Recovery is slow; see below |
| `508327a` | All three hosts partitioned, for 15 s and for 73 s | 208,509 | 10,546 | Pass. Goodput is back within 1 s of each end |
| `d9e15bd` | Eight power losses: a return with the disk, inside a partition, and with an empty disk; two hosts down; all three within about 2 s | 151,364 | 11,124 | Pass |
| `fe37986` | `run --hosts` on all four: a partition of 15 s, two one-way ones, and a power loss with no return | 83,709 | 7,530 | Pass. The product's riders lose 11 of 299,627 requests, and its checker agrees on safety |

Shed latency has no verdict in these runs. In the first, a reachable gateway failed late only in the first second of each
partition. A gateway that starts beside five other JVMs refuses late for about 2 s.

`run --hosts` cannot take a lost host back. Runners meet at the `join` barrier only once, a node exits with its runner,
and a new runner moves the old data to `previous` and starts empty. So the returns above use a small launcher that
starts one host's unmodified nodes on their data directory.

One power-loss run reported violations from its first request on. The client had reused the keys and ids of the previous
run on the same store. It now refuses such a store, and the row above is a repeat on a new one. The 120 s partition below
had the same error, so only its timing is used.

### Findings

| finding | state |
|---|---|
| After a real partition of 15 s ended, the chain stayed down for 12.5 s more. After 120 s it was 94 s, which breaks `recovery`. Nothing closed a silent connection, so each waited for TCP's doubling retransmission. The `partition` fault drops frames above TCP, and hid this | Fixed in `508327a` |
| A false pass of `shed_latency`, from `18ccca0` on. Riders stopped sending to a gateway that was silent for one timeout, and recorded a connection error after 0 ms. Gateways frozen for 5 s at the start of another fault gave no late failure | Fixed in `d76cc66`: 2,040 late failures |
| Restarting a lost host's command left the other runners waiting, since each acknowledged the other. They failed after 204 s with no read-back | Fixed in `6a362ac`; retested on loopback only |
| Resent bookings bypassed the gateway's budget and displaced the originals that earn credit. With an 8 s timeout, recovery took 22 s at 67% load, with 35,032 late refusals | It now recovers before the trigger ends. 5,503 late refusals of up to 6 s remain |
| A release with 50% bookings, a 5 s timeout and limited upper tiers had 32,024 late refusals of up to 2.7 s | 1,460 remain, of up to 230 ms |
| With 25 ms between the tiers, a failing booking node was neither retried nor ejected: 3,941 lost | Fixed in `dcca2ef`: 20 |
| Queued first attempts of a booking surge reach the store after the rate has fallen. Amplification is 1.64 with a 1 s timeout and 5.96 with 10 s. Release 0.1.0, which sheds more, has 1.18 and 1.96 | Open, and a stated limit |
| Borrowed retry credit gave amplifications of 1.10 to 1.11 in three scenarios | Two fixed. The one with 2.5 bookings/s a node is a stated limit |
| Lost replies while errors have used up the retry credit: 47 late failures | Open, and a stated limit |
| `overload`: 46 reads sent within 0.2 s of a gateway's resumption are shed after up to 178 ms | Reduced in `22f8b8b`. Two full repeats had 0 and 4 late refusals, of up to 57 ms in the three examples printed |
| With the booking tier at 96% of its capacity, a gateway's fallback cache fills before the trigger. At 90% it stays empty | The cache is off by default since `22f8b8b`. Without it, delaying half of a limited booking tier loses 4,747 requests |

The rows from resent bookings to lost replies come from 29 simulated scenarios, one seed each, judged by the product's
checker. Eight of them still fail at `b226ae4`.

### New schedules

| schedule | aimed at | planted bug | violations |
|---|---|---|---|
| switch-backlog | A pool that is enabled again before it has refused its queue | A refused retry forgets that an attempt may have executed | 2 refused bookings exist |
| gateway-stalls | Backlogs with requests split over two segments, and a second stall | The shared receive buffer is reused while a decoder holds it | 23,925 wrong replies |
| silent-booking | Calls that a gateway abandons and a booking node then executes | They count as not sent | 194 refused bookings exist |
| gateway-fallback | The fallback cache with its feed cut or delayed | Its ages are capped at 300 ms | 8,790 understated ages |
| limited-tiers | Sheds and ranked resends in the upper tiers | None | |
| ignored-entries | A leader that regains its quorum during an election | None | |

The first version of `silent-booking` missed its bug. It now has longer faults, and one retry instead of three.

At `fe37986`, 27 of all 28 schedules pass, with 1,438,808 attempts, 142,800 created bookings and no safety violation. All 16
planted errors are detected. The store of 0.1.0 opens, and at `6a362ac` its recorded run gives the same results.

### Changed tests

| test | against release 0.1.0 |
|---|---|
| `WorkerStageTest.keepsItsCapacityWhen...` | Still looser for 2.4 s: 500 ms and then 318 ms, not 143 ms. The original 4 s follow unchanged |
| `ExemptionTest` | The old window, slowdown and gateway cases are back. A mild slowdown still exempts refusals briefly, and a slowdown or slow disk that no attempt has met is not yet detectable. Otherwise stricter |
| `LoadGeneratorTest` | Exact again. Under `failover` it pins new behaviour: up to four attempts after a 503 `stale`, not one |
| `PlantedBugsTest`, `ControlSwitchesTest` | As strict. Explicit schedules replace the three pinned store seeds, with the same limit for the election |
| `ProcessRunnerIT` | Stricter: it used to accept an invalid run. It repeats one at most twice, only if a generator fell behind and the host stalled or was busy. It checks safety in each, and never repeats a verdict |
| `IncidentsTest`, `RandomIncidentsTest` | New, and no longer lax |

Two checks are looser than at `8c49ff9`. CI only warns if three runs of the seat example in a row are invalid through host
overload or a late generator. `ConnectionLimitsTest` times out after 60 s instead of 10 s.

## Fifth audit

A model that wrote neither the store's identity nor the change to freshness read both, and derived schedules from them. Its Python client
and checker use only the command line, HTTP/1.1, `cluster.json` and signals. Everything ran on one busy machine, with `marisol up`.

### Directories

Each case prepares directories with 0.2.0 or this release, replaces some, and starts the chain or restarts those replicas. It reads acknowledged
bookings, tries to buy their seats again and looks for foreign bookings. If the shard has a running majority, it repeats that after a leader restart.

| replaced | cases | result |
|---|--:|---|
| A minority, by another chain or a fork: with and without snapshots, of either format, three or five replicas | 20 | Refused, files unchanged, the shard serves |
| Only `raft.log` or only `bookings.log`, by another chain's | 6 | The same |
| One or two by a foreign directory, and one more by an empty, old or other foreign one | 7 | At a start `up` exits 3 and changes no file. Beside a running replica the shard serves |
| A majority, beside a running leader | 2 | The shard stops serving |
| One by its own copy in format 1 | 2 | It catches up |
| None: format 1, with five SIGKILLs 2 to 6 s into the start | 2 | Opens whole. The kills were not timed to hit a write |
| All, by another chain | 1 | Served, as documented. This shows that the check can fail |

Release 0.2.0 refuses the new files and leaves them unchanged.

### Freshness

Five runs of 60 s: controls on; no change feed; a gateway cache with aligned placement; controls off; `industry` with no feed. Nodes of every tier
got about 660 SIGSTOPs a run, most of 30 to 150 ms, beside partitions, delays, restarts and CPU limits. Riders retried bookings at either gateway.
Of 150,470 reads and 23,714 acknowledged bookings, none was staler than its `age_ms`, lost or sold twice. With every age lowered by 50 ms the
same check finds 2,953 to 10,173 stale reads a run.

### Changed tests

| test | against release 0.2.0 |
|---|---|
| `ExemptionTest`, a stopped gateway | Looser, as is `shed_latency`: its attempts are exempt for as long as it is stopped, for cooperative riders too. Riders that share no state cannot learn of it. `slow_lost_requests` still counts them |
| `ExemptionTest`, a split pause; `VerdictTest`; `ProcessRunnerIT` | Stricter |
| `RunClassifierTest` | As strict. It now requires that a stable run goes to its end |
| `LoadGeneratorTest` | No longer requires an ejection, which needed shared state. It still allows no loss |
| `MeasuredBacklogTest` | Looser: a stall needs one earlier answer or a timeout before it is reported, and the test opens 32 calls, not 10 |
| `StarterTest` | Its main case sets an initial limit of 20. A new case runs on the defaults |
| `RaftInvariants` | Takes a term's first entry with and without its id as equal. Bookings are compared as before |
| `FailureDetectorTest`, `RetryFilterTest`, `EndpointSelectorTest` | Each lost one case with the rule that it tested: lost probes, the refusal after a shed hedge, and sheds that are no failures. The other cases are as strict |
| `AnnouncementTest` | Deleted with its codec. The JSON messages between hosts have no fuzz test |
| `NetworkHostGroupTest` | A restarted host must now rejoin, where it had to be refused |
| The store's tests, `FeedRelayTest`, `HostListTest` | As strict, with new cases |

### Repeat on `4f9735aa`

Read confirmation, leadership, the saving of the ledger and the handoff to a returning cache node had changed since. All 40 directory cases gave the
same results. The five freshness runs, now with more restarts of caches and leaders, had no violation in 280,286 reads and 34,394 acknowledged bookings.

One more run had three runners of `up --hosts` on loopback, under the same load. Six times one was killed and started again: with its own directory,
an empty one, or another chain's. The foreign replicas were refused and the others rejoined, with no violation in 78,541 reads and 10,453 bookings.
Separate machines, h2c riders and generator-scale load were not part of this audit.

## Sixth audit

A model that wrote none of the code checked `9330b5c`, on one busy machine.

### The two safety bugs of 0.2.0, on real processes

| reproduction | 0.2.0 | `9330b5c` |
|---|---|---|
| A follower on another chain's directory: at a start, after a leader restart, and swapped live | Not run | The second sale gets 409, the first booking 200 and a foreign one 404. The files are unchanged |
| No feed. `jdb` suspends a booking node on entry to `AvailabilityTable.putValue`, the seat is sold, and the node resumes 5.5 s later. Six trials | 1,030 of 1,366 reads show the seat as free | 0 of 1,357 |
| No feed, `max_staleness: 200ms`, and about 530 SIGSTOPs in each 100 s run | 0 stale of 70,031 reads | 0 of 151,997, in two runs |

Random SIGSTOPs missed the bug in 0.2.0, so only the breakpoint is evidence of the fix. Two earlier forms of that test missed it too, with a
sequential client and a key that was new or still fresh. The one above uses a popular, expired key and concurrent reads.

### Restored tests

| test | against its old form | fails with |
|---|---|---|
| `ConnectionLimitsTest` | Equal | No limit on buffered bytes |
| `FeedRelayTest` | Every old case, and more | One relay to poll |
| `IncidentsTest` | Stricter | `ShedPolicy` admitting everything |
| `ProcessRunnerIT`, `OwnServiceIT`, the seat example in `.ci/run` | Stricter. Each passed its only run on two cores | Not mutated |
| `VerdictCommandTest`, amplification of at least 2 with controls off | The same bound on a run of 60 s. The run of 1 s gives 1.61 | Retry limits with controls off |
| `WorkerStageTest.keepsItsCapacityWhen...` | Looser; see below. It left one second unchecked and passed with a drain rate of 0.15 for 0.2, so it was tightened | That drain rate |
| Riders of silent gateways | Replaced by a stated limit and its test | Not mutated |

### Tests of 0.2.0 that now fail

Each follows from a changed design, and none was restored.

| test | old limit | now | cause |
|---|---|---|---|
| Latency at the start of an overload | 500 ms, and 143 ms after 2.4 s | 620 ms, and 143 ms after 3.2 s | A longer burst queue |
| Riders' retries for each lost request in a total outage | 1.6 | 3.3. The booking tier gets 3.6 extra calls for each | Riders share no budget, and gateways refuse retries only when they would queue |
| Goodput with one of two gateways failing, and no retries | 97% | 49.8% | Riders share no ejections |
| Share that a gate sheds in the first second of a stall | 40% | 0 | Its own burst allowance was deleted |
| A slow route is limited under the default adaptive limit | Within 30 calls | Only with an initial limit of 20 | The gate starts unlimited |
| A booking stage scales its backlog by the staleness bound; displacement of reads; upper tiers' rule for retried bookings | | | Deleted rules |

`RandomIncidentsTest` keeps the variations and fault types of 0.2.0, so it does not cover CPU limits, rider variations or related faults.

## Seventh audit

A model that wrote none of the code read the changes since `2c4ab2c`, derived schedules from them, and repeated those on `7472a239`. Its
model-written client and checker share no code with the product. Open-loop riders sent 2,100 to 6,000 requests/s to 13 nodes, over h2c and
HTTP/1.1, with hedges and retries. Two sold seats identified each key, and a third of the bookings was never retried, to test a lone 503.

| change | schedule |
|---|---|
| Reused cache rows | 40 to 200 rows a node, both eviction policies, with and without a feed; short pauses, partitions, and leaders that lose disks |
| A slow cache node | Delayed or throttled, while the store fails, slows, pauses or is cut off |
| The closed listener; local sheds; hedges | One or both gateways at 0.03 cores, with restarts, pauses and switches of the controls |
| Rejoining hosts | A runner returns with its directory or an empty one; or with another seat count, secret, control set, index or host's directory |
| Three virtual machines | Power loss with and without the disk, two partitions, 4 Mbit/s, busy loops, and power loss of all before the read-back |

| commit | runs | attempts | reads checked | acknowledged bookings | bookings only refused | worst amplification |
|---|--:|--:|--:|--:|--:|--:|
| `a1a8f6d` | 11 | 2,847,012 | 1,572,430 | 137,125 | 5,633 | 1.08 |
| `7472a239` | 12 | 3,031,596 | 1,736,451 | 151,418 | 5,622 | 1.06 |
| The same, on three machines | 1 | 825,071 | 691,961 | 25,536 | 741 | 0.34 |

No booking was lost, sold twice or saved after only refusals. No read was staler than its `age_ms` or of another key, and every run recovered. Each of
12 errors planted in a record was reported, among them 720 stale reads with every age lowered by 50 ms. Two more runs were discarded for mistakes in
the audit's own client and schedule.

Smaller checks, in both rounds:

- 8,000 random HTTP/1.1 pipelines got the same replies whole, split at random, and split so that only Netty's decoder could parse them.
- 897,593 reads of a `LookAsideCache` by 24 threads, on a store that reorders writes, kept order, invalidations and the staleness bound, with as
  few as two tracked keys. Planted old values failed all three checks.
- Three runs of `run --hosts` with a killed and restarted runner lost nothing and passed every promise.

### Found and fixed

**A read could wait twice for a slow cache node.** One that preferred the store shared the open lookup of a repeated read of its key. When that failed,
it asked the same node again. It now takes the shared result. With the cache delayed by 200 ms and a slow store, real processes had 4,869 late refusals before,
and none in the repeat. The table sums 64 simulated incidents, each with a slow cache tier and all but eight with a second fault.

| commit | lost requests | late failures | break `shed_latency` | break `amplification` |
|---|--:|--:|--:|--:|
| `2c4ab2c` | 231,806 | 84,275 | 26 | 3 |
| `a1a8f6d` | 241,367 | 181,943 | 30 | 0 |
| With only this fix | 243,524 | 96,742 | 29 | 0 |
| `7472a239` | 243,406 | 102,741 | 29 | 0 |

The fix loses 0.9% more requests there, and 281 for 88 in one incident, since such a read gets no store query of its own. On 150 random
incidents it lost 42,945 for 42,944.

A runner whose port was in use, as with a repeated `--host-index`, printed only `runner failed`. It now names the address and the cause.

### Found and not fixed

- `shed_latency` still breaks when a slow cache tier overlaps a store fault, and when inner nodes are throttled, as `docs/controls.md` says. Four of the
  64 incidents kept it on `2c4ab2c` and no longer do.
- With both gateways at 0.03 cores, goodput is near 0 until the limit ends, although 0.05 cores serve the whole h2c load. Over h2c they refuse almost every
  read, and `2c4ab2c` does the same. With hedging HTTP/1.1 riders, one run each gave 0 to 3% against its 1 to 14%; at 0.08 cores the new code did better.
- A host that starts with another seat count never joins, but its gateway answers 400 for the seats that it lacks, where 503 would be right.
- While a host has another secret, scenario or control set, every runner logs a warning for each connection attempt, without a rate limit.

### Changed tests

No asserted limit was relaxed. Four changes of behaviour came without a test of their own: `1b518a73`, `946e05a2`, `0aaf31f3` and `62061f7b`.

| test | against `2c4ab2c` |
|---|---|
| `HealthyService` | Up to four slowdowns for one, but looser in concurrency: three of five cases now have at most 500, where all had up to 2,000 |
| `LookAsideCacheTest`, a missed invalidation | 4,000 other keys for 400,000, with a limit of 1,000. It still evicts, but no longer at the default limit |
| `AcceptQueueLimitTest` | Deleted with its class. `ConnectionAdmissionTest` uses real sockets |
| `CacheModelTest`, `ShedLatencyTest` | Stricter. On real processes too, a running gateway's connection errors failed `shed_latency` |
| The others | As strict, or with new cases |

### Not covered

Rates above 6,000 requests/s; five replicas and zones; malformed messages between runners; the library's gate and adaptive limit.
The audit's check of shed latency is coarser than the product's: it excuses every attempt during a fault of a gateway or a host, and refusals
that overlap a stall of its own client. On the three machines it reported five resets, of attempts in flight at a power loss that came
half a second before its declared time.

### Repeat on `701487f1`

One [fix to connections](several-machines.md#a-partition-outlived-itself) followed. Its author reran eight of the schedules on one machine, with the audit's client and
checker unchanged. There was no safety violation in 1,914,502 attempts and 104,802 acknowledged bookings. The same three schedules had findings as before: the 400s,
and 10,068 and 609 late refusals, against 4,801 and 531. `HealthyServiceTest` now has 200 tries, so that about as many have a high concurrency as before.
