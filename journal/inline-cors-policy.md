# A shed lacked Spring Security's inline CORS policy

Found by a model tester. The 429 had no `Access-Control-Allow-Origin`, so a browser saw a network error.

**Cause.** The starter looked only for policies that are beans.

**Fix.** `SecurityCorsFilter` runs the `CorsFilter` of the request's `SecurityFilterChain`, and no other filter of it.

**Test.** `SpringIntegrationTest.shedFollowsTheCorsPolicy`.

**Cost.** None known. Spring Security stays optional.
