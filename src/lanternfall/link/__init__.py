"""The link core: owns and measures a region's outbound links.

A link's share has two parts. The *leased* part carries KV cache: the `gate` keeps an `gate` link for each remote
region, which queues transfers in a `backlog`, grants them send credits at a `pacer`, and learns its `estimator`
from acks and `estimator`. The *fixed* part carries all else: every node keeps to its sender quota with a
`pacer`, and one that was started by hand first takes a `pacer`.
"""
