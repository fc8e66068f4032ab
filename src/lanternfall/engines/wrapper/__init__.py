"""A pod that wraps a real vLLM server.

`core` is the node. `jobs` turns offers into calls of `client`, and `outflow` takes the tokens to schedulers. The
engine says little about itself, so `work` estimates its load and `mirror` its cache.
"""
