"""The operator's page, and the picture of a cluster that it and `lanternfall status` show.

`watch` asks the processes, `rates` and `picture` make sense of their answers, and `server` (for `page/`) or `text`
(for a terminal) shows the result. `chat` and `traffic` give an idle cluster something to do.
"""
