"""Starts and supervises nodes."""
