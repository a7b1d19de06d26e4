# The starter answered valid requests to another servlet with 500

Found by a model tester, with `//raw/sync`, `/raw;jsessionid=1/sync`, `/./raw/sync` and `/r%61w/sync` for a servlet at `/raw/*`.

**Cause.** `RoutePattern` used Spring MVC's parser for every servlet. That throws if the raw URI does not start with the servlet's prefix.

**Fix.** It then matches the path that the container has decoded.

**Test.** `StarterTest.pathThatDiffersFromItsServletsPrefixIsServedWithItsPriority`.

**Cost.** None known.
