# A variant's `workload.rate` was ignored

Found by a model tester. A "double traffic" variant of the tutorial sent the same 576,284 requests, and passed.

**Cause.** The check for a rate beside a profile looked only at values from `--set`.

**Fix.** One check applies to `--set` and to every key of a variant. It also refuses options of `rate_csv` without a file, and of
`random_faults` with a count of 0.

**Test.** `VariantTest.refusesAChangeThatHasNoEffect`.

**Cost.** Such files now exit 2, including an earlier release's `scenario.yaml` that would repeat a variant wrongly.
