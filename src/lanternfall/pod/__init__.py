"""The pod's agent: owns one engine's memory and time, and decides what it does next.

`agent` wires the parts together. An offer that passes `admission` becomes one of the `jobs`, whose prefill waits in
the `prefill_queue` until `prefill` runs it, within the `lane_budget`. Its KV cache then goes on by `kv_transfer`,
or into `decode` here, whose tokens leave in `frames` and are kept for a `replay`. `kv_replication` keeps second
copies, and `slowdown` measures the engine.
"""
