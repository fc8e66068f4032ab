"""Copies the request log of 0.2.0, and of the release after it, into verdicts.

Those releases kept `records` in pages of the streams `outcomes-N`, and worked out an answer at each look-up.
`pages` reads those streams, and `leftovers` the records that a killed scheduler had not shipped. `watermarks`
says which records may be missing. `answers` is those releases' rule for an answer, and `migrate` runs it once for
each request.
"""
