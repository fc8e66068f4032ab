"""The pod's agent: owns one engine's memory and time, and decides what it does next."""
