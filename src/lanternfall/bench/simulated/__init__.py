"""Load in virtual time, against the same cores. The twin of `bench.live`."""
