"""The operator's page, and the snapshot of a cluster that it and `lanternfall status` show.

`poller` asks the processes, `snapshot` makes sense of their answers, and `server` (for `page/`) or `text` (for a
terminal) shows the result. `view` holds what the page is shown of the past.
"""
