"""Fits the cost model to timings of a real engine, and reports its error on held-out timings."""
