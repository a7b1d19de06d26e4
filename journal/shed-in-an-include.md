# A shed inside an include gave status 200

Found by a model tester. With the filter mapped to all dispatcher types, 166 of 348 pages had status 200 and the shed's JSON in place of their included fragment.

**Cause.** The filter answered the shed in the include, where the container ignores the status and a reset.

**Fix.** In an include the `ShedException` reaches the including servlet, and then the filter of the whole request. If only the fragment is mapped to the filter, its refusal is thrown too, and the page gets 500.
The tester's script now gets 429 for every shed.

**Tests.** `AdmissionFilterTest.shedInAnIncludeReplacesTheWholePage` and `refusedIncludeFailsAPageOutsideTheFilter` failed before.

**Cost.** A page that was already committed breaks off.

## Spring's exception handlers

A model tester suspected the same of an included controller. A catch-all `@ExceptionHandler` answered its shed with 200, and it ended a committed export as if that were complete.
`ShedExceptionResolver` now throws the shed in both cases, so that handler no longer runs. `HiddenShedTest.shedInAnIncludedControllerReplacesTheWholePage` and `shedAfterTheCommitAbortsTheResponse` failed before.
