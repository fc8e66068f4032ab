"""Compares one pool a region with cells and with aggregators, in the simulator. See journal/cells.md."""
