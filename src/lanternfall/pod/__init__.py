"""The pod core: owns one rack's memory and lanes."""
