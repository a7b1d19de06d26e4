# The load client repeated a write after a 302

Found by a model tester. An order was answered with a 302 to its receipt, as Django and Rails do by default. While the receipt failed for 3 s, 100 placed orders were posted again and refused.
A service that had recovered was `degraded`.

**Cause.** Only a 303 counted as the write's result. A 302 can also lead to a maintenance page, whose later success says nothing about the write.

| option | result |
|---|---|
| Trust every 302, as a browser's reload does | Rejected on paper. An order that was sent to a maintenance page would count as answered once that page redirects to the home page |
| Mask the parts of a target that have digits, and remember the rest | Rejected on paper. Names and random tokens need not have a digit, so the set would grow without bound |
| **Trust a 302 whose target is like those that have answered this kind of write** | Chosen |

`ResultPages` keeps one pattern for each kind and number of parts of the target. A part that differs between two answers matches anything. A page that has answered counts as an answer anyway, so trusting it hides no further loss,
unless an error page differs from the result page only in a part that varies. A 302 to any other page still repeats the write, also before an event loop's first answer of that kind.

**Test.** `ServiceSessionTest.repeatsNoWriteWhose302LedToItsUsualResultPage`, which failed before. The test that repeats a write after a 302 to an unknown page is unchanged.
