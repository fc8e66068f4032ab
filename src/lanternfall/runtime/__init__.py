"""Runs one core as a process.

`cores` chooses the core for a role, and `node` gives it real I/O: `rpc` over each `connection` to another node,
the `store`, and its place in the `membership`. `telemetry` exports its metrics.
"""
