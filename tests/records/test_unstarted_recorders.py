"""A trio whose third node has never run."""

from contextlib import closing

from tests.records.recorders import Fleet
from tests.records.test_departures import POD, SCHEDULER, SMALL, is_covered_since, stop


def test_marks_go_on_while_one_node_is_stopped_and_another_never_started():
    with closing(Fleet(SMALL)) as rig:
        for name in sorted(rig.nodes.keys() - {POD}):
            rig.start(name)
        rig.wait(5.0)
        since_ms = rig.now_ms()
        stop(rig, SCHEDULER)
        assert is_covered_since(rig, since_ms)
        rig.start(POD)
        assert is_covered_since(rig, since_ms)
