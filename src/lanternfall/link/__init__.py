"""The link core: owns and measures a region's outbound links.

A link's share has two parts. The *leased* part carries cache: the `gate` keeps an `outbound` link for each far
region, which queues transfers in a `backlog`, grants them slices at a `slice_pace`, and learns its `capacity` from
receipts and `probing`. The *fixed* part carries all else: every node keeps to its allowance with a `pacer`, and
one that was started by hand first takes a `seat`.
"""
