# A restored shard under running upper tiers

Found by a model tester. A shard was killed, given the directories of a backup and restarted, while the other tiers ran on.

| symptom | cause | fix |
|---|---|---|
| Reads omitted new bookings for up to 27 s, with `age_ms` under 250 | A version was only a count of sales. The store answered a poll for a later version with no sales, and the feed took that as proof of freshness | Entries and polls carry a hash of the sold seats |
| Every request got 503, although the shard had a leader | `ShardClient` ignored any leader below the highest term that it had seen | It forgets that term once a majority reports an earlier one |
| A train with free seats got 409 | `SoldOutTrains` never forgot | A mark counts only while the leader that sent it answers on the same connection |

## The hash

Restarting the feed when the version falls is not enough: the restored shard may have passed the old version by the next poll, and
entries of the old history travel on between caches. A random id for each leader would work, but would empty every cache at every
election. The hash is a sum over (key, seat), so the ledger keeps one number, and a feed finds the hash of an earlier version by
subtracting the sales that it retains.

- An entry is kept fresh only after the feed has reached its version with its hash. Until then it gets no sales from the feed, which may
  be of the other history.
- Of two replies that disagree, the later proof wins. A reply that ends at an earlier version shows a restore only if its poll was sent
  after the feed had passed that version; otherwise two replies have merely crossed.
- An entry that can no longer be served is replaced by a fill of a lower version.

Entries of the old history are still served until they are `max_staleness` old.

## Tests

`RestoredShardTest` failed in 8 of 9 cases without the fix. `AvailabilityCacheTest` has three cases for the order of entries and polls.
Two of `PlantedBugs` now have to forge the hash too, or the chain rejects their entries; their assertions are unchanged.

## Cost

8 bytes in each entry, fill and poll reply between nodes. No file format changes. While a shard has no leader, a booking of a sold-out
train waits or gets 503 like any other, where it used to get 409. CPU was not measured.
