# Journeys and several hosts for a user's service

## Problem

With single requests, the testbed ranked the fixes for a shop by lost requests, and the best of them left 400 seats held and unpaid. A purchase needs values from earlier replies, cookies, redirects and a token that expires.

## Decisions

| decision | the alternative, and why not |
|---|---|
| `service.login` is sent on demand: when a value of it is missing, and once after a 401 | As a first step it cannot renew a token, and bots without a journey could not use it. Renewing by `expires_in` needs a second declaration, and misses a revoked token |
| What the login returns belongs to the client, and all else to the journey | With that in the journey too, 50 bots would log in at every poll. **I first shared all cookies, as a browser's tabs do.** A model tester with 5 clients then found 1,093 holds with the cart of another journey |
| Each event loop keeps the last 20,000 clients | Sharing them between processes would make one rider's timing depend on another's |
| A redirect is a request of its own | Followed inside the client, its load and its failures would be missing from the record |
| A redirect to another origin is a failure | It would send load and credentials to a host that the user never named. Under the proxy the service's own URLs are such origins, so they are added to `redirect_origins` |
| A step keeps its `{id}` through logins, redirects and refreshes | A refresh with a new id would make a second order at a service that is idempotent by id |
| An answer without its value is a failure, and is retried | Failing the next step would blame the wrong request |
| Names are checked when the file is read | A step that uses a value before its extraction would send the literal `{hold}` |
| Extracted values are percent-encoded with their slashes | `{key}` keeps slashes, so that it can be a path. A reply must not be able to choose the next route |

`{name}` is literal text unless the scenario extracts that name, since 0.4.0 allowed it in GraphQL bodies. With populations an unknown name is an error, except in GraphQL.

## Several hosts

The first host runs the commands. Every host watches the health of its own share, and a command waits until all have reported theirs, so a host that cannot reach the service prevents the fault.
A runner that restarts cannot rejoin, because it would not know whether its command had run.

With controls on, each host has a proxy of its own on loopback. One shared proxy would have to accept unauthenticated plain HTTP from the network, and would carry the credentials of an https service in the clear.
The price is that several gates learn their limits separately, as they would in a deployment with several proxies.

## The ticket shop

`examples/ticket-shop/run people-and-bots`: 50 purchases start each second, and 50 bots raise their polling to three times the inventory's capacity.
These are single runs of 40 s, with 2,352 purchases.

| front | lost purchases | lost requests of people |
|---|--:|--:|
| None | 1,589, collapsed | 2,704 |
| HAProxy, one pool of 20 connections to each API | 428 | 1,128 |
| HAProxy, separate pools | 366 | 999 |
| The proxy without `fairness` | 191 | 633 |
| The proxy | 0 | 0 |

Here both measures give the same order. Requests still understate the damage, because a lost purchase sends no further steps: without a front, 68% of the purchases were lost.
The single pool also left 128 holds unpaid, against 72 to 74 for the other fronts, which are the journeys that the warm-up and the run's end cut off.

When people surge to five times their rate instead, the two measures disagree. The proxy lost 4,099 requests and 919 purchases. With the waiting room it lost 18,846 requests, nearly all of them polls, and no purchase.

The shipped scenario, run once as four variants, ranked them the same way: 0, 351, 408 and 1,585 lost purchases.

## An expired token that shows as a redirect

A service that answers an expired session with a redirect to its login page was `collapsed`. Commit 0157f3d5 counted a redirect as a rejection of the credentials, as a 401 does, unless that kind of request also got redirects before the trigger.
The run was then `invalid`, and said why.

**It was reverted.** A service that stays broken and redirects to an apology page became `invalid` too, with the advice to use a longer token, although it sent none. `OwnServiceIT` has that case, and failed.
The record has no `Location`, so the two look the same, and the rule was a guess that replaced one wrong verdict by another. The scenario would have to name its login page.

**Not built.** Logging in again after a redirect: the page that it names is rarely the path of `service.login`, and repeating a POST whose redirect meant success could order twice.
So the token is still not renewed, and a login page with the expected status counts as an answer unless `expect` tests the body.
