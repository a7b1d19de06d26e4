# Rows with the time `########` were dropped

Found by a model tester. A spreadsheet writes `########` for a value that is wider than its column. Such rows of a rate CSV were left out of the profile without a message.

**Cause.** Any row that starts with `#` was a comment.

**Fix.** A row that has only hashes in its first cell, and a number in another, exits 2 and names the row. A line of hashes alone is still a comment.

**Test.** `RateCsvTest.refusesATimeThatASpreadsheetReplacedByHashes`.
