# An outside check of saved bookings

A model tester that wrote none of the code checked backups, high-water marks, the handshake, repairs, scaling and the gateway's checks after a pause. It used real processes on 3 cores of a busy
machine, so the runs show safety and no speed. A recording client sent Zipf-distributed keys, with 5% more on one hot key, over HTTP/2 and HTTP/1.1. A checker that shares no code with the product read the record.

## The promises

1. An acknowledged booking survives, no seat is sold twice, and no read is over 2 s stale, also while tiers are resized or drained and replicas are rebuilt.
2. A backup holds every booking that was acknowledged before it began. An interrupted or damaged one is refused.
3. A plain copy holds those bookings too, or `up` names what it lacks.
4. Old, empty and foreign directories serve only after `marisol restore`. A healthy chain serves after any kill, power loss or restart.
5. Directories of earlier releases open whole, and a layout that contradicts them exits 2.
6. No connection carries the secret.

## What was tried

| run | result |
|---|---|
| One host, 3 replicas: power loss of the leader and of the whole shard, and then SIGKILL of `up` under load | 53,933 attempts and 12,649 bookings, no violation. The chain reopened by itself. The mark was 64 bookings behind |
| A backup during that run, and one that got SIGKILL | 6,769 of 6,769 earlier bookings; refused |
| Three plain copies during it, in a random order of files, with 0, 0.4 and 0.8 s between files | 2,436, 4,475 and 7,096 earlier bookings, none missing. The third was refused by its mark until a restore |
| One host, two shards of 1 replica, two faults, and SIGTERM under load, after the fix below | 31,109 attempts and 8,847 bookings, no violation, and all of them in the marks. A backup had 6,250 of 6,250 earlier bookings, and a plain copy 4,879 of 4,879 after `accept-loss` |
| Four hosts with `repair_delay: 4s` for 310 s: hosts killed and paused, all killed during a repair, a leader cut off, an old image, two retirements, drains and four resizes | 149,078 attempts and 13,709 bookings, no violation. The stalest read was 0.57 s old |
| The first and last of its eight backups, restored on one host | 1,550 and 12,442 earlier bookings, none missing |
| Directories of 0.4.0 after SIGKILL, with 1 and 3 replicas | 700 of 700 each. Put back later, they were refused with both counts |
| A backup with a flipped bit, a cut end or another shard's file; a shard of the restored chain in the original; a restored chain without `data/` | All refused |
| A mock listener on the ports of a stopped host | 649 packets from runners, nodes and `marisol backup`, each of 64 bytes with its own proof. None held the secret |
| A gateway paused 12 times under load, and paused with expired bookings in its sockets | No stale 200. None of 775 and of 400 expired bookings was saved |
| A surge of bookings that ends with a backlog, three times | 1.023, 0.98 and 1.028 store attempts per request |
| A gateway with a quota of 0.1 cores | It advertised 420/s, and served all of 336/s |

## What was found

**A clean stop saved an old mark.** After 740 bookings and SIGTERM the mark was 736. `up` waited 300 ms for the last reports, so the first guess was a busy machine, and the wait was replaced by a command
that each replica answers with its mark. The new test still failed, with 18 of 20, and it showed that no booking had succeeded after the signal. The process group had its own shutdown hook, which killed every node while
the other hook waited. The earlier test had passed because it ran another command between its last booking and the stop. Now there is one hook, which kills the gateways, asks the replicas, and then kills the rest.
The gateways go first, since they would otherwise acknowledge bookings after the last mark.

**`marisol restore` accepted any directory.** For `DIR/data` it reported success, wrote two files there, and left the real marks as they were. It now exits 2.

**The test of reads after a restore was weaker than the script that it replaced.** Its booking node restarted with the store, the term never went back, and the cached entry could expire before the read.
The store now has a host to itself, gains three terms before the restore, and passes its old version again afterwards, with a TTL of 10 minutes. The test fails if the change feed keeps its epoch across a restore.

**A suspicion that the runs did not confirm.** A read expires at its start plus the bound minus its age, which counts a slow read's duration twice. With delays of 0.3 to 1.2 s, all 200 reads got 200 or 503, and none a closed connection.

## What stays open

- After a crash, or after Ctrl-C in a terminal, which also signals the nodes, the marks lack the last few tenths of a second. Directories that lack only those bookings serve without a message.
  The same holds for a single replica that other hosts' gateways use until its host stops. Only a copy from those last moments can be such a directory.
- A refused start gives the old directories a later term. One current directory beside two of them then does not win, and the shard stays refused. It served whole once all three current ones were put back.
- From reading only: a host with the marks of a copy that ran further by itself keeps them when its data is moved away. Its replica would then not serve when elected, and does not hand over.
- Not tried: five replicas, a real power loss, zones, and a backup near the chain's capacity.
