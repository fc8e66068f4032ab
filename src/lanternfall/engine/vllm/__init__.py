"""A real vLLM server behind the `Engine` interface. It holds sockets, so unlike the cores it runs only live.

`engine` turns what the agent asks into requests, `context` is one sequence's state, and `continuation` shapes a
request after a failover. `client` makes the HTTP calls, `errors` says what each failure means, and `prefill_guard`
keeps seeded requests from crashing the CPU build. `health` decides whether the server can serve, and `steps` counts
its decode steps. `memory` keeps its contexts within the declared memory, with the help of its `metrics`. `mirror`
is its prefix cache as the pod knows it, from the `kv_events` that `block_index` translates.
"""
