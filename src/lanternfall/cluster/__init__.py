"""Starts and supervises real processes.

`launch` turns a command into a `setup`, on a `layout`. `machine` runs one machine's share of it: its `supervisor`
forks `children`, each of which becomes one of `processes`. `roster` is what the cluster says about itself, and
`handle` is how a benchmark or a test holds it.
"""
