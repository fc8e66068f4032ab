"""Engines that follow the cost model: a rack, whose lanes share memory, and a stock server.

`engine` is what both `kinds` share. Its `executor` decides how long work takes, and its `kv_cache_manager` and
`prefix_cache` decide what fits. The KV cache is real data (`kv_chunks`), from which the tokens are computed.
"""
