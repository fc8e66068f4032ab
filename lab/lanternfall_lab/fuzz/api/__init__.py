"""The fault campaign through the API: real API servers, records and engine adapters, in virtual time.

`world` builds a cluster on the simulator's hosts and network. Each host has an event `loop` of its own, `pipes`
stand in for sockets, and `machine` replaces what else the product asks of the operating system. `run` does one
seed: `clients` record what they send and get during `faults`, and `checks` then judges that record.
"""
