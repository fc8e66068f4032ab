"""Translates between `engine.remote` and a stock vLLM server.

`engine.backends.vllm` joins these parts.
`client` makes the calls that serve requests, in the formats of `wire`, and `renderer`
has the server make prompts from text. `metrics`, `kv_events` and `fingerprint` read what the server shows of
itself, and `cpu` works around two faults of its CPU build.
"""
