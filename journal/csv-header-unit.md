# A CSV file's title was refused, with advice that multiplied the load by 60

**Found by** a model tester. Under the header "Requests per minute", a title or a "Remarks" column was refused. The message suggested `rate_unit: per_second`, which was accepted. An empty scenario file was valid, and ran the default chain.

**Cause.** `rate_unit` had two jobs: it stated the unit, and it silenced the check of notes. The advice was a fixed text. Since `csv-numbers-outside-the-table.md`, every unknown word needed that key, so most real files met it.

**Fix.**

- `rate_unit` cannot overrule a second, minute or hour that the header states. The advice names the unit that was read.
- Under a header with a unit, a note is refused only if it could change the scale: it has a number, another unit or multiplier, a word for a power of ten, or a form such as "per X", "unit: X" or "values in X".
- A column with several texts describes rows. Its numbers are ignored, and only a unit or multiplier in it is refused.
- A scenario file without keys exits 2. A failed download or redirection leaves such a file.

| option for unknown words | result |
|---|---|
| Refuse all, with correct advice | Safe, but refuses "Evening release" |
| Refuse none | "in lakh" gave a load 100,000 times too low |
| The forms of a scale, and a list of magnitudes | Chosen. The forms need no knowledge of the word |

**Cost.** A magnitude in a language that the list lacks, outside those forms, is skipped and printed. A title above the bare header `rate` still needs `rate_unit`, since it may be the only statement of the unit.

**Check.** Of 51 generated variants of the tutorial's file, none was misread. Six with titles, comments or totals are read. Four are refused with the row and the cause: spreadsheet serial dates, full-width digits, and `30,000` or `30.000` in every row.

**Tests.** `RateCsvTest`, and `refusesAFileWithoutKeys` in `ScenarioDocumentTest`. Eight notes that were expected to be refused, such as "Evening release", are now expected to be skipped.
