"""Runs a node of the store: a NATS server, which is started only once its vote can do no harm.

`start` is the way in. `disk` reads what the node has stored, and `replicas` has the rule for what counts as lost.
`rejoin` keeps the node out of elections until that is safe: it takes a `survey` of its `peers`, makes a
`comparison` with their `reports`, and sends `queries` to the store, while `waiting_port` answers theirs. A blank
disk goes through `learning`, and `merging` saves what only such a disk has. Data that was set aside stays among the
`leftovers` until it is known to be kept elsewhere.

`server` is NATS itself, and `streams` lists what it holds. It is ended by `watchdog` when the disk refuses a write,
and by `keeper` when its `lookout` sees one lost. `pacer` holds its routes to a `quota`, and `monitor` answers
for its health. The keeper also drops a deposed leader's `tails`, and bounds a slow disk's `backlog`.

A lone node has no peer to be compared with, so `lone_disk` checks it against its archive and its `witness`.
"""
