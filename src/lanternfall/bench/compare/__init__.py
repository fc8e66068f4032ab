"""`lanternfall compare`: each policy's goodput, found by search and set beside the bound."""
