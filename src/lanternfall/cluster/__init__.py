"""Starts and supervises real processes.

launch       turns a command into a `layout` (what every process is told) on a `layout` (where each stands)
machine      runs one machine's share of that
supervisor   keeps its `supervisor` running; each is forked, and becomes one of `processes`
cluster manifest       `cluster.json`, which lists them; the `launch` writes it
admin        the HTTP server through which they are asked for `accounts`, and given faults
handle       how a benchmark or a test holds a whole cluster
bootstrap config   how a node that is started by hand learns the layout
"""
