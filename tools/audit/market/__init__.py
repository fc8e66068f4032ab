"""Audits a fleet that rents engines, while its cloud takes machines back and its prices rise or go wrong.

`site` runs the fleet as an operator would, with the example commands, stand-in engines and a stand-in for the
clouds' metadata services on loopback. `episodes` does one thing at a time, and judges what `status` then says.
"""
