# Many, idle and stalled connections

**Problem.** The testbed's riders used only h2c, with one connection per generator and gateway. Ordinary clients broke a
gateway in three ways that no run could show. Figures are from virtual machines with 8 or 32 EPYC cores and JDK 25, one
run each.

## Reconnections after a pause

An HTTP/1.1 client closes its connection at a timeout, so during a pause every request opens a new one. A gateway
accepted 502 connections/s: Netty's epoll transport stops after one `accept` unless its allocator is told that a short
read proves nothing, and the loop polled 500 times a second. At 2,000 requests/s the accept queue never drained after a
3 s pause, and goodput stayed at 0 with controls on.

| change | gain |
|---|---|
| Up to 64 accepts in a poll, and another poll at once | `wrk -c200 -H 'Connection: close'`: 502 to 14,000 and 16,100 requests/s |
| A request's age comes from `TCP_INFO` after a stall and on a new connection | Not measured alone. Before, every request read in the first iteration after a pause was taken to be as old as the pause, so fresh ones were refused as expired, and late. Time in the accept queue was not counted at all |
| Input that waited over 50 ms on a connection that its client has closed is dropped unparsed | Not measured alone. The accept queue holds up to 4,096 such requests |

Together, the same open-loop client is back at full goodput in the first 2 s after the pause, at 2,000 requests/s on one
gateway. At 8,000 it gets 4,900 refusals in the next 8 s.

The first runs with `rider.protocol: http1` were invalid, and the fault was the generator's. An attempt costs it 35 µs
instead of 12, and 70 with a new connection. Once it lags it finds no idle connection and opens more. With one generator
per 5,000 requests/s instead of 25,000, and short-lived connections during the warm-up, its worst lag fell from 427 ms at
18,000 requests/s to 34 ms at 15,000.

With the store overloaded as well, an independent client still saw 36 to 59 requests, sent 50 to 170 ms after the resume,
refused after 60 to 136 ms. They wait behind the backlog, which also uses up the allowance that the store has for overdue
requests. Two changes followed, each tried once on a busy machine. With streams that were reset during the pause dropped,
105 failures were late. With fresh requests also served ahead of the backlog, 71 were. A new
connection still waits in the accept queue behind the abandoned ones. The next steps, with the same client on a busy machine:

| step | late refusals in each run |
|---|---|
| No recompilation at the first backlog ([rescue.md](rescue.md)) | 8 |
| Abandoned connections are closed before they get a pipeline; 32 accepts in a poll; all overdue requests wait until the input is read, then run newest first | 11, 13 |
| Only requests that began before the resume wait, and are released oldest first over 100 ms | 4, 5, 2 |
| The same, newest first | 0, 0, 0 |

Holding every overdue request also held the new ones that had waited 20 ms. Oldest first failed for requests without a
send time, whose age after a stall is a guess. Newest first would let the oldest expire, so `StallBacklog` runs a
request at once when it has under 75 ms left. With 200 ms, those requests joined the overloaded store's queue, and 21 and 46
refusals were late again, and 2 and 4 with 75 ms. Starting the release 40 ms after the last read gained nothing alone (8, 9, 3).
Holding the stall's bookings too gave 0, 0 and 39. In the last, the pause had begun in the middle of an iteration, whose lag
then did not show it. Each read now checks for that. Six runs then had 0, 0, 0, 1, 0 and 4, of about 55 ms.
Those counts start at the resume. Two of the last nine runs also had one refusal of 52 or 54 ms before the pause, and failed for it. Its first version polled the clock in each iteration, which never ends in virtual time.

Also, the kernel drops a SYN while the accept queue is full, and the client repeats it after 1 s. With 3,750
uncooperative requests/s per gateway, 27 attempts sent just after the resume timed out, most likely for that reason.
Cooperative riders avoid a silent gateway, and never fill its queue.

## Clients that do not read

Each limit was per connection, and 200 connections times 65,536 blocked streams exceeded the heap.

| option | outcome |
|---|---|
| Smaller limits per connection | Not built. A generator needs the large ones, and 8,192 connections multiply any limit |
| One budget of 64 MiB, enforced by closing the connections that hold most | Chosen. The gateway survives, but each round of 200 such clients still left 300 MiB of garbage in the old generation |
| Also refusing new streams while flow control admits no response | Chosen. 150 MiB a round for slow senders, but 600 MiB for fast ones, and other riders were shed |
| Also 256 KiB of requests per poll, unboxed stream ids, and a close after 1,000 refusals in a row | Chosen. 95 MiB a round for fast senders; all are closed, and other riders are answered |

Output buffers now belong to the loop and not to a connection, which could keep 256 KiB while idle.

## Idle connections

At the connection limit the newest connection was closed, so 10,000 idle ones locked riders out. Now the one that has
been longest without an executing request is closed. A stalled connection counts as idle.
