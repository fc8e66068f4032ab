"""Lanternfall's lab: everything that measures, emulates or breaks the product, and that no deployment needs.

`sim` runs the product's cores in virtual time, and `loadgen` loads a live cluster. Both take their traffic from
`workloads`, and `score` judges both. `policies` and `sizers` are what ours are compared with, `fuzz` looks for
broken promises, `studies` each answer one question, and `emulation` stands in for links and the cloud.

The lab imports the product. The product never imports the lab, and finds it only by entry points.
"""
