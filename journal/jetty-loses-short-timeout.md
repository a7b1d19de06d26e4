# A servlet test could hang on a busy machine

Found by a model in a test run. `AdmissionFilterTest.requestAndEventsGiveTheContextThatWasStarted` once got no reply for 60 s.

**Cause.** From Jetty's code: it schedules an asynchronous timeout and then stores the task, and the timer does nothing if it finds no task. The test's timeout of 10 ms is lost if that thread is descheduled for as long.

**Fix.** The class's asynchronous timeouts are 1 s. Its assertions are unchanged.

**Cost.** About 2 s of test time.
