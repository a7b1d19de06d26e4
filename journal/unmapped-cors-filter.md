# A CORS filter of other URLs turned sheds into 403

Found by a model tester. A `CorsFilter` was registered for `/admin/*`. In an overload, 1,007 of 1,987 requests to `/fares` got 403, and none 429; now 995 get 429.

**Cause.** The starter applies the application's CORS policies to a shed, and took each registered filter without its mapping.

**Fix.** `MappedFilter` runs it only for its URL patterns and servlets. No cost is known. Four cases of `SpringIntegrationTest` failed before, once it had such a filter.
