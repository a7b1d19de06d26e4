# A CSV file's unit outside its header was ignored

Found by a model tester. "In thousands" in a footer, a comment or another column gave rates 1,000 times too low, and the title "Requests
per minute" gave rates 60 times too high. After the first fix, a model tester found that "per 5 minutes", "per day", "hits/min" and "1/min"
were still ignored, and that "2 million riders" was refused.

**Cause.** At first only title rows were searched, and only for a multiplier. Then the parser knew only the units that a header can have, and
returned no unit for any other. A header with one is refused for its unknown words, but a note may have any words. A column of "1/min" counted as a series.

**Fix.** `RateLabel` returns every period in a header, cell or note, also those that it cannot convert. Each text outside the series is compared
with the unit and multiplier in use. A conflict exits 2, unless `rate_unit` settles it. A number with a multiplier is a quantity, unless a word such as
"unit" or "by" precedes it, or it is a power of ten. A model tester found that an exception for "1 million riders" let "1 thousand users" through, and
that "1400 trains per day" was refused.

The exception for that note let "HTTP 200 responses per minute" through, as the same tester found. It now lists the nouns that cannot be requests. The queries
`increase(...[1m])`, `rate(...) * 60` and `as_count()` also count as periods.

**Not fixed.** "max per bucket" and a constant column of `1000 req/s` are refused. The same texts can state the unit, and a refusal has a remedy that a wrong rate lacks.
`ignoresAnUnrelatedNoteThatResemblesAUnit` is expected to fail.

**Tests.** `RateCsvTest.refusesAnotherUnitOrMultiplierInAnyNote` and `ignoresANoteThatDoesNotContradictTheHeader` put each note in five positions.

**Cost.** A note such as "2 million requests per day" needs `rate_unit`. Notes are matched by patterns, so a unit in other prose is not recognized.
