"""The front door: OpenAI's HTTP API, tokenising and resuming."""
