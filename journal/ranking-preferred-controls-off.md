# `rank` preferred controls off

Found by a model tester. Two variants recovered and failed only `shed_latency`. `off` with 515 lost requests ranked above `on` with 3.

**Cause.** The ranking counted only required promises, and that one is not required of `off`.

**Fix.** A recovered chain is ranked by every promise and limit, and the table names them. An expected verdict no longer affects the rank.

**Test.** `ReportedResultTest.ranksControlsOffByThePromisesThatItBreaks`.

**Cost.** None known.
