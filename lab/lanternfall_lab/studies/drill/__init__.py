"""Takes a live fleet, on any number of machines, through its target load and then through trouble."""
