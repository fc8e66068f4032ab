"""The scheduler core: routes each request, offers it to pods, and releases its tokens in order.

`scheduler` has the handlers and timers, and a `pool` has one model's state, planner and queues. The `dispatcher`
finds a request its pods, with these packages:

- `admission` decides whether a new request is planned, waits or is refused;
- `state` is what this scheduler believes about the pods;
- `routing` turns a request into constraints, a plan and an offer;
- `streams` follows each attempt, releases its tokens, and recovers from lost pods.
"""
