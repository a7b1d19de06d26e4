# A priority's route did not match with its servlet's prefix

A model tester read it from the code. Routes were matched as Spring's handler mappings are, without the prefix of the request's servlet. So
`critical=/api/orders` had no effect with `spring.mvc.servlet.path=/api`, nor had `/services/**` for a second servlet, and nothing said so.

The routes of `exempt`, `critical` and `background` now match with or without that prefix. Partitions still follow the handler mappings.
`StarterTest.routeOfAPriorityMatchesWithAndWithoutTheServletPath` failed before, on a real Tomcat. Each request's path is parsed once more.
