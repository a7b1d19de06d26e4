# A background route that began during an overload was never shed

Found by a model while it reran an earlier tester's script. In one run of five, at twice a pool's capacity, 52% of the normal requests were shed and none of the background ones.
I first suspected my own change, but a simulation shows the same on 0.5.0, in 276 of 300 runs: nearly whenever the route begins over 0.6 s into the overload. That this was the cause of the real run is inferred.

**Cause.** A trial puts every route of the gate under the limit. A later route joins only once it looks delayed, and one that begins in the overload never does, since its baseline includes the queue.

**Fix.** A background route that still has its first baseline joins the limit, unless it is far faster than the limited routes. All 300 runs now shed over 90% of it.

**Cost.** A new background route with a resource of its own is shed during another route's overload, as one that ran during the trial can be.

**Test.** `LateBackgroundRouteTest` fails on 0.5.0.
