"""`lanternfall compare`: each policy's goodput, found by search and set beside the bound.

A `contest` runs a `search` over loads for each policy, and each load is one simulated `probe`. The `bound` is what
an `ideal` cache would allow. `table`, `charts` and `report` show the result.
"""
