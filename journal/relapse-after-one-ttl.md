# A run ended before the relapse

Known from rescue.md. A cache that is refilled under a throttle expires under the full load, and the chain collapses again. A run with a
short recovery window ended before that, as `recovered`.

**Fix.** If the load can rise after a refill, the measured period lasts one entry lifetime plus 10 s after the trigger and the last action.

Prolonging every run was rejected: at a constant load the expiry repeats a refill that the chain has just survived. A TTL over 5 minutes
prolongs nothing, since a TTL of a day would otherwise make a run last a day.

**Test.** `RelapseTest`.

**Cost.** Such runs are longer by the TTL less the recovery window, which is nothing with the defaults. `runbook` lasts 145 s instead of 130 s.
