"""Starts, supervises and reconfigures a cluster's processes.

`launch` turns a command into a `layout`, and runs one machine's part of it. The `supervisor` forks the nodes and
keeps them running, and `roles` says what each does. The `manifest` lists them for clients and operators, each has
an `admin` server, and `config_sync` brings them new settings. `store` runs NATS.
"""
