"""The request log: what became of each accepted request.

A scheduler appends a few records for each request to a write-ahead log on its own disk, and ships them to the
store in batches. The store keeps them in pages, and a request's id names its page, so nothing indexes or
consumes the whole. A final answer is made from a beginning of the page and nothing else. A page only grows, so
that can never change. Where a record may be missing, the answer is `unknown`: `writer` is how a reader can tell.
"""
