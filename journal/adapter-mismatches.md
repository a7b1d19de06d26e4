# Where the adapters contradicted their dependencies

Each of these came from trying the library on an existing application with default settings.

| problem | options | chosen |
|---|---|---|
| Without credit, the gRPC interceptor added a negative pushback to every error. gRPC charges each to `retryThrottling`, so 15 `NOT_FOUND`s suppressed a valid retry | Ask the user for the policy's statuses: a second copy that can be wrong. Only `UNAVAILABLE`: other retried statuses escape the budget. Cancel the retry: the attempt exists by then | Assume `UNAVAILABLE`, and learn any other status from its first retry. 200 calls that fail with `ABORTED` make at most 211 attempts |
| `tomcat.threads.config.max` read -1 | Tomcat returns -1 for any executor that was set, whatever interface it has. A gauge of our own would leave JMX wrong | Set the endpoint's `internalExecutor` field back, by reflection |
| A `Callable` ran without its deadline | A `TaskDecorator` would also give the deadline to `@Async` work that should outlive the request | A `CallableProcessingInterceptor` |
| A 429 had no CORS headers | Moving the filter behind Spring Security would spend authentication on requests that are shed, and still miss `@CrossOrigin`. Echoing any origin ignores the policy | Run the application's CORS policies on a shed that has an `Origin`. Preflights are exempt |
| Health checks were gated under another base path | Reading the base path misses `/` and a health group's additional path | Exempt the routes of Actuator's handler mappings |
| On ARM, epoll was missing, and with it the detection of real partitions | | Ship the aarch64 library too. It was not run on ARM |

A policy that is only given inline to Spring Security's `cors()` is not a bean, and is not found.
