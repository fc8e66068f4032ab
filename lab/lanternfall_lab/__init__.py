"""Everything that measures the system. Nothing below `cli` imports it.

A run is described by `options`, draws its traffic from `workloads`, is sent by `live` or `simulated`, judged by
`score` and shown by `report`. `policies` and `sizers` hold the rivals. `compare`, `peers`, `campaign` and
`studies` each make many runs, or watch one closely.
"""
