"""Accepted requests: releasing their tokens, and keeping them going through faults."""
