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
