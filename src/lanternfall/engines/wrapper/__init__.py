"""A pod that wraps a real vLLM server.

`core` is the node. `jobs` turns offers into calls to the engine, `continuation` shapes each call after a failover,
and `outflow` takes the tokens to schedulers. `health` decides whether the engine can serve. The
engine says little about itself, so `work` estimates its load and `mirror` its cache.
"""
