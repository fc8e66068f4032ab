"""Other people's routers, engines and clients, run beside ours. None of them is a dependency."""
