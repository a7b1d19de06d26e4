# A retry of `RetryExecutor` ran without its request's context

A model tester read it from the code. The sender got the attempt's context as an argument, but a retry started on a timer thread whose current context was the default.
An interceptor inside the sender, such as `PropagationInterceptor`, then sent no deadline, priority or retry mark, and earned credit for the retry.

`FutureCall` now attaches the attempt's context while the sender runs. `RetryExecutorTest.eachAttemptStartsInItsOwnContext` failed before. The cost is one thread-local write for each attempt.
