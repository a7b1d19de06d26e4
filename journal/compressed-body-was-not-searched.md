# `body_contains` searched compressed bytes

Found by a model tester. With `Accept-Encoding: gzip`, a healthy service was "unhealthy".

**Cause.** Neither client decoded a response.

**Fix.** A body that lacks the text is searched again as gzip or deflate, up to 1 MiB. For another coding, the probe's error names the cause.

**Test.** `ServiceClientsTest.searchesACompressedBody`.

**Cost.** Not measured.
