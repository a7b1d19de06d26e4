# A servlet test could hang on a busy machine

Found by a model in a test run. `AdmissionFilterTest.requestAndEventsGiveTheContextThatWasStarted` once got no reply for 60 s.

**Cause.** From Jetty's code: it schedules an asynchronous timeout and then stores the task, and the timer does nothing if it finds no task. The test's timeout of 10 ms is lost if that thread is descheduled for as long.

**Fix.** The test's scheduler makes a timeout wait for the request's lock, which Jetty holds until it has stored the task. So the timeouts stay at 10 ms. With a pause of 100 ms inserted after
the scheduling, the class passes, and hangs without that wait.

**Cost.** None.
