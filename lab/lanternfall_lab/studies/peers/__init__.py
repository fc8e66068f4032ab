"""Other people's routers, engines and clients, run beside ours. None of them is a dependency.

The `contest` sets up each contender on one of the `stands`, out of `processes`, and puts it through the `stairs`
(rising load) and the `probes` (latency, CPU and survival). `tiny_model` is for those that must load a model.
"""
