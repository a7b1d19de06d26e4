# `national-release` on real machines

## The questions

One machine of 32 cores is full at about a million requests/s, and the scenario needs about 60 cores and 134 GiB. Its loopback also has no limit on packets, which is what ended the runs of 0.4.0.
So only several machines can show:

1. whether controls on carry 1.65 million requests/s with no fault, and at how many packets per request and host;
2. whether controls off collapse there, in a valid run;
3. what the loss of a zone at the peak costs;
4. how long the verdict takes after the load.

The smallest cluster for that is the one that the scenario is written for: 12 hosts with nodes and 6 with generators, of 8 cores each. Two thirds of the 12 must carry the whole load.

## Before the cluster

The same command on four network namespaces failed: generators lost their connections ten times a second. The [write pacer](write-pacing.md) announces its interval in an HTTP/2 frame of type 0xf7,
and the frame writer extended that byte's sign into the length. The goodput stayed at 100%, since riders retry, so only the read-back showed it.

## The first cluster

18 virtual machines of 8 AMD EPYC cores, joined by tunnels that use those cores. The hypervisor took from 0 to 4 cores of each machine, which changed from minute to minute. These are all the runs that were attempted.
The load is 1.65 million requests/s from 10 million riders, with a hit ratio of 94.6%, and 2,630 seats are sold per second.

| commit | store's load | incident | controls | verdict | lost requests (bookings) | cause |
|---|--:|---|---|---|--:|---|
| 94b9b6cf | 80% | A third of the caches restart | on | `invalid` | 840 (0) of 159 million | A generator was 320 ms late, on a host with 2 cores of steal time |
| 94b9b6cf | 80% | The same | off | `invalid` | | It collapsed before the fault: the store was 100% busy in the first seconds |
| 94b9b6cf | 69% | The same | off | `invalid` | 80.8 million of 114 | It collapsed within 1 s of the fault, and stayed so. A generator was 2.2 s late |
| 94b9b6cf | 69% | The same | on | `recovered`; `shed_latency` fails | 540,419 (0) of 160 million | Gateways [kept shedding](steal-time.md) on hosts with 3 to 4 cores of steal time |
| df158a64 | 69% | A zone is cut off for good | on | `recovered`; `shed_latency` fails | 1,004,299 (27) of 110 million | 855,000 were shed by gateways, again on hosts with steal time. 150,000 timed out or failed as the zone was lost |

The safety promises held in every run that was read back.

- **The network is no longer the limit.** With controls on, a host with nodes sent about 10,300 packets/s and 375 Mbit/s, and the whole cluster 0.10 packets per request. In a collapse a host sends 1 Gbit/s in fewer packets.
- **A request takes 10.5 µs** in the nodes, 17 cores in all. The tunnels and the kernel take more than a core on each host.
- **The verdict came 47 to 49 s after the load:** 23 s of read-back, and 22 to 26 s of checking. With four hosts lost, nothing had to be copied.
- **The run did not start in the steady state.** The hit ratio began 1.4 points low, since the entries' lifetimes ran during a preload of 3 s, and the preload ignored that riders read a key again.

## The second cluster

The three causes were then changed: the shedding under steal time, the preload, and the generators' count and collector. None of them shows at full size on one machine, so the same questions went to the same 18 machines.
These had more steal time: 1.3 cores a host on average, and over 3 on three hosts. All runs are of d2ebc8b5, with the store 72% busy.

| incident | controls | verdict | lost requests (bookings) | cause |
|---|---|---|--:|---|
| A third of the caches restart | off | `invalid` | | One shard collapsed 6 s into the run, with no fault |
| The same | on | `recovered`; `shed_latency` fails | 66,707 (670) of 158 million | The shard whose leader's host had 3.2 cores of steal time was full from the fault on. Most late refusals came from gateways on two such hosts |
| A zone is cut off for good | on | `invalid` | 3.4 million (4,635) of 140 million | A generator's host had 3 cores of steal time, and goodput was 94% before the fault. From 17 s after the fault on, it was 100% |

- **The start is steady:** the hit ratio is 94.0% to 94.1% in the first second, against 94.4% later.
- **Gateways still shed on the worst hosts,** but 2% and 13% of their requests at 3.1 and 3.2 cores of steal time, against 21% to 25% at 2.8. They are 60% to 67% busy there.
- **The verdict came 28 s after the load,** but 78 s in the last run, where one host checked millions of late failures.

## Answers after two clusters

Controls on carry the load and recover, and packets are far below the target. No pair of runs has both verdicts valid, `shed_latency` has never held, and the zone's loss has not been measured apart from the steal time.
The scenario's store is now 68% busy, the only load at which controls off were healthy until the fault.

Ideas that were left then:

- Give the generators twice the hosts. A run whose generator lags now names its host's steal time.
- A leader whose host stalls keeps its role. Its timed stage loses capacity, which its followers cannot see.
- A loop's learned share of the CPU falls with each stall, even if the stalls do not depend on its use.
- 3.3 million requests/s, 228 nodes, uncooperative riders and a second lost machine have not been run.

## The third cluster: questions

One machine cannot carry any of these loads, and two earlier clusters left them open:

1. Is a pair of runs valid if the generators have twice the hosts? Does a host's steal time follow its own load, so that more hosts lower it?
2. What does a zone's loss cost, with cooperative riders and without?
3. Do 228 nodes carry 1.65 million requests/s, and at how many packets per request?
4. Do controls on carry 3.3 million requests/s?

The first two need 24 machines of 8 cores. The last two need 36, which is the limit of the target, so 12 are added for them. A fault that these runs find can still be fixed before the release's figures are taken.

## The third cluster: runs

All runs are of 7dd8c4c2, with the store 68% busy. Hosts lost from 0 to 7 cores to steal time, about 1 on average. With eight busy loops before the runs, 19 of 24 lost under 0.15 cores and the worst 1.6, so a short test does not
predict it. It does not follow a host's own load either: one host lost 5 cores while it used 2, and another none while it used 5. A host tends to stay good or bad for some minutes, so from the third run on I gave the load to the hosts that had been quiet,
and in the last run the nodes too. These are all the runs.

| nodes; hosts with nodes + load | rate | incident | controls | verdict | lost requests (bookings) | cause |
|---|--:|---|---|---|--:|---|
| 72; 12 + 12 | 1.65 million | A third of the caches restart | off | `collapsed` | 80.0 million of 114 | The first valid run with controls off |
| The same | | | on | `recovered`; `shed_latency` fails | 259,905 (0) of 158 million | Gateways on four hosts with 3 to 6 cores of steal time shed up to half, from the first second |
| The same | | A zone is cut off for 60 s | on | `invalid` | | A generator fell behind before the fault, on a host with 3.8 cores of steal time |
| 228; 24 + 12 | 1.65 million | Four caches restart | on | `recovered`; `shed_latency` fails | 62,793 (11) of 110 million | The same shedding, by gateways that were 25% to 45% busy |
| 144; 24 + 12 | 3.3 million | Four caches restart | on | `recovered`; `shed_latency` fails | 370,663 (82) of 220 million | The same |
| 72; 12 + 12 | 1.65 million | A zone is cut off for 60 s | on | `invalid` | 1,069,421 (913) of 200 million | 860,000 in 16 s in which a generator's host lost half of its CPU. From 55 to 66 s nothing was lost |

- **228 nodes carry the load** at 0.20 packets per request and 23 µs of CPU. 0.4.0 answered 7% of a third of that rate.
- **The verdict came 22 to 36 s after the load,** also at 3.3 million requests/s.
- **Twice the load hosts did not help,** since the generator count followed the rate alone. Each of 34 generators needed over half a core, and the hosts were 70% idle. Each load host now gets up to four, until a generator has only 25,000 requests/s.
- **Every loss with controls on began at a gateway or generator on a host with steal time.** So the gateway's [rule for stalls](steal-time.md) is the next change, and the runs are repeated after it.

## The fourth cluster: questions

The gateway's rule for stalls and the generator count have changed, and only simulations and stop signals have tested the former. With the release's code, 482ba6aa:

1. Do controls on keep every promise at 1.65 million requests/s, on hosts with real steal time?
2. What does a zone's loss cost in a valid run, with cooperative riders and without?
3. What do 228 nodes and 3.3 million requests/s lose?

The first two need 12 hosts with nodes, and 16 with generators so that each has under 26,000 requests/s. The third needs 8 more.

## The fourth cluster: runs

All are of 482ba6aa. These machines had more steal time than the third cluster's. After the first pair I gave the load to the quietest hosts, and the last four runs use the quietest 24 of 36. These are all the runs.
Cores are those of whole hosts, with generators, kernels and tunnels.

| nodes; hosts with nodes + load | rate | incident | controls | verdict | lost requests (bookings) | busy cores | steal time a host: mean, worst | packets per request |
|---|--:|---|---|---|--:|--:|--:|--:|
| 72; 12 + 16 | 1.65 million | A third of the caches restart | off | `invalid`: a generator 561 ms late in the collapse | 79.8 million of 113 | | | |
| The same | | | on | `recovered`; `shed_latency` fails | 8,310 (0) of 158 million | 57 | 1.8, 5.2 | 0.12 |
| 228; 24 + 12 | 1.65 million | Four caches restart | on | `invalid`: 982 ms late | 264,543 (574) of 110 million | 90 | 2.0, 5.0 | 0.17 |
| 144; 24 + 12 | 3.3 million | Four caches restart | on | `invalid`: 329 ms late | 248,493 (145) of 223 million | 105 | 1.8, 4.8 | 0.08 |
| 72; 12 + 12 | 1.65 million | A zone is cut off for 60 s | on | `recovered`; `shed_latency` fails | 187,657 (2) | 59 | 0.9, 1.7 | 0.11 |
| The same | | A third of the caches restart | off | `invalid`: 672 ms late in the collapse | 80.0 million of 114 | | | |
| The same | | | on | `invalid`: 285 ms late | 8,188 (68) of 158 million | 57 | 1.4, 3.7 | 0.11 |
| The same | | A zone is cut off, and riders are uncooperative | on | `recovered`; `shed_latency` fails | 22,398,233 (12,572) | 58 | 1.3, 2.9 | 0.10 |

The hit ratio before the fault was 91% to 94.6%, and the store 69% to 91% busy; the model has 94.7% and 68%. The safety promises held in every run. The verdict of controls on came 18 to 35 s after the load.

- **The rule for stalls works on real steal time.** Controls on lost about 8,000 requests twice, against 259,905 on the third cluster's quieter machines. These are different machines, so it is no controlled comparison.
- **The zone cost 0.19% of that minute's requests,** against a target of 0.1%, and 2 of 158,000 bookings. 35,000 were lost in the first 7 s. Two later bursts, of 44,000 and 67,000, were sheds of gateways, and the report names one that was out of CPU.
- **Uncooperative riders lost 23% of that minute's planned requests.** 14 million were refused as unavailable and 8 million shed. These riders do not hedge, and change their gateway only after a timeout or a connection error, but a gateway that is cut off from the rest of the chain still refuses.
- **More generators did not make the runs valid.** Each of the five invalid runs had one host that lost 55% to 81% of its CPU at that moment. The checker's limit for a late generator is unchanged.
- **`shed_latency` never held.** A host that stops for 50 to 200 ms makes every refusal behind it late, and every run had refusals.

I stopped there. A further run could only have waited for a quiet minute, and the release's code has no pair with both verdicts valid on these machines. What is left:

- Hosts with dedicated cores, which no cluster had.
- With controls on, the hit ratio starts 1 to 3 points low on hosts with steal time, and the store's demand then stays high for 15 s or more. Controls off start at the model's value. The cause was not traced; late feed relays are my guess.
- A leader whose host stalls still keeps its role.
