"""The controller core: an autoscaler that sizes each region's pools against spot prices.

The leading `controller` makes an `observation` of the fleet and asks a sizer (`policy`) for pod counts. Ours is
`dpp`, which works from a `forecast`. What requests need is a constraint on every sizer: `needs` counts it, and
`provision` mends it. The `reconciler` turns the counts into pods to order, retire or give another role.
Each such step is stored before it is taken.
"""
