"""Makes a simulated pod answer as a vLLM server: `routes` speaks HTTP, and `local_desk` speaks to the pod."""
