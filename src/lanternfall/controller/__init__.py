"""The controller core: sizes the pools against prices.

`core` holds the lease, and its `leader` does this with each listing from the `provider`:

    inventory    merges the listing with the intents in `state`, and with the pods' own `telemetry`
    survey       makes of that a view that can be believed
    a `sizer`    names pod counts: `fixed`, or `dpp`, which minimises an `objective` made from an `outlook` of
                 demand, the fleet's learned `capacity`, the `risk` of falling short, and its `queues`
    steps        turns the counts into pods to order, retire or turn, which are stored and then acted on
"""
