# `scenario.yaml` repeated variants as other runs

Found by a model tester. Two variants that collapsed were `recovered` when run from the output's `scenario.yaml`.

**Cause.** The file held the base's CSV rows and drawn faults, but each variant's `set` unchanged. Its keys under `rate_csv` and
`random_faults`, and its `seed`, no longer affected those.

**Fix.** `Variant.resolveWithVariants` applies each `set` to the effective base, compares that with the variant's own effective
document, and adds every difference to the `set`. `run` and `validate --print` use it.

**Test.** `VariantTest.effectiveScenarioRepeatsTheVariant`, with and without an automatic reduction.

**Cost.** A variant with its own profile adds that profile to the file.
