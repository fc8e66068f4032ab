"""A scheduler that is cut off, and whose disk fails too, stays until something has taken its last facts."""

import pytest

from tests.records.recorders import FIRST, running


@pytest.mark.parametrize("fault", ["is_full", "is_stalled"])
@pytest.mark.parametrize(("heals", "after_s"), [("disk", 15), ("network", 15), ("disk", 40)])
def test_no_fact_is_lost_if_either_comes_back(fault, heals, after_s):
    def set_fault(is_on):
        for folder in (*rig.platters[FIRST], f"unsaved-{rig.hosts[FIRST].me.incarnation}"):
            setattr(rig.platters[FIRST][folder], fault, is_on)

    with running() as rig:
        rig.cut_off = {FIRST}
        set_fault(True)
        rig.end(FIRST, fact := rig.fact(rig.request()), within_s=0.1)
        stopping = rig.spawn(FIRST, rig.records[FIRST].drain(2.0))
        for second in range(after_s + 20):
            if second == after_s:
                set_fault(False) if heals == "disk" else rig.cut_off.clear()
            rig.wait(0.0 if stopping.done() else 1.0)
        assert stopping.done()
        rig.kill(FIRST)
        rig.cut_off.clear()
        rig.start(FIRST)
        rig.wait(20.0)
        assert fact.request in [each.request for each in rig.stored()]
