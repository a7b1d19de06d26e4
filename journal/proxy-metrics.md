# The proxy's metrics were empty, wrong, or blocked a restart

Found by model testers.

| bug | cause | fix and its cost | test, which failed before |
|---|---|---|---|
| Prometheus with native histograms got an empty 200 | The build excluded the protobuf writer. The exporter selects it from `Accept` all the same, and throws | The writer is included, which adds a jar of 2 MB. Rewriting `Accept` would have needed a handler of our own | `MetricsServerTest.answersInEachFormatOfPrometheus` |
| `marisol_proxy_limit` read 10000 while 90% were shed | The limit summed only the route groups, and a route with an open breaker is in none. The tester saw it once, so this cause is inferred | It includes the probes of those routes, in the library's gauge too | `FailureBreakerTest.limitIsThatOfTheProbesWhileTheBreakerIsOpen` |
| A successor exited 2 while nothing listened | A draining proxy released its listener, but kept its metrics port | It releases the metrics port first. A drain can no longer be scraped | `MetricsServerTest.successorGetsThePortOfADrainingProxy` |
