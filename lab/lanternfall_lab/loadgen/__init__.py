"""Load over real HTTP, from many processes and machines."""
