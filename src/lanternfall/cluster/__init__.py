"""Starts and supervises real processes.

launch       turns a command into a `setup` (what every process is told) on a `layout` (where each stands)
machine      runs one machine's share of that
supervisor   keeps its `children` running; each is forked, and becomes one of `processes`
roster       `cluster.json`, which lists them; the `roster_keeper` writes it
admin        the HTTP door through which they are asked for `accounts`, and given faults
handle       how a benchmark or a test holds a whole cluster
invitation   how a node that is started by hand learns the layout
"""
