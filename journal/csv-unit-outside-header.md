`RateNote` and its phrase lists were replaced: see [csv-numbers-outside-the-table.md](csv-numbers-outside-the-table.md).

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

**Tests.** `RateCsvTest.refusesAnotherUnitOrMultiplierInAnyNote` and `ignoresANoteThatDoesNotContradictTheHeader` put each note in five positions.

**Cost.** A note such as "2 million requests per day" needs `rate_unit`.

## A rule that fails safe

A model tester found that `SUM(INCREASE(x[1m]))`, `increase (x[1m])`, `count(*) by bin(5m)` and `Period: 60 seconds` were still read as requests/s.
Each earlier fix had listed more phrases to refuse, so whatever it missed was a wrong rate.

**Fix.** `RateNote` reverses that. It removes the phrases whose meaning is known: a plain PromQL `rate`, "sampled every", "max per bucket" and rates of trains or bytes.
If the header is only `rate`, any remaining duration, name of a time bucket, count, scale or `unit:` exits 2, whatever surrounds it. A header or cell with
its own unit yields only to another stated unit, or to a count together with a duration. A constant column named `limit`, `capacity`, `threshold`, `target` or `quota` is a series.

**Tests.** `refusesAnyNoteWithAnUnexplainedDuration` draws durations in arbitrary surroundings. With `aHeaderWithAUnitYieldsOnlyToACountOverAnotherPeriod` and the new notes, 71 cases failed before.

**Cost.** Under the header `rate`, a harmless note such as "last 6 hours" needs `rate_unit`, or the header `req/s`. A unit in a language whose words for time the parser lacks is still not seen.
