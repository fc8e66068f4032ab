"""Workloads, load, checkers, baseline policies and reports."""
