# Handing copies back to a cache node

## Problem

A rolling deploy of four machines, each with a booking node and the two cache nodes of the same keys, lost 11,967 requests.
The first restart lost nothing. While a machine was away, its siblings loaded its popular keys into their fallback caches.
But a copy went back to the cache node only when the node that held it missed that key there, and after the restart the
gateways sent those keys elsewhere. So each key was loaded twice, and the next restart took the only copy. A near cache had the
same gap: its hits never reached a restarted cache node.

## Choice

`CacheHandoff` is hinted handoff. A booking node remembers the keys that a cache node missed, and sends them when it returns.
A miss also tells when the node was last emptied, and then every local copy of its keys is sent. No copy costs a query, and
none is made before a fault.

Simulated lost requests. The rules were measured twice, before and after a change of the admission rule:

| design | rolling deploy, before | after | both tiers restarted in turn (`CacheFaultsTest`) |
|---|--:|--:|--:|
| No handoff | 12,035 | | 3,647 |
| Only after an emptying | | 6,113 | |
| Only the missed keys | | 3,196 | |
| **Both** | 3,737 | 2,356 | 189 |

On 71 random incidents with a loss it saves 154 of 135,525 requests, in three of them. The guess was that it would decide
the large rolling incidents of `search`. In the one examined, overlapping restarts took the majorities of shards instead.

Not built: placing a booking node's keys on other machines' cache nodes, which suits only one assignment of nodes to
machines; and copying every hit after a first fault, since a false suspicion would then enlarge the cache before any fault.

## A fault on the way

The first version waited until the cache node's feed was current, and asked every 20 ms. With a shard gone for good it never
stopped, and a run could not drain. Fills are now sent whatever the feed's state, and a healthy node is asked at most 50 times.
