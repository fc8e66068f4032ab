"""Our policy with one mechanism left out, to measure what that mechanism is worth."""
