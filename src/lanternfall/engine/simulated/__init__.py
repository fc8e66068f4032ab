"""Engines that follow the cost model: a `kinds`, whose lanes share memory, and a stock `kinds`."""
