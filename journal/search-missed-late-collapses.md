# `search` missed late collapses

Found by a model that read the code. After a kill left one gateway with 105% of its capacity, the search called the incident `recovered`, although the chain
does not recover with the scenario's own window.

**Cause.** An incident ran first with a 3 s recovery window, and so ended 13 s after its trigger instead of 40 s. Only one that had failed by then was repeated.

**Fix.** Every incident runs once, with the scenario's window.

**Test.** `SearchTest.findsACollapseLateInTheRecoveryWindow`.

**Cost.** `RandomIncidentsTest` took 80 s instead of 36 s on a shared machine, and passes unchanged. The 2,016 published incidents were not measured again.
