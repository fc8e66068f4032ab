"""`pod_door` serves vLLM's HTTP dialect from a simulated pod, so that other people's routers can drive it."""
