"""The link core: owns and measures a region's outbound links.

A link's reserved share has two parts. The *leased* part carries KV cache: the `gate` queues transfers in a
`backlog`, grants them send credits, and learns the link's capacity from its `estimator`. The *fixed* part carries
everything else, and every node keeps to its own quota of it with a `pacer`. Streams share the connections of a
`trunk`.
"""
