"""The API server: OpenAI's HTTP API, tokenising and resuming."""
