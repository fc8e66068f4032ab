"""Offers a small live cluster several times what its CPU can carry. See `docs/overload.md`."""
