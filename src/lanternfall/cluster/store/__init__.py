"""Runs a node of the store: a NATS server, which is started only once its vote can do no harm.

`disk` reads what the node has stored, and `replicas` compares that with another node's. `rejoin` keeps the node out
of elections until that is safe, by what its `peers` say and by its `queries` to them, and `salvage` gives back what
only a discarded copy had. `server` is NATS itself. It is ended by `watchdog` when the disk refuses a write, and by
`keeper` when the disk has lost one. `monitor` answers for its health.
"""
