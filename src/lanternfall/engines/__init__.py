"""vLLM's HTTP dialect, in both directions.

`wrapper` calls it: a pod whose engine is a real server. `pod_door` serves it: a simulated pod that other people's
routers can drive.
"""
