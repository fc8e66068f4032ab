"""The scheduler core: routes each request, offers it to pods, and releases its tokens in order.

`scheduler` wires the parts together. A new request passes `admission`, and the `dispatcher` asks the `planner`
for the plan with the best `scoring`, given the `cluster_state` and its prefix index. The `sequencer` releases
the tokens. `failover` deals with lost pods, and `redirects` with a scheduler that is slow or cut off.
"""
