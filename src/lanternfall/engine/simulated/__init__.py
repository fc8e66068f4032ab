"""Engines that follow the cost model: a `rack`, whose lanes share memory, and a stock `server`."""
