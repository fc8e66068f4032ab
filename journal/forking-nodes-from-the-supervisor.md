# Forking nodes from the supervisor

**Problem.** `laptop` is 30 processes and must start on two cores. A killed node should be back at once. A new
interpreter spends about 1.6 s on imports, and a scheduler 1.5 s more building its tokenizer: for 27 Python processes, some
50 CPU-seconds.

**Options.** A new interpreter for each node costs the above. `multiprocessing`'s fork server pickles what it passes, so it cannot
pass a policy's builders, and the nodes would not be the supervisor's own children. We fork the supervisor itself, after it has
imported everything and built the tokenizer once.

Starting then costs nearly the same at any size: 5.3–9.9 s for 30 processes and 6.8–10.2 s for 129, live, most of it imports and the store's
election ([nats-across-slow-links](nats-across-slow-links.md)).

**What it costs.**
- The supervisor may have no threads. It uses asyncio's own loop rather than uvloop, and looks up host names without a pool. We checked that
  the tokenizer leaves none running, and works after a fork.
- Every node's resident size shows what it shares: 183 MB for an idle pod, 220 MB for an idle scheduler. Adding them up overstates memory many times.
- A restarted node runs the code that the supervisor loaded, so an upgrade restarts the machine's `up`.

**Orphans.** Each child holds a socket to the supervisor and exits when it closes. That does nothing for a paused child or for
`nats-server`, so on Linux the kernel also kills them (`PR_SET_PDEATHSIG`). The same socket tells the supervisor of a death, with no polling.

**Ports.** A node keeps its URL across restarts. Handing it a listening socket would do that, but callers of a dead node would then
hang in the backlog instead of being refused, and a refusal is how peers fail over quickly. So the supervisor holds each port bound
but not listening.
