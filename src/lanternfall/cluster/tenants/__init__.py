"""Adds, changes and removes single tenants on a running cluster.

Each tenant that a command has touched has one record (`config/tenant_records.py`). A scheduler makes the edit
(`edits.py`, `service.py`), and writes the record under its own key of the store (`table.py`). Only schedulers
follow those keys (`follower.py`). They also keep the records on their disks (`copy.py`), and compare them with
each other's (`peers.py`). Records merge in any order, so these three sources need no ranking.
"""
