"""Measures what the `herding` workload must show, the same way in both runtimes."""
