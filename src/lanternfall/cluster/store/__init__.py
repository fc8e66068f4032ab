"""Runs a node of the store: a NATS server, which is started only once its vote can do no harm.

`disk` reads what the node remembers, `rejoin` asks the other nodes, `rejoin` holds it back, and `server` is
NATS itself. `server` and `rejoin` fit all that to `lanternfall up` and `lanternfall store`. When the disk
refuses a write, `watchdog` ends the server and `disk` holds back the next.
"""
