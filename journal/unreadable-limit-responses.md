# Three documented responses did not reach the client

**Symptom.** Found by a model tester. A 431 to an HTTP/2 `HEAD` had a body. An upload of 5 MB got a reset for its 413. A pipelined `Expect`
got no 100.

**Cause.** The method was noted only at the dispatch. The connection was closed with unread input. The 100 was skipped if an earlier request
was open.

**Fix.** The method is noted with the headers. After a rejection the server closes its output and discards input for up to 5 s. The 100
follows the last earlier response.

**Tests.** `Http2ServerSessionTest.rejectsAnOversizedHeadRequestWithoutABody`, and `rejectsALargeUploadWithoutAReset` and
`sendsContinueForAPipelinedRequest` in `HttpServerTest`.

**Cost.** A rejected connection can last 5 s longer.
