# A conflict ended `up` while another host was late

Found by a model developer, in the code. Two replicas that contradict each other are undecided until the third replies. If its host started over 10 s later,
`up` ended on the first two, although the shard would have served.

**Cause.** The 10 s for an election began when the host's own nodes were ready.

**Fix.** They begin once every replica of the shard has reported.

**Test.** `ConflictMonitorTest`. On real processes, with the third host 35 s late, `up` ended before the fix and served after it.

**Cost.** If a host never comes, `up` waits for its start-up timeout of 10 minutes, as it does without a conflict. Only the replica's log then names the conflict.
