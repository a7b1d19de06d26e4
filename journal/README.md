# Journal

Each entry records a problem, the options that were tried with their numbers, and the choice. An entry describes the code of its day; [docs/](../docs) describes the present.

## Key decisions

| topic | read first |
|---|---|
| The testbed as a whole | [One set of service classes for processes and simulation](runtime-seam.md); [Controls off: making the baseline honest](baseline.md); [What was taken from prior work](prior-work.md); [One fault model for both runtimes](fault-model.md); [Starting a run in the steady state](steady-start.md); [Riders that share no state](independent-riders.md); [Audit with a separate client and checker](audit.md); [Tuning the peer presets](peer-tuning.md); [Tests on all cores](fast-tests.md) |
| Speed and cost | [Where the time goes](where-the-time-goes.md); [The cost of a run](cost-of-a-run.md); [Event loop batching](event-loop-batching.md); [JVM options](jvm-options.md); [Keeping the generator on schedule](load-generator.md); [Simulation speed](simulation-speed.md); [HTTP/2 and the cost of a wake-up](http2.md); [The warm-up, and the time around the measured period](warm-up.md); [The path of a request between nodes](rpc-request-path.md); [The cost of a read in the caches](read-path.md); [A million requests/s on one machine](million-requests.md) |
| Admission and shedding in the chain | [Admission: decide on arrival, from predicted queue delay](admission.md); [Admission for an event loop](event-loop-admission.md); [What capacity to advertise](advertised-capacity.md); [Which loss in random incidents is avoidable](avoidable-loss.md); [Losses that another rule would avoid, and why each stays](loss-that-the-controls-accept.md); [Switching controls in a collapse](rescue.md); [What each rule of admission is worth](admission-ablation.md); [A loop paces itself under its share of the CPU](cpu-pacing.md); [A request that is too old to refuse is sent again](overdue-requests.md); [A gateway kept shedding on a machine with steal time](steal-time.md); [A throttled caller probes less](throttled-callers-probe-less.md); [Shedding the heaviest clients first](fairness.md); [The waiting room](waiting-room.md) |
| Retries, failover and the bound on store attempts | [One client stack, and the rules that earn a place in it](client-stack.md); [The bound on store attempts: check the windows, not a bank of credit](amplification-bound.md); [Failover: hold, hedge, and never probe with requests](failover.md); [Partial failures: judge nodes against their siblings, and fail over at the rider](partial-failures.md); [Deferred resends: probe with a budget, and keep one for the end](deferred-resends.md) |
| The chain's caches | [Freshness as a point in time](freshness-as-a-point-in-time.md); [The near cache, eviction by frequency, and ranking loads](near-cache.md); [The edge cache](edge-cache.md); [Which cache rules earn their place](cache-rules.md); [Where a dead node's keys are cached, and who fills](fallback-cache.md); [Handing copies back to a cache node](cache-handoff.md); [Relaying the change feed](feed-relays.md) |
| The gateway and connections | [Many, idle and stalled connections](connections.md); [Both ends prove the token](mutual-handshake.md); [What the JVM compiles at a first overload](first-overload.md); [Several event loops in a gateway](gateway-event-loops.md); [The path of a read in the gateway](gateway-request-path.md); [What HTTP/1.1 costs, and why it is not refused](http1-cost.md); [Packet loss and a packet limit, without root](packet-faults.md); [A connection paces its writes](write-pacing.md) |
| The store | [The start-up gate](store-start-up-gate.md); [A shard replaces the machine of a replica](store-replacing-a-replica.md); [Who decides on a repair, and where the replica goes](repair-without-a-coordinator.md); [Store elections](store-elections.md); [Foreign and forked data directories](store-foreign-directories.md); [Snapshots and the ledger](store-snapshots.md); [Moving leadership for the callers](store-leadership-transfer.md); [The CPU cost of replication](store-replication-cost.md); [The store at a million requests/s](store-at-a-million-requests.md) |
| Membership, hosts and live chains | [A membership with a version](membership.md); [What runs on real machines found](several-machines.md); [A lost host, and its return](lost-hosts.md); [A backup of a running chain](live-backup.md); [High-water marks outside the data](high-water-marks.md); [Cells: a node's peers do not grow with the chain](cells.md); [One command gives the verdict on several hosts](one-command-verdict.md); [`national-release` on real machines](national-release-on-real-machines.md); [Collapse on demand](collapse-on-demand.md); [What a report of another history may change](reports-of-another-history.md) |
| Verdicts and reports | [A checker that streams](checker.md); [Which late failures a fault excuses](exemptions.md); [A run ended before the relapse](relapse-after-one-ttl.md); [A lower bound on the loss](least-loss.md); [Explaining a collapse from its record](explanation.md); [The latency of a request without an answer](latency-of-unanswered-requests.md); [The route of an attempt](route-of-an-attempt.md); [Verdicts with populations and journeys](population-verdicts.md); [The end of the load faked a recovery](load-tail.md) |
| Simulation, sweep and search | [Every simulation pays for CPU, and a pass has a margin](cpu-margin.md); [CPU limits, real and simulated](cpu-limits.md); [The incident search](search.md); [Sweep: bisection and early stop](sweep.md); [A request that waits costs more](backlog-cost.md); [Fewer runs in a sweep](sweep-cost.md) |
| Scenarios | [Scenario loading](scenario-loading.md); [Fixed small forms in place of the shrinker](fixed-small-forms.md); [Any number outside a CSV file's table needs `rate_unit`](csv-numbers-outside-the-table.md); [Populations and journeys](journeys.md); [The on-sale, against a limit per client](on-sale.md) |
| Load on a user's own service | [Running a user's own service](own-service.md); [A verdict on a user's service that can gate a release](release-gate.md); [Three false verdicts on a user's service](failures-that-are-not-overload.md); [Load over https](https-load.md); [Journeys and several hosts for a user's service](service-journeys.md) |
| The library's cache and clients | [Moving the cache controls into the library](look-aside-cache.md); [Deadlines, retries and failover for RestClient](outgoing-http.md) |
| The library's gate and adapters | [A gate that learns from outcomes](gate-redesign.md); [Admission for blocking services](worker-gate.md); [A concurrency limit that needs no size](adaptive-limit.md); [The cost of a permit](permit-cost.md); [A proxy for services that are not Java](proxy.md); [The gate, second design](gate-second-design.md); [The proxy's speed and its own overload, second round](proxy-speed.md); [One outcome per request](one-outcome-per-request.md) |

## The testbed as a whole

- [0.2.0 against 0.1.0](comparison-with-0.1.0.md)
- [The redesign against its starting point](comparison-with-the-starting-point.md)
- [Bugs that the last review of 0.4.0 left open](open-finds-of-the-last-review.md)
- [An outside check of saved bookings](outside-check-of-saved-bookings.md)
- [An outside check of the gate](outside-check-of-the-gate.md)
- [An outside check of the fixes to false verdicts](outside-check-of-verdicts.md)
- [An outside check of the chain of 0.5.0](outside-check-of-0.5.0-chain.md)
- [An outside check of the proxy, the waiting room and journeys](outside-check-of-0.5.0-proxy.md)
- [The regression check of 0.5.0](regression-check-of-0.5.0.md)
- [The figures of 0.5.0](figures-of-0.5.0.md)
- [The known issues and their tests](known-issues-and-their-tests.md)
- [A manual that lets a reader predict](manual.md)
- [Seeded results could differ between processors](strict-math.md)

## Speed and cost

- [A seeded stream for each group of keys](arrival-streams.md)
- [What the fixes since 0.3.0 cost the default run](cost-of-the-fixes.md)
- [The path of a request in the generator](generator-request-path.md)
- [Millions of keys made a run invalid](key-tables-stalled-generator.md)
- [The memory of long-lived nodes](node-memory.md)
- [A run near a million requests/s did not finish](overloaded-run-ends-late.md)
- [The time after the measured period](after-the-measured-period.md)
- [A warm-up with a time limit](bounded-warm-up.md)
- [The warm-up never met an expired entry](expired-entries-in-the-warm-up.md)
- [A generator lags on a machine with steal time](generator-under-steal-time.md)
- [The latency of a request between hosts](request-latency-between-hosts.md)
- [The time before the warm-up, and the preload](start-up-time.md)
- [Where the time of `national-release` goes](time-of-national-release.md)

## Admission and shedding in the chain

- [A cost estimate that shed every booking](booking-cost-estimate.md)
- [Bookings queued for a shard that was down](bookings-of-a-shard-that-is-down.md)
- [The advertised capacity was too high for a restart of the booking tier](capacity-ignored-lost-popularity.md)
- [The advertised capacity under a CPU quota](capacity-under-a-quota.md)
- [An advertised capacity that did not recover](capacity-with-cpu-and-uneven-shards.md)
- [A fresh chain shed bookings in its first second](cold-chain-sheds-bookings.md)
- [Reads waited for CPU past `max_staleness`](cpu-queue-staleness.md)
- [An idle gateway shed most of a deep pipeline](deep-pipelines.md)
- [Long slices make h2c refusals late](late-refusals-after-long-slices.md)
- [Late refusals that need no CPU limit](late-refusals-behind-queues.md)
- [A switch to `netflix` killed every node](netflix-switch-killed-nodes.md)
- [Reads of bookings displaced new bookings](priority-of-booking-reads.md)
- [The limit on queued bookings shed a bulk load, and let reads displace bookings](queued-booking-limit-shed-too-much.md)
- [Reads displaced bookings in an overload](reads-displace-bookings.md)
- [A rescue did not stop the expired requests that a node had accepted](rescue-kept-expired-calls.md)
- [One rider's short deadline shed the others](short-deadlines.md)
- [Doomed bookings](sold-out-trains.md)
- [Bookings with short timeouts stayed refused](store-short-deadlines.md)
- [A switch of the controls failed bookings on a healthy chain](switch-failed-bookings.md)
- [Wake-ups used up a CPU quota](wake-ups-used-the-cpu-quota.md)
- [The advertised capacity counted the keys of lost booking nodes twice](capacity-counted-lost-nodes.md)
- [A learned CPU share outlived its shortage](learned-share-outlived-shortage.md)
- [A standing queue kept gateways overloaded](standing-loop-queue.md)

## Retries, failover and the bound on store attempts

- [One debt limit for the bound on store attempts](amplification-debt-limit.md)
- [A client that sent only batches earned no retry](batches-earned-no-retry.md)
- [Delayed first attempts broke the bound on store attempts](delayed-first-attempts.md)
- [Hedged bookings kept a shard full](hedged-bookings.md)
- [Hedges kept HTTP/1.1 gateways out of CPU after the trigger](hedges-kept-http1-gateways-overloaded.md)
- [Uniform latency on a busy host](latency-on-a-busy-host.md)
- [On a quiet chain, repeating a 504 never gave the outcome](marked-repeat-on-a-quiet-chain.md)
- [A wrong prediction of the rate broke the bound on store attempts](repaying-the-bound-with-refusals.md)
- [Round robin loaded some booking nodes more than others](round-robin-was-uneven.md)
- [Latency that every alternative shares](shared-latency.md)
- [The first seconds after a zone is lost](zone-loss.md)

## The chain's caches

- [A feed message with too few shards ended a node](feed-message-out-of-range.md)
- [The feed's polls sustained a collapse](feed-poll-budget.md)
- [A fallback cache in the gateways](gateway-fallback-cache.md)
- [A near cache that stayed empty](near-cache-without-misses.md)
- [A restored shard under running upper tiers](restored-shard.md)
- [A suspended host served stale reads](suspended-host.md)
- [A gateway's change feed stopped for good](gateway-feed-stopped.md)
- [Controls on loaded the store more on machines with steal time](store-load-with-stalls.md)

## The gateway and connections

- [A proxy could cache seats](cache-control.md)
- [A client's clock could end a gateway, or shed a connection](client-clock.md)
- [At its connection limit a gateway refused without a reply](connection-limit-gave-no-reply.md)
- [Expired bookings on a connection that was opened during a pause](connection-opened-during-pause.md)
- [Riders could take all of a gateway's file descriptors](descriptor-limit.md)
- [A resumed gateway executed expired bookings](expired-backlog-after-pause.md)
- [A booking that was sent once got 200](first-request-gets-201.md)
- [A gateway that had not joined answered 400 for a valid seat](gateway-before-joining.md)
- [With controls off, `gateway-cpu` did not always collapse](gateway-cpu-did-not-collapse.md)
- [An HTTP/1.1 client that closed its output lost its responses](half-closed-connections.md)
- [An exception in one HTTP request ended the node](handler-exceptions.md)
- [16,000 bytes of headers passed the limit of 8,192](header-line-ends.md)
- [A gateway that is out of CPU can refuse a health check](health-check-on-a-closed-listener.md)
- [The held bookings of a long pause timed out](held-bookings-timed-out.md)
- [Incomplete requests escaped the limits of memory and time](incomplete-requests.md)
- [One inner request with a field out of range ended a node](invalid-inner-requests.md)
- [After a long pause, a node executed requests that had expired](long-pause-hid-transit-time.md)
- [Thousands of h2c connections collapsed a gateway that was out of CPU](many-http2-connections.md)
- [A name lookup could block an event loop](name-lookup-blocked-loop.md)
- [A send time of another clock let reset bookings execute](other-clock-released-reset-bookings.md)
- [The refusals of a pause's backlog skipped an injected delay](pause-refusals-skipped-link-faults.md)
- [The reset after a long pause failed the attempts since the resume](reset-after-a-long-pause.md)
- [A reset booking has an unknown outcome](reset-bookings-have-an-unknown-outcome.md)
- [Ordinary h2c clients stayed cut off after a gateway's pause](retransmission-backoff-after-pause.md)
- [A second pause closed the listener of an idle gateway](second-pause-closed-listener.md)
- [A second pause released held bookings ahead of their resets](second-pause-released-reset-bookings.md)
- [Riders could reach the warm-up's trains](shadow-trains.md)
- [A cache took separate bursts of a shared backlog for one overload](shared-backlog-shed-every-burst.md)
- [Staleness is checked at the write](staleness-at-the-write.md)
- [A caller whose clock had stood still had its requests expire for a minute](stalled-clock-expired-requests.md)
- [Three documented responses did not reach the client](unreadable-limit-responses.md)
- [A peer with another secret could fill the log](warning-rate.md)
- [A switch of controls left requests without a reply](switch-dropped-held-requests.md)

## The store

- [A deleted ledger kept a chain from reopening](store-changed-file.md)
- [Two machines of one replica each had a majority of five](store-concurrent-gates-of-five.md)
- [Deleting the lock files stopped a shard](store-deleted-lock-file.md)
- [A replaced machine that returned blocked elections](store-duplicate-blocks-election.md)
- [A replaced machine completed a majority of five](store-duplicate-of-five.md)
- [A replaced machine that returned became a second leader](store-duplicate-replica.md)
- [A replaced machine formed a second majority](store-duplicate-splits-shard.md)
- [A later term of a foreign directory replaced acknowledged bookings](store-forked-term.md)
- [A large shard could not start again](store-large-ledger-restart.md)
- [A replica died when its bookings filled the heap](store-ledger-limit.md)
- [A kill during a rewrite of `bookings.log` lost bookings](store-ledger-rewrite-lost-bookings.md)
- [A shard did not restart while its longest log was on a full disk](store-longest-log-unwritable.md)
- [A shard without any `bookings.log` started empty](store-lost-ledgers.md)
- [`up` hung when every `raft.log` was older than the bookings](store-lost-log.md)
- [Checks that the store's audits had left open](store-open-checks.md)
- [A past slow sync delayed the next election](store-past-slow-sync.md)
- [A replica wrote into another chain's directory](store-replaced-directory.md)
- [A ledger seemed to be ahead of its own log](store-request-id-in-history.md)
- [One follower's restart filled a shared disk](store-restart-fills-disk.md)
- [A resumed follower deposed the leader on a slow link](store-resumed-follower.md)
- [A resumed replica of five stops a serving shard](store-resumed-replica-of-five.md)
- [A failed write loaded a second ledger](store-second-ledger.md)
- [A shortened ledger was never repaired after a failed write](store-shortened-ledger.md)
- [Catching up flooded a slow link](store-slow-link-catch-up.md)
- [Slow disks and links on a whole shard](store-slow-replication.md)
- [Slow syncs of a leader and its follower fell out of phase](store-slow-syncs-out-of-phase.md)
- [One stale route sent a replacement back to its gate without end](store-stale-route-of-five.md)
- [One killed replica and one restart stopped a shard](store-stopped-replica.md)
- [A single replica could not tell a torn write from lost bookings](store-sync-mark.md)
- [A complaint from an unknown replica ended the leader](store-unknown-replica.md)
- [An upgraded shard with a lost disk waited for the operator](store-upgrade-waits.md)
- [A zero-filled record kept a single replica from starting](store-zero-filled-record.md)
- [A zeroed block dropped acknowledged bookings](store-zeroed-sector.md)
- [A leader that had lost its CPU kept its role](throttled-leader-kept-its-role.md)
- [A death during a move](store-death-during-a-move.md)
- [After and during a hung disk](store-hung-disk.md)
- [A deleted ledger was not rewritten](store-idle-damage.md)
- [Known losses and outages of the store](store-limits-of-the-marks.md)
- [Directories with bookings were ignored](store-unread-directories.md)
- [A leader with steal time shed bookings that had time](stalled-leader-shed-bookings.md)

## Membership, hosts and live chains

- [Commands on a running chain of an earlier release gave an obscure error](command-on-chain-of-earlier-release.md)
- [A conflict ended `up` while another host was late](conflict-ended-up-early.md)
- [Commands on a copy reached the original chain](copied-address-files.md)
- [A delayed disk fault never started after a host had rejoined](delayed-fault-after-rejoin.md)
- [The disk guard ended before a replica had caught up](disk-guard-ended-early.md)
- [A second machine with the same host index was accepted](duplicate-host-index.md)
- [An earlier switch of a cut-off host could win](earlier-switch-won.md)
- [`up` started a shard whose files were all empty](empty-files-counted-as-data.md)
- [`up` replaced an explicit shard count by the directory's](explicit-shard-count-replaced.md)
- [A failed fault was applied when its host returned](failed-fault-applied-later.md)
- [A failed first start deleted bookings](failed-start-deleted-data.md)
- [`fault` waited for a host that had just failed](fault-waited-for-lost-host.md)
- [A file error in one restart ended the chain](file-error-ended-chain.md)
- [The disk guard counted an idle replica without files as intact](idle-replica-without-files.md)
- [`up` started empty beside restored data](layout-taken-from-data.md)
- [`up` hung on a copy of a running chain](live-backup-hung-up.md)
- [The live page was green while riders failed](live-page-missed-failures.md)
- [The live page probes its gateways](live-page-probes.md)
- [A single replica started empty, and its seats were sold twice](only-replica-started-empty.md)
- [A pause of a killed node was reported as applied](pause-of-a-killed-node.md)
- [A rebuild deleted the jars of a running chain](rebuild-deleted-running-jars.md)
- [A returning host exited during a fault or a collapse](returning-host-failed-in-fault.md)
- [A fault on a role without a holder hung, and fired later](role-fault-stayed-pending.md)
- [`run` moved the directory of a live chain](run-moved-live-directory.md)
- [Each `up` doubled the data on disk](saved-disk-copies.md)
- [Scaling and draining without loss](scaling-without-loss.md)
- [Several hosts without their files sold every seat again](shard-lost-on-every-host.md)
- [`status` showed old states as present](status-showed-old-state.md)
- [`up` deleted a user's files](up-deleted-user-files.md)
- [A fault that raced a replica's move](fault-raced-a-move.md)
- [The live page missed resizes and other hosts' faults](live-page-missed-changes.md)
- [Every host sent the whole load](load-of-several-hosts.md)
- [Repairs that were blocked, early or lost](repairs-that-never-ended.md)
- [What a report of another history may change](reports-of-another-history.md)
- [A resize that was not saved, or not yet restored](resize-was-not-saved.md)
- [Resizes that left a tier without a running node](scale-in-kept-dead-nodes.md)
- [Starting hosts miscounted a restore, or waited without a reason](hosts-that-waited-or-miscounted.md)
- [A repeated restore overwrote replicas](repeated-restore-overwrote-replicas.md)

## Verdicts and reports

- [Alternating faults stayed exempt](alternating-faults-stayed-exempt.md)
- [`amplification` failed a chain that sent one query per request](amplification-across-a-step.md)
- [`benchmark --controls` was ignored if every variant named its controls](benchmark-ignored-controls.md)
- [`benchmark --from` merged variants](benchmark-merged-variants.md)
- [`benchmark` skipped a scenario's variants](benchmark-skipped-variants.md)
- [The checker's memory on long runs](checker-memory.md)
- [A mean hid a collapsed shard](collapsed-shard-averaged-out.md)
- [A missing or damaged event log passed](damaged-event-log-passed.md)
- [The delay of an unused booking node excused refusals](delay-of-unused-booking-node.md)
- [An explanation said "Infinity times slower"](infinite-slowdown-in-explanation.md)
- [An interrupted series left a passing `result.json`](interrupted-series-passed.md)
- [The least possible loss exceeded the real loss](least-loss-beside-a-killed-replica.md)
- [Headlines hid a missed limit, and took an invalid run for a failure](misleading-headlines.md)
- [A simulated phase that timed out printed a stack trace](phase-timeout-stack-trace.md)
- [`rank` preferred controls off](ranking-preferred-controls-off.md)
- [The read-back began before the store was idle](read-back-before-store-was-idle.md)
- [`check` merged hosts of different runs](records-had-no-run-id.md)
- [The recovery time was early](recovery-time-was-early.md)
- [A reused output directory kept earlier results](reused-output-kept-results.md)
- [Runs that end without a verdict](runs-without-a-verdict.md)
- [Every attempt at a stopped gateway was exempt](stopped-gateway-exemption.md)
- [An exhausted container was a valid host](container-limits.md)
- [The explanation blamed a shard that was not the limit](explanation-blamed-a-busy-shard.md)
- [The end of the load faked a recovery](load-tail.md)
- [No sample was taken for success](no-sample.md)
- ["Lost bookings" had two meanings](one-meaning-for-each-loss.md)
- [A run ended while the chain could still relapse](run-until-settled.md)
- [The runner's memory grew without levelling off](runner-memory.md)
- [Limits, promises and keys that were skipped](skipped-checks.md)

## Simulation, sweep and search

- [Loads below the safe load collapsed](collapse-below-safe-load.md)
- [Six drawn chains were overloaded before any fault](drawn-chains-were-overloaded.md)
- [`search` missed late collapses](search-missed-late-collapses.md)
- [A simulated collapse needs gigabytes of heap](simulated-collapse-needs-heap.md)
- [Time in a simulated sync](simulated-disk.md)

## Scenarios

- [Automatic sizing](automatic-sizing.md)
- [Rows with the time `########` were dropped](csv-hashes-were-comments.md)
- [A per-second query in a CSV note was refused](csv-query-notes.md)
- [A CSV file's unit outside its header was ignored](csv-unit-outside-header.md)
- [`scenario.yaml` repeated variants as other runs](effective-scenario-changed-variants.md)
- [A variant's `workload.rate` was ignored](ineffective-variant-keys.md)
- [Units of a rate CSV](rate-csv-units.md)
- [Shipped scenarios did not fit two cores](shipped-scenarios-on-two-cores.md)
- [An automatically sized directory did not reopen](sized-directory-did-not-reopen.md)
- [A reduction averaged out a hot shard](sizing-averaged-out-hot-shard.md)
- [Automatic sizing changed what a fault hits](sizing-changed-fault-targets.md)
- [A reduction changed the hit ratio of a cache that evicts](sizing-changed-hit-ratio.md)
- [A reduction enlarged a small pool](sizing-enlarged-small-pools.md)
- [Automatic scaling voided CPU limits](sizing-ignored-cpu-limits.md)
- [A reduction kept the cost of the feed's polls](sizing-kept-the-polls.md)
- [Automatic sizing loosened the counts of `expect`](sizing-loosened-expect.md)
- [A reduction broke `shed_latency` in a severe slowdown](sizing-slowed-small-shards.md)
- [An unpaired surrogate failed only after the run](unpaired-surrogate-in-scenario.md)
- [A CSV file's title was refused, with advice that multiplied the load by 60](csv-header-unit.md)

## Load on a user's own service

- [`body_contains` searched compressed bytes](compressed-body-was-not-searched.md)
- [A hung service got the fault](fault-ran-on-hung-service.md)
- [h2c riders shared one stream limit](h2c-riders-shared-a-stream-limit.md)
- [A healthy h2c service was `collapsed` after packet loss](h2c-riders-shared-tcp-backoff.md)
- [The health gate missed an early outage](health-gate-missed-early-outage.md)
- [The health gate recorded a surge late, so a failing service passed](health-gate-shifted-surge.md)
- [The probe's burst made a healthy service unhealthy](probe-burst.md)
- [A rare request that kept failing was `recovered`](rare-kind-passed.md)
- [A service's sweep wrote another exit status than its own](service-sweep-exit-status.md)
- [A `start` without `stop` was terminated after 50 s](start-without-stop-was-killed.md)
- [The losses of a surge made a slow service "unhealthy before the trigger"](surge-losses-failed-health-gate.md)
- [Placeholders were not escaped in XML bodies](xml-body-was-not-escaped.md)
- [The health checks of a service, and the progress table](health-of-a-service.md)
- [The load client guessed, or broke, at the edges of HTTP](load-client-protocol-errors.md)
- [`--controls on` gave a service another load](same-load-behind-the-proxy.md)
- [Redirects, logins and 401s counted as answered requests](step-counts-once.md)
- [The load client repeated a write after a 302](write-repeated-after-302.md)

## The library's cache and clients

- [The cache dropped its entries when an HTTP source was overloaded](cache-drops-entries-on-http-failures.md)
- [Clock skew undid an invalidation](clock-skew-undoes-invalidation.md)
- [Work before a cache's read turned its pacing off](earlier-work-disabled-cache-pacing.md)
- [An executed PUT was reported as a shed](executed-write-reported-as-shed.md)
- [A request whose proxy tunnel failed was not moved](failed-tunnel-was-not-moved.md)
- [A request without a deadline gave its gRPC calls one of 100 years](grpc-call-got-endless-deadline.md)
- [One gRPC caller cancelled the cache's shared load](grpc-caller-cancels-shared-load.md)
- [Some gRPC retries escaped the budget](grpc-retries-escape-budget.md)
- [A hedged PUT overwrote a later PUT](hedged-write-overwrites-later-write.md)
- [Hung loads stopped every later load](hung-loads-stop-cache-fills.md)
- [A GET that lost its connection was resent outside the budget](jdk-resend-escapes-budget.md)
- [A lagging replica undid an invalidation](lagging-replica-undoes-invalidation.md)
- [A load that was refused at its deadline lost its reason](late-load-lost-its-refusal.md)
- [A pause of the source turned the cache's pacing off](pause-disables-cache-pacing.md)
- [A POST was executed once for each replica](post-repeated-after-redirect.md)
- [A cached value went back to an older one](queued-load-lets-value-regress.md)
- [A read after `invalidate` joined an earlier load](read-joined-load-before-invalidation.md)
- [A redirected DELETE was reported as a shed](redirected-delete-reported-as-shed.md)
- [A refused connection was recognised only in English](refusal-depended-on-locale.md)
- [A rejected gRPC call leaked a permit](rejected-grpc-call-leaks-permit.md)
- [The request factory exceeded its retry budget](request-factory-exceeds-retry-budget.md)
- [A cancelled call was retried](retry-after-cancellation.md)
- [A retry of `RetryExecutor` ran without its request's context](retry-lost-its-context.md)
- [A request's shorter timeout header was replaced](shorter-timeout-header-was-replaced.md)
- [The cache reported an absence older than its bound](stale-absence.md)

## The library's gate and adapters

- [Where the adapters contradicted their dependencies](adapter-mismatches.md)
- [An asynchronous cache miss turned the HTTP gate off](async-cache-read-disables-gate.md)
- [A servlet saw two different `AsyncContext` objects](async-context-identity.md)
- [Cache hits hid the queue of a route's misses](cache-hits-hide-misses.md)
- [A cache load deadlocked a data source gate](cache-load-deadlocks-gate.md)
- [A route whose requests all missed the cache got no limit](cache-miss-hides-bottleneck.md)
- [Continuations ran in another request's context](continuation-in-another-requests-context.md)
- [A second bean name took a pool out of its transaction](data-source-alias-escapes-transaction.md)
- [Delayed requests at a database's gate](delayed-requests-at-a-database-gate.md)
- [The gate's limit after a drain, and routes that only look cheap](gate-after-a-drain.md)
- [The proxy starts requests in batches](proxy-start-queue.md)
- [Figures of earlier builds of the proxy and the library](proxy-and-library-earlier-figures.md)
- [A fan-out bypassed a fixed limit](fan-out-bypasses-limit.md)
- [A fast route was shed after one slow request](fast-route-shed-after-slow-request.md)
- [Functional routes and Ant patterns shared one queue](functional-and-ant-routes.md)
- [A healthy slow route was shed](healthy-slow-route-shed.md)
- [Hung requests blocked a healthy route](hung-requests-block-route.md)
- [A shed lacked Spring Security's inline CORS policy](inline-cors-policy.md)
- [`queryForStream` leaked a permit](jdbc-stream-leaks-permit.md)
- [A servlet test could hang on a busy machine](jetty-loses-short-timeout.md)
- [Overloads that the gate detects late](late-detection.md)
- [A limit was confirmed without evidence](limit-confirmed-without-evidence.md)
- [Long polls and streams were taken for a stall](long-polls-taken-for-stall.md)
- [Observe-only mode miscounted sheds](observe-only-miscounts.md)
- [Open long polls defeated the limit of other routes](open-polls-hide-overload.md)
- [A background route was shed last](priorities-across-routes.md)
- [The starter answered valid requests to another servlet with 500](raw-path-of-another-servlet.md)
- [A priority's route did not match with its servlet's prefix](route-with-servlet-prefix.md)
- [Two overloaded pools share one limit](separate-pools-share-a-limit.md)
- [A shed inside an include gave status 200](shed-in-an-include.md)
- [Sheds of the framework's own queries gave wrong replies](shed-in-authentication.md)
- [The slow start shed long polls](slow-start-sheds-long-polls.md)
- [A service that started in an overload stayed collapsed](start-in-overload.md)
- [The task of an ended task deadlocked a fixed gate](task-of-ended-task-deadlocks-gate.md)
- [Long polls that timed out kept their permits](timed-out-polls-kept-permits.md)
- [A clock that was set back kept the waiting room open](clock-step-keeps-waiting-room-open.md)
- [Coalescing shared wrong responses, shed a slow route and hung the proxy](coalescing-shared-wrong-responses.md)
- [A hung request kept a breaker open](hung-request-kept-breaker-open.md)
- [A background route that began during an overload was never shed](late-background-route-never-shed.md)
- [The library's recorded issues: one fix, and why the others have none](library-issues-without-a-fix.md)
- [One client's timeout, path or cookies decided for others](one-client-decides-for-another.md)
- [One outcome per request](one-outcome-per-request.md)
- [Healthy upstreams got no traffic](proxy-balancing.md)
- [The proxy mixed two clocks, and `proxy switch` changed too many proxies](proxy-clock-and-switch.md)
- [A disconnect arrived 5 s late, and a half-close lost its response](proxy-disconnects.md)
- [An early response truncated its upload](proxy-early-responses.md)
- [The proxy's metrics were empty, wrong, or blocked a restart](proxy-metrics.md)
- [Slow downloads were cut, and stalled uploads blocked their connection](proxy-slow-readers.md)
- [Upstream connections that failed healthy requests](proxy-upstream-connections.md)
- [A CORS filter of other URLs turned sheds into 403](unmapped-cors-filter.md)
- [A few requests with a long timeout steered their route's limit](long-timeouts-steered-the-limit.md)
- [A private page's 5xx reached other addresses](private-read-shared-its-error.md)
- [The proxy closed a connection whose body was unread](proxy-closed-before-the-body-was-read.md)
- [Requests that a pool's gate cannot shed](shed-at-the-first-call.md)
