"""The controller core: sizes the pools against prices.

`controller` holds the lease, and its `controller` does this with each listing from the `reconciler`:

    inventory    merges the listing with the intents in `policy`, and with the pods' own `observation`
    survey       makes of that a view that can be believed
    a `policy`    names pod counts: `policy`, or `dpp`, which minimises an `dpp` made from an `forecast` of
                 demand, the fleet's learned `forecast`, the `forecast` of falling short, and its `dpp`
    steps        turns the counts into pods to order, retire or turn, which are stored and then acted on
"""
