"""Runs a node of the store: a NATS server, which is started only once its vote can do no harm.

`disk` reads what the node remembers, `quorum` asks the other nodes, `admission` holds it back, and `server` is
NATS itself. `supervised` and `alone` fit all that to `lanternfall up` and `lanternfall store`. When the disk
refuses a write, `watchdog` ends the server and `space` holds back the next.
"""
