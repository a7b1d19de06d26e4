# The latency of a request without an answer

**Problem.** Percentiles covered only answers. A model tester's total collapse reported a p99 of 406 ms and met `max_p99_latency_ms: 500`: the
fewer requests a chain answered, the better it could look.

**Rule.** A request without an answer ranks after every answer. A percentile that falls on one is infinite.

Counting it as the timeout was rejected: a limit above the timeout would still pass a collapse, and a late answer would rank after no answer.
So was counting a refusal at its own latency, which rewards shedding everything.

**Files.** JSON has no infinity.

| value | what a reader's `p99 <= 500` does |
|---|---|
| `null` | Is true in jq and JavaScript. It also already means "no data" |
| `"Infinity"` | Is false there, but raises an error in Python and in typed readers |
| `1e999` | Is false, but a parser may refuse a number outside the range of a double |
| `1e300`, chosen | Is false everywhere, and the key keeps its type |

**Cost.** A run that sheds over 1% in one second now has a worst p99 of "no answer", which says nothing about its answers. The old figure
stays as `answer_p99_latency_ms`. It has no limit of its own.

**Earlier results.** Adding slower requests can only raise a percentile, so a version 1 figure is a lower bound, and exact if nothing was lost.
The benchmark table prints it as "at least", also for a row that mixes both versions.
