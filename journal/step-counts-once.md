# Redirects, logins and 401s counted as answered requests

**Found by** a model tester, with mocks that kept their own counts.

| how it showed | before | now |
|---|---|---|
| From the fault on, every request is redirected to itself | `recovered`, 90.9% goodput, exit 0 | `collapsed`, 0% |
| For 3 s orders get 401 and logins 500 | 288 orders never ran, and `lost_bookings` was 0 | 282 refused, 282 lost |
| Every order, the journey's last step, gets 409 | 764 finished journeys | 764 sold out |
| A follower answers 307 with the leader's URL, which is listed too | The follower got the request again; exit 3 | The leader gets it |

**Cause.** Each HTTP request was a request of the record, and one that led to another was marked as an answer so that the rider would go on. Ten redirects and one failure gave 10 of 11.
Nothing revised the 401 when its login failed. Separately, the journey's end tested for the last step before it tested for a refusal, and a redirect kept only its path.

**Fix.** A step is one request. `ServiceStep` holds its login, resend and redirects, and `StepCaller` sends them inside one attempt and one timeout. The last response is the outcome.
The engine's `RESEND` and `FAIL` are gone, and the checker needs no rule for hops.

| option | result |
|---|---|
| The checker leaves out auxiliary answers | Not built. A failed login would still be the login's loss and not the order's, and latency would be that of the last hop |
| Each hop is a further attempt of one request | Not built. Hops would use up `rider.retries`, and look like amplification |
| Hops inside the attempt | Chosen. `service-journeys.md` had rejected it, because their load would be missing from the record. Version 6 of the history therefore lists an attempt's earlier responses, and `statuses` counts them |

A retry used to repeat the hop that had failed. A rider who had been sent to an apology page then never returned to the real one. It now starts the step again, with the same `{id}`.

**I first made an exception** for a write that had been redirected to a GET, taking that for its result. A model tester redirected an order without a session to `/auth/start`, and from there to the login page.
After the login only `/auth/start` was sent again, and 375 of 1,372 answered orders were never placed.
Removing the exception was wrong too: while a receipt page failed for 3 s, 100 placed orders were posted 800 more times. So a 303 is trusted until a rejection follows it. A 302 also leads to apology pages, so it is [trusted only for known targets](write-repeated-after-302.md).
One order in a run was still lost: another journey of its client had logged in between two hops, so `/auth/start` led to the home page. A chain of redirects now keeps the login with which it began.

## A token that is rejected without a 401

A redirect to the login page, or a GraphQL error, made a healthy service `collapsed`. A login page with status 200 was an answer. Both now count as a 401 does: one login, one resend, and otherwise a failure.

- The login page is the path of `service.login` by default. Where it is another path or a single sign-on host, nothing in a response tells it from a receipt, so the new key `service.login_page` names it.
  An earlier guess from the record alone was reverted; see `service-journeys.md`.
- A model tester found two gaps in the first match, each a run that placed no order and passed. A page given as a URL missed a relative redirect behind the proxy, whose origin differs; a page of the service now matches under each of its origins.
  A login such as `/signin?user=u7` needed its query in the redirect; the query now counts only where the path serves other pages: `/`, an index file, or another request's path. Without the first two, `/index.php?page=thanks` was taken for the login page.
- GraphQL's specification has no code for this. The four that are recognized were written from memory of Apollo, Spring, Hot Chocolate and Hasura.

## A collapsed token store was `invalid`

Mostly 401s after the fault made a run `invalid`, since the token might have expired. The record now says whether a response was to a login, or to a resend with a new token. Those are the service's failures, and give `collapsed`.

**What remains.** With a fixed token and no `service.login`, an expiry during the fault and a collapsed token store produce the same responses at the same times. No client can tell them apart, so the run stays `invalid`, which is no pass.

## Cost

- All hops share `rider.timeout`, where each had its own. `request_count` falls by the hops, and latency includes them.
- A login that is no step is not among `request_kinds`. Its responses are in its steps' `statuses`.
- A step whose proper answer is a redirect to the login page, such as a logout, needs that status in `expect.status`.
- Histories of version 5 are read as before, with their hops as requests.

## Tests

`ServiceSessionTest`, whose two expected failures now pass, and `ServiceLogAgreementTest`. That runs seeded scenarios against a mock on a simulated clock, and compares the verdict and every count with the mock's own log.
On 0.5.0, 20 of its 64 seeds fail on the verdict alone. Its expected failure is the fixed token.

Of 1,200 seeds, all agreed in every count. One recovered run was `invalid`, because nearly all of its journeys finished after the measured period. The checker now counts those.

## A request for the login form hid the login page

A model tester found one more false pass. With the login `POST /login?remember=1` and a request `GET /login` for its form, the path seemed to serve several pages, so only a redirect with `remember=1` counted as one to the login page: 688 orders that were never placed counted as answered.
The first fix counted only another request with a query of its own. Another model tester then got the same false pass with the form at `GET /login?lang=en`.
Now a parameter selects the page only if another request gives it another value. Where that guess is too wide, as for `POST /app` beside `/app?action=login`, the probe exits 3 and names `service.login_page`. `ServiceSessionTest.findsThePageOfALoginWithAQuery` has the cases.
