"""The API server: OpenAI's HTTP API in front of a scheduler, with tokenising, tenants' limits and resumable
streams.
"""
