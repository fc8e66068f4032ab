"""A real vLLM server behind the `Engine` interface. It holds sockets, so unlike the cores it runs only live.

`engine` turns what the agent asks into requests, and `context` is one sequence's state. `client` makes the HTTP
calls, `errors` says what each failure means, and `prefill_guard` keeps seeded requests from crashing the CPU build.
`continuation` shapes a request after a failover. `health` decides whether the server can serve, `steps` counts its
decode steps, and `mirror` follows its prefix cache.
"""
