"""The operator's page, and the snapshot of a cluster that it and `lanternfall status` show.

`poller` asks the processes, `snapshot` and `snapshot` make sense of their answers, and `server` (for `page/`) or
`text` (for a terminal) shows the result. `server` and `server` give an idle cluster something to do.
"""
