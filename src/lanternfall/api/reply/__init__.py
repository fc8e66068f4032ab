"""From the scheduler core's tokens to the bytes that a client reads."""
