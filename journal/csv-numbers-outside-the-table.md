The rule for notes without a number was replaced twice: see outside-check-of-verdicts.md, and the last section.

# Any number outside a CSV file's table needs `rate_unit`

**Problem.** A model tester's title row `scale,1000` was ignored, so the load was 1,000 times too low. `scale: 1000` was refused. The patterns for such notes had been
extended five times, and each miss was a wrong rate. A footer `Total,63000` was refused with advice about the time format.

**Rule.** A note with a number needs `rate_unit`, whatever its words. `RateNote` and the lists of terms, nouns, label headers and limit headers are gone. Every skipped row is printed.

| option | result |
|---|---|
| Any digit | Not built: it would refuse an export's time stamp, and CloudWatch's preamble with `m1` and a load balancer's id. Dates, clock times and the digits of names are no numbers |
| Numbers only | Not built: "All figures in thousands" and "Requests per minute" have none. Notes therefore still go through the parser of headers |
| Numbers, and that parser | Built. Ten notes that 0.4.0 refused under the bare header `rate` were read as requests/s, such as "Hourly totals" and `increase(x[$__interval])` |
| Any note at all under `rate` | Not built: it refuses a spreadsheet with a plain title |
| Also a query's symbols, a minute or an hour under `rate` | Chosen. Of those ten, "unit: lakh" is still read, and printed |

**Footers.** A list of labels such as "Total" would be another phrase list. A footer is instead ordinary if its number is the sum, mean, minimum or maximum of the rates, within 0.5%.
So `Mittelwert,23050` passes, and `scale,1000` below the table does not.

**Exports.** Grafana and Datadog name a series after its query, and 0.4.0 asked for their unit. A name that is wholly a PromQL `rate`, a Datadog `as_rate()` or CloudWatch's `RequestCount`
now states it. This list fails safe: any other name asks. The three formats were written from memory of those products, not from real exports.

**Cost.** "2 million riders", "Release 2027" and a path such as `/404` need `rate_unit`. A note with no number and an unknown word, such as "TPM" or "in Tausend", is only printed; 0.4.0 refused those two under `rate`.

**Tests.** `RateCsvTest`. `refusesAnyNoteWithANumber` draws numbers in arbitrary surroundings and five positions.

## Any unknown word

`in lakh` above the header `rps` was still only printed, and the load was 100,000 times too low. So was `in lakh` beside a second note that stated the unit.

**Rule.** A note needs `rate_unit` if it has a word that the reader does not know, whatever the header states. The list of known words fails safe: a missing word costs one key, where a missing multiplier cost a wrong rate.
A series that is named by its query is exempt, since the query defines its unit, and CloudWatch and Datadog write labels of their own around it. A number in such a file is still refused.

**Cost.** A title such as "Evening release", and a column of host names or remarks, now need `rate_unit`. Seven notes that `RateCsvTest` expected to be ignored are now expected to be refused, and three files have known words in place of free text.
`refusesANoteWithAnUnknownWordUnlessRateUnitIsSet` failed before in all 12 cases.
