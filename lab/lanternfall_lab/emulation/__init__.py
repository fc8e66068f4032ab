"""What production would supply, emulated: links, the spot market and faults."""
