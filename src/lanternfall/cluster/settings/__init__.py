"""Changes tenants and SLOs on a running cluster.

The settings have one source: publications. `lanternfall publish` makes one, and so does `up` when it is started
with a new fleet file. They have one order, which `order.py` defines. Every node follows the newest that it finds in
the store, at a peer or on its own disk, and never goes back, so a revoked key stays revoked.
"""
