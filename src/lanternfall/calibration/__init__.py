"""Fits the cost model to timings of a real engine, and says how well it predicts those that it has not seen."""
