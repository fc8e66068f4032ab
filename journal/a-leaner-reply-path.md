# A leaner reply path

**Problem.** A scheduler took 5.3 ms a request on `make bench`, and should take 3.2. Half of that was the reply path: HTTP and JSON, the way from grant to ending, facts, events and sweeps.

## Gathering new requests

One region of `make bench` ran live, with each of its two schedulers on a core of its own. Each scheduler changed its setting every 2 s, in turn, for 64 s.

| | Scheduler, ms a request |
|---|--:|
| As it was | 4.58 |
| New requests gathered for 25 ms | 4.30 |
| For 50 ms | 4.21 |
| No gathering, and ticks of 25 ms in place of 6 | 4.07 |
