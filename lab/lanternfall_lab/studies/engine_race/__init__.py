"""Goodput on real CPU vLLM servers: our scheduler against real routers, and against the simulator's prediction.

    python -m lanternfall_lab.studies.engine_race --traffic agents lanternfall smg,balance-abs-threshold=4

One set of engines is started, a core each, and calibrated. Each contender in turn gets them with empty caches, and
the same requests at a rate that rises in steps. `traffic` makes those, and `client` sends and scores them.
"""
