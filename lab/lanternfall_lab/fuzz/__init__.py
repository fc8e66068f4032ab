"""Seeded fault campaigns in the simulator.

One seed draws a small fleet, its traffic and a fault schedule. After the last fault everything is healed, and
every request must end as promised and every allocation must be freed. Small fleets meet the rare interleavings far
more often for each CPU-second than large ones do.

`run` does one seed: it draws from `fleets`, `traffic` and `fault_schedule`, plays them on a `stage` with strict
`clients`, and then looks for `leftovers`. `hostile` is a stage that also forges messages.
"""
