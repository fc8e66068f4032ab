"""Everything that reads an earlier release's stored data. Only `lanternfall migrate` and `up` import it.

The formats here are frozen, so this package keeps its own copy of each type that they were written with.
"""
