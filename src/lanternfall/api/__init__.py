"""The API server: OpenAI's HTTP API in front of a scheduler, with tenants' limits and resumable streams.

A request passes through `http` (the connection), `server` (the route and the key) and `preprocessor` (the
prompt's tokens). The scheduler core then places it, and `output` hands its tokens to a `stream`, which writes
them.
"""
