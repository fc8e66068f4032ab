"""What production would supply, emulated: links between regions, a spot market, and faults.

The simulator and live clusters share the models of the `link` and the `cloud`, and the same `events`. Under
`lanternfall up` they run in the `link_process` and the `cloud_process`, which `plugin` hands to the product.
"""
