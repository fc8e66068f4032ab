"""How a scheduler learns of the pods that do not report to it. See journal/cells.md.

- `relay` lets one scheduler of a cell hear its pods for the others.
- `subscription` follows one scheduler of a group, and turns to another when that one fails.
- `tables` sends only what has changed in a table of pods.
- `siblings` exchanges digests with the other cells of its region.
- `working_set` chooses the pods of the region that new work is planned on.
- `regions` exchanges summaries with other regions.
- `witnesses` names the schedulers that it compares itself with.
"""
