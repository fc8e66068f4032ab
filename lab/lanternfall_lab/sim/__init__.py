"""Runs the same cores in virtual time, reproducibly from a seed."""
