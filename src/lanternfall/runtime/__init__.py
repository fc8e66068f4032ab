"""Runs one core as a process.

`cores` chooses the core for a role, and `node` gives it real I/O: `rpc` over each `connection` to another node,
the `store`, and its `member_list`, which `members` and the `registry` keep up to date. `telemetry` exports its
metrics.
"""
