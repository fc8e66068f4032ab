"""Our policy with a planted bug, to show that the checker for it can fail."""
