# The delay of an unused booking node excused refusals

Known from exemptions.md. In its first second, a delay on one booking node added up to 250 ms to the bound of any number of refusals,
even if that node got no request.

**Fix.** The limit of one refusal for each request of that node now also applies before detection.

A refusal that is prompt only through a node other than its key's home, because the home was busy, now makes the promise `unknown` and counts as a late failure.

**Not fixable from the record.** A gateway may also bypass a delayed home node. Take two runs in which that node serves some requests. In one, an
attempt passes it and is refused at once. In the other it goes elsewhere and is refused 200 ms late, while another attempt passes the node.
Riders record the same. A checker that passes the first passes the second, and failing both fails a correct chain. Only the gateway knows, and
the checker trusts no node to excuse itself. exemptions.md has the alternatives that were tried.

**Test.** `ExemptionTest.addsNoUndetectedDelayOfBookingNodeThatGotNoRequest`, `addsNoDelayOfBookingNodeThatOnlyOtherAttemptsUsed`, and as an expected
failure `addsNoDelayOfHomeNodeThatTheAttemptBypassed`.

**Cost.** Not measured.
