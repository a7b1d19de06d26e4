# Observe-only mode miscounted sheds

Found by a model in simulation. At twice a pool's capacity it counted 4% sheds, where enforcement sheds 50%. At 80% load on mixed routes it counted 12%, against 0.

**Cause.** A shadow held its worker for the measured mean service time. An experiment on the limit did not change that, so the limit was withdrawn or arbitrary.

**Fix.** Each real completion ends one shadow of its route. The shadow queue then drains at the real throughput. The two cases now count 50% and 0.1%.

**Test.** `ShadowAdmissionTest`.

**Cost.** Two more locked steps for each observed request, not measured. Where enforcement would raise the throughput, the count is too high:
49% against 7% for mixed routes at twice the capacity, where it ranged from 0 to 58% before. That test is marked as expected to fail.
