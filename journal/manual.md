# A manual that lets a reader predict

## Problem

`docs/` had 33,400 words. Model testers who read `controls.md` could not predict what admission or the retry budget would do with a given request.
The page listed the branches of the code, so the common case and the rarest one had the same weight.

## Options

| option | result |
|---|---|
| Shorten each sentence | This is how the pages had become unreadable. Not repeated |
| Delete the pages on internals | It loses stored formats and operator procedures, which users need |
| **State each control as problem, rule and example, and move the refinements to Javadoc** (chosen) | The pages other than the known issues, the proxy and the measured figures went from 26,800 to under 20,800 words |

## What had made the rules hard to apply

- The limit of a fill was spread over two sections and a footnote: a share of the time left, a share of the base limit, and a third of `max_staleness`.
  One table now gives both limits of each kind of request in milliseconds. `DocumentedLimitsTest` checks its rows and the example against `AdmissionController`.
- The page said that the queue "has reached that limit". An overload begins at 90% of it, and ends after 1 s below that, not 1 s after the last shed.
- The retry budget's table mixed three budgets with the bound on store attempts, and its example used none of their numbers. The page now lists the four conditions of a retry, and
  works one budget through. It also says that a rider with a 1 s timeout never retries a shed, which followed only from two facts on another page.
- The caches were five sections without the order in which a read tries them, or the difference between *expired* and *fresh*.

## Where the rest went

| text | now in |
|---|---|
| The exact rules of exemptions, windows and the safety checks | The Javadoc of `dev.marisol.checker` |
| The assumptions of the least possible loss | The Javadoc of `LossBound` |
| Incarnations, exclusion and replacement in the store | Already in the Javadoc of `Membership`, `StartupGate` and `Replacements` |
| Figures of earlier builds | The journal entry of each topic |
