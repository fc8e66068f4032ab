"""What every part agrees on: the fleet, the cost model, tokens, hashes and messages."""
