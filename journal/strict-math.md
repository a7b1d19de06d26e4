# Seeded results could differ between processors

Found by a model that read the code; no differing record was seen. `Math.log`, `exp` and `pow` may round differently on another processor, and admission, backoff,
service times and a sweep's axes used them, although a simulation is to repeat byte for byte. They now use `StrictMath`, which
`ArchitectureTest.simulatedCodeUsesStrictMath` requires. The cost was not measured.
