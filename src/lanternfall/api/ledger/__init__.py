"""The outcome ledger: what became of each accepted request.

A scheduler appends a few records for each request to a spool on its own disk, and ships them to the store in
batches. The store keeps them in pages, and a request's id names its page, so nothing indexes or consumes the
whole. The outcome is the first final record on the page. A page only grows, so that can never change.
"""
