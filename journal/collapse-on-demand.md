# Collapse on demand

**Problem.** The live page had charts and nothing to press, and `up` had no load. Seeing a collapse took k6 and three terminals. The page also counted an answer
that came after its client's timeout as an answer, and had only mean latencies.

## The load

| option | outcome |
|---|---|
| Riders inside the `up` process | Not built. A collapse holds several seconds of open requests, and would stall the page that must show it |
| Feed the generator's history to the checker | Not built. A history is written in blocks of 64 KiB, which is minutes at a low rate, and its analysis grows with the bookings |
| A run's generators, with no history and one sample a second | Kept. Populations, journeys and retries are those of a run |

Each rate is a new period with a random seed, which also keeps booking ids unique across restarts. The load books real trains: shadow trains are served only while the
gateways refuse real ones.

**Empty caches.** With controls off, a cold chain collapses under its normal load, which shows nothing about a trigger. So `--load` warms up and preloads as a run does.
A preloaded entry shows every seat as free, which would be a stale read on a chain with bookings. So only a new chain is preloaded, and before its gateways accept a real request. The
warm-up of a run opens the gateways first; reusing it unchanged would have left that gap.

**Riders keep their behaviour when the controls switch,** as in a `rescue` run. A rescue that also replaced every app would prove less.

## Who may press the buttons

The commands already used a secret path in a file that only the owner can read. The page uses the same one.

| option | outcome |
|---|---|
| The token inside the page | Rejected: any user of the machine can fetch the page |
| A cookie | Rejected: cookies ignore ports, so every other server on loopback would receive it |
| The token in the URL's fragment, moved to the tab's storage | Kept |

`Origin` must be the page's own, `Host` must name loopback, and frames are forbidden. The gateways' HTTP server keeps neither header, and adding them would cost every rider request, so
the page moved to the JDK's server. `cluster.json` is readable by others, and has only the read-only address.

## Result

One run on 6 cores of a Xeon, with `up --controls off --load 100%` sized to 17 nodes and 18,000 requests/s. It served after 13 s. Goodput was 100% with a p99 of 20 ms, then 0% at 22 s after
the start of a 5 s cache restart, and 100% within 10 s of switching the controls on. Reopened with empty caches and controls on, it had 53% goodput after 5 s.

`CollapseOnDemandIT` does this in Chromium, in about a minute. The other browser tests use virtual time, which cannot wait for a real chain, so this one drives the DevTools protocol.

**Limits.** Clients other than this load get a mean latency and no percentile, and their own timeout is unknown: `rider.timeout` stands for it. A rider in the waiting room is neither answered nor lost on the page.
