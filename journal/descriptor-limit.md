# Riders could take all of a gateway's file descriptors

**Symptom.** Found by a model tester. With a limit of 4,096 open files, `/healthz` and the metrics hung.

**Cause.** Idle connections were closed only past 8,192, so `accept` failed first, on every port.

**Fix.** The rider port's limit leaves descriptors for the JVM, the other ports and the links to other nodes.

**Tests.** `NodeMainIT.servesEveryPortWithMoreConnectionsThanFileDescriptors`.

**Cost.** With a low limit, about 700 fewer rider connections than descriptors.
