`RateNote` and its phrase lists were replaced: see [csv-numbers-outside-the-table.md](csv-numbers-outside-the-table.md).

# A per-second query in a CSV note was refused

Found by a model tester. Under the header `req/s`, the comment `sum(rate(x[5m])) or vector(0)` exited 2, although 0.3.0 read it. Under `rate`, the notes `TPM`, `cpm`, `values in k`,
`x60`, `in Tausend` and `total requests, max per bucket` were ignored.

**Cause.** A query counted as per second only if it ended its cell, so its `sum` and `[5m]` were taken for a count over a period. The other terms were in no list.

**Fix.** `RateNote` explains each query wherever it stands, unless the note multiplies or divides, or passes it to an unknown function. The other terms now ask for `rate_unit`.

**Test.** `RateCsvTest.aHeaderWithAUnitYieldsOnlyToACountOverAnotherPeriod`.

**Cost.** A harmless note with one of those terms needs `rate_unit` under the header `rate`. No list covers every language.

## A comma hid the multiplier

A model tester found that `# sum(rate(x[5m])) by (job, code) * 60` was then accepted, so per-minute values were replayed as per second. The comma split the comment into two cells,
and the query's cell had no arithmetic. `Table` now rejoins the cells of a comment or title that lie within parentheses, and `multiplied by 60` and `divided by 1000` count as arithmetic.
The same test has the cases. The cost is that an unclosed parenthesis makes one note of the rest of its row.

## Multipliers under a header with a unit

A model tester found that `divided by 1000`, `multiply by 1000`, `values in k` and `0.001 * avg(...)` were ignored under `rps`, and a lone `k/s`, `K` or `/ 1000` under any header.
The load was 1,000 times too low. The terms for a scale were searched only under `rate`. These phrases now exit 2 under any header without a multiplier; the cases are in
`RateCsvTest.aHeaderWithAUnitYieldsOnlyToACountOverAnotherPeriod`. The cost is that a cell with only `K` needs `rate_unit`.

A model tester then found `scaled by 0.001`, `scale: 1000`, `multiplier: 1000`, `unit: k`, `/ 1e3` and a unit column of `M` still ignored under `rps`, and labels such as `/404` refused.
Any term for scaling with a number other than 1 now counts, unless it is followed by `to get per second`. `K`, `M` and `/404` are names under a header such as `zone` or `path`
(`distinguishesALabelColumnFromAMultiplier`). Under an unknown header they need `rate_unit`.

## Instructions to scale

A model tester found `multiply by 1000 to get requests per second` and `multiplier 1000` ignored under `rps`. The exception for a completed conversion matched the instruction too.
Both now need `rate_unit`. Three cases of `RateCsvTest` failed before.
