"""Carries what passes between a scheduler and the pods of another region, on a few shared connections.

Otherwise a link would have a connection each way for every such pair, and a packet for every token frame. Instead
one scheduler of each cell is its `relay` to a region, and has a partner there. The connection between the two is a
*trunk*.

A scheduler picks its own `paths`, and names both relays in each message, so relays hold nothing that matters and
need not agree. A pod answers by the path that it last heard by. The two `ends` send again what a failed path may
have lost. All of this is below the cores, which see only a network that is up to 20 ms slower each way.
"""
