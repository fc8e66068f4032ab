"""The request log: what became of each accepted request.

A scheduler appends a few `records` for each request to a write-ahead log on its own disk, and its `writer` ships
them to the store in batches. The `archive` there keeps them in pages. A request's id names its page, so nothing
has to index or consume the whole log.

The `reader` makes a final answer from a prefix of the page and nothing else. A page only grows, so that answer
can never change. Where a record may be missing, which the schedulers' watermarks show, the answer is `unknown`.
"""
