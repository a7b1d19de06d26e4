# Who decides on a repair, and where the replica goes

## Problem

A shard can [replace a machine](store-replacing-a-replica.md), but something must notice the loss, choose a host, start a process and give every node the new address. No single host's loss may stop that.

## Detection

| option | result |
|---|---|
| Runners watch each other | Rejected on paper. The minority side of a partition would start learners, which replace healthy replicas once it heals. It also misses a replica that runs but cannot write |
| **The leader reports its longest silent follower** | Chosen. Only a side with a quorum reports, and that is the side that can commit the change |

A silence outlasts the leader's terms, since `failover` can move leadership more often than the delay.

## Decision

| option | result |
|---|---|
| One host coordinates | Rejected. It needs an election of its own |
| The leader's host asks another host to start a learner | Rejected. Requests need retries, and a new leader repeats them elsewhere |
| **Every host plans all moves from the same reports, and starts those that fall to itself** | Chosen. The reports ride on the messages that runners already exchange |

A generation is `sequence * 256 + host`. So two hosts never build the same one, the shard's log says where a replica runs, and merging two hosts' tables is a maximum.
The replica keeps its node index, so clients, faults, metrics and the checker needed no notion of new nodes. Only its address changes, once its learner reports that it is admitted.

## What failed

- **15 learners for 5 replicas**, in the first test of a lost zone. Each host saw the shards become due in another order, so each found itself least loaded. Moves are now planned from half a second of silence on, and only started when due. That gives 5.
- One learner per shard at a time could deadlock, on paper: the move of a running replica needs the member that has just died, whose repair waited for that move. Only optional moves wait now.
- A new replica first took its predecessor's ports. Hosts that share an address, as in tests, could then not move a running one. Generations now alternate between two sets of ports.

## Limits

A host saves a learner's generation before it starts it, since the shard may need that learner after a restart of the whole chain. If the host is lost between the commit and its next report, the shard repairs that
member again after the delay. If a second replica of three restarts within that delay, the shard waits for the lost host, and a new machine under that host's name does not help without its `repairs.json`.

## Measured

All on real processes that shared three cores of a busy machine.

| run | result |
|---|---|
| Each replica of one shard is killed in turn, at 900 requests/s with a delay of 2 s | No request lost, and every promise holds. One run |
| Six hosts on loopback in three zones, at 200 requests/s with a delay of 5 s. One zone is killed, and 35 s later one more host | None of 15,097 requests lost, and the safety promises hold. One run, `invalid` for lack of CPU |
| A replica with 5 million bookings is killed, at 200 requests/s of which half are bookings | It has recovered 21.3, 20.0 and 21.7 s after the delay, and no request failed |

The learner first waited as long as a batch had taken including its own work, which gave 39.0, 37.0 and 33.5 s. The source is idle during that work, so only the round trip counts now.

### Again, on cores of their own

| run, with controls on | result |
|---|---|
| Each tier is doubled and halved, at 11,250 requests/s on 5 cores | None of 1,086,537 requests lost, and every promise holds |
| Each of ten nodes is drained in turn | None of 1,300,409, and every promise holds |
| Each replica of one shard is killed in turn, with a delay of 5 s | None of 618,472, and every promise holds |
| Six hosts on loopback in three zones, at 4,500 requests/s on 8 cores, with a delay of 10 s. One zone is killed, and 35 s later one more host | Every shard serves, with gaps of at most 0.62 s. 123 of 404,897 requests are shed after the last kill, when half of the cache tier is gone. `shed_latency` fails for 41 attempts |
| A replica with 5.09 million bookings is killed, at 1,000 requests/s of which half are bookings, on 4 cores | Rebuilt 22.9, 19.7 and 16.7 s after the delay. With a follower, no request failed. With the leader, in the first and third run, 33 and 29 failed for a client without retries; in the run that timed them, all at the kill |

Each row but the last is one run. Directories with 20,000 bookings that each of the four releases wrote before a SIGKILL, with one and with three replicas, opened with every seat unchanged.
