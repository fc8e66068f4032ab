"""Lists pods without the store, so that no node's work grows with the number of pods in the fleet.

A pod registers with one scheduler of its cell, its *registrar*, and copies that scheduler's member list
(`registration`). Each scheduler keeps a `roster` of the pods that have registered with it (`registrar`). Other
schedulers, gates and controllers copy the rosters (`watcher`) of the cells that concern them (`scope`). Any other
pod's address is looked up when there is something to send it. All of it runs on a `NodeIO`, and so in virtual
time too.
"""
