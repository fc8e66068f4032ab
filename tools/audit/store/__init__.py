"""An audit of the store alone. Unlike the rest it imports our code, since the store's only clients are ours.

`clients` keep a `history` while `faults` strike in short rounds. After each round all heals, and `verdict`
looks for every confirmed write on every replica. A read must show every write that was confirmed before it began.
"""
