"""vLLM's HTTP dialect, both ways: a door for our pods, and a pod for real servers."""
