"""`lanternfall frontier`: cost against service, for several sizers.

It runs a `trial` of each, in the simulator or the quick `fluid` model, and draws a `chart` of them beside the
hindsight optimum.
"""
