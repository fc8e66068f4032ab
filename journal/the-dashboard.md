# The dashboard

**Problem.** An operator needs to see 480 pods, and to break things on purpose, without the page costing requests anything or being able to hurt them.

## Where the numbers come from

| Option | A scheduler's CPU for one poll | Reply | |
|---|---|---|---|
| Scrape `/metrics` | 1.9 ms (live, `laptop`, 500 polls) | 21 KB | 3.7 ms more to parse each. No request ids |
| One JSON "glance" (chosen) | 0.24 ms (the same) | 2 KB | |
| Ask every pod | not tried | | 480 calls a second, for what schedulers already hear |
| Join the cluster, and be sent reports | not tried | | Serving nodes would hold queues for a page |

At full size (simulated: 480 pods, 48 schedulers, 10,000 requests/s, 85,000 open streams) building a glance took a median of 0.15 ms. It took about 0.55 ms at
the one scheduler in each region that also lists its pods, and once 3.6 ms. So a watched cluster pays under 0.1% of each scheduler's core, and nothing for each request.
Putting the picture together took 5 ms, and it is 80 KB. On `laptop` the dashboard's process uses 0.7% of a core while watched, and 6.5% with background traffic on (live).
All of this was measured on a machine that had more work than cores.

The first page was served by the `world` process. That also launches pods, so background traffic or a bug in the page could have delayed a replacement. It now has
its own process, and `up` does not even wait for it. A test freezes and then kills it while streams are checked.

Goodput here is completions less late first tokens. The real rule also limits every later token as the client sees it, and checking that would be work on the request path.

## The key

A page that anyone on the machine can load must not hold a key, yet a new user should get working buttons from one click.

- *A cookie* would need CSRF tokens, and cookies are shared between all the ports of a host.
- *A key in the query* ends up in logs and history.
- *Trusting loopback* lets in any site that rebinds its name, and any other user of the machine.
- *A key after the `#`* (chosen) is never sent by the browser. The script moves it to the tab's storage and sends it as a header.

## What looking at it changed

- Showing only a request's latest plan hid the interesting one: after a failover it read "the only plan that could be on time", with no losers. Look-ups now return every placement.
- "Use" was first the gate's count of cache. At full size that was 0 on all 30 links, since cache of the default model rarely crosses a region, and it looked broken. It is now everything that the link carries.
- On the map, 30 links show *that* one is amber, but cannot be read. So there is a matrix beside it.
- Nine bare squares told a new user nothing, and 480 labels would not fit. Tiles have three sizes.
- The list of requests was a screen away from the request that it opened. It is now just above, and holds still under the pointer.
- A redraw at full size took 58 ms. Reusing five number formatters, where each number had built its own, took it to 10 ms.

## History and totals

- A gate reports its KV cache as a rate with a memory of 1 s. An unwatched dashboard polls every 5 s, so it would miss most short transfers. Gates now
  also give a total, which the dashboard differences. Adding up the 10 s rates was dropped too: the window is shorter at the start, so an early burst counts several times.
- An hour of every link at each poll would be 324,000 numbers. The process keeps means of 20 s, and a page is sent those of the one link that is picked.
- Tenants were ranked by their present rate, and each one's usage was a call of its own, so the largest vanished once idle. One export now serves all of
  them. It has a row for each hour, tenant and model, so earlier hours are read only every 10 minutes, and a slow read lengthens the pause after it.
- An estimate of 0 was called a cut, but a gate that is starved of CPU gives the same. Only the emulator can tell the two apart.

**Not done.** The page has seen 480 pods only as data from the simulator, and has run only in Chromium.
