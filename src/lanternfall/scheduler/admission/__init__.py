"""Whether a new request is served now, later or not at all."""
