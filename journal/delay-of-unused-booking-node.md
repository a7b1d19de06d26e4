# The delay of an unused booking node excused refusals

Known from exemptions.md. In its first second, a delay on one booking node added up to 250 ms to the bound of any number of refusals,
even if that node got no request.

**Fix.** The limit of one refusal for each request of that node now also applies before detection.

**Not fixed.** The record does not say which booking node an attempt used, so a refusal can still be attributed to another attempt's
passage. exemptions.md has the alternatives, which failed correct runs or needed trust in a node.

**Test.** `ExemptionTest.addsNoUndetectedDelayOfBookingNodeThatGotNoRequest`.

**Cost.** Not measured.
