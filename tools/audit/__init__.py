"""An audit from outside: it knows the documents, `cluster.json` and HTTP, and imports nothing of ours.

Clients (`traffic`, `client`) and a watcher (`watch`) write a `record` while `faults` strike. Only afterwards does
`judge` hold that record against each promise, with replies worked out afresh by `oracle`.
"""
