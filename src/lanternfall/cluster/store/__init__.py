"""Runs a node of the store: a NATS server, which is started only once its vote can do no harm.

`disk` judges what the node remembers, `admission` holds it back, `server` is NATS itself, and `supervised`
and `alone` fit all that to `lanternfall up` and `lanternfall store`. When the disk refuses a write,
`watchdog` ends the server and `space` holds back the next.
"""
