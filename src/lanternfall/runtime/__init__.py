"""Runs one core as a process: sockets, the store and metrics."""
