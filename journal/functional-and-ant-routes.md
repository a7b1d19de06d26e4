# Functional routes and Ant patterns shared one queue

Found by a model tester. In an overload of one such route, a fast one lost 55% and a critical one about 60%.

**Cause.** `RouteTable` read only the parsed patterns of `@RequestMapping`.

**Fix.** `FunctionalRoutes` lists the paths of each `RouterFunction`. A pattern that only `AntPathMatcher` accepts is matched by it.

**Test.** `StarterTest.givesAFunctionalRouteItsOwnQueue` and `RouteTableTest`.

**Cost.** None known; not measured.

**Second test round.** A model tester showed that a functional `/**` with a negated predicate took every annotated route's requests. All routes are now sorted by specificity.
