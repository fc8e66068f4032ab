"""An engine in another process, behind HTTP. It holds sockets, so unlike the cores it runs only live.

Everything that does not depend on the kind of server is here:

- `engine` turns what the agent asks into `requests`, and `sequence` is the state that joins one context's.
- `client` and `backend` are what a kind of server implements, and `overflow` holds calls while it is full.
- `health` decides whether the server can serve, and `errors` says what each failure means.
- `identity` checks that it serves the right model, from `model_files` and the records in `identity_records`.
- `cache_index` and `memory` track its KV cache, and `leases` keeps hand-offs safe.
"""
