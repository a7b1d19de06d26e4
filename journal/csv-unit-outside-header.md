# A CSV file's unit outside its header was ignored

Found by a model tester. "In thousands" in a footer, a comment or another column gave rates 1,000 times too low, and the title "Requests
per minute" gave rates 60 times too high.

**Cause.** Only title rows were searched, and only for a multiplier.

**Fix.** Every text outside the numeric columns is compared with the unit and multiplier in use. A conflict exits 2, unless `rate_unit` settles it.

**Test.** `RateCsvTest.refusesMalformedOrAmbiguousFilesWithRowAndCause`.

**Cost.** A note such as "2 million riders" now needs `rate_unit`, as a title did before.
