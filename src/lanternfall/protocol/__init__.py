"""What all nodes agree on: requests, block hashes, messages, and the interface between a core and its runtime."""
