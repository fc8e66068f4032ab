"""A real vLLM server behind the `Engine` interface. It holds sockets, so unlike the cores it runs only live.

`engine` turns what the agent asks into requests, which `client` makes, and `sequence` is one request's state.
`kv_cache` tracks the server's prefix cache and memory, `health` decides whether it can serve, `renderer` has it
make prompts from text, and `errors` says what each failure means.
"""
