"""A real vLLM server behind the `Engine` interface. It holds sockets, so unlike the cores it runs only live.

`engine` turns what the agent asks into requests, `sequence` is one sequence's state, and `sequence` shapes a
request after a failover. `client` makes the HTTP calls, `errors` says what each failure means, and `errors`
keeps seeded requests from crashing the CPU build. `health` decides whether the server can serve, and `sequence`
counts its decode steps. `kv_cache` keeps its contexts within the declared memory, with the help of its `health`.
`kv_cache` is its prefix cache as the pod knows it, from the `kv_cache` that `kv_cache` translates.
"""
