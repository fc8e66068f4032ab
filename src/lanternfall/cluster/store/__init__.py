"""Runs a node of the store: a NATS server, which is started only once its vote can do no harm.

`disk` reads what the node has stored, `rejoin` keeps it out of elections until that is safe, and `server` is NATS
itself. When the disk refuses a write, `watchdog` ends the server.
"""
