import pytest

from lanternfall_lab.studies.transport_chart import Conditions, chosen_transport, two_regions

IDLE, SWAMPED = (0.0, 0.0), (0.5, 5.0)

CASES = {
    "a large cache is not worth its egress": ("lanternfall", Conditions(100, 1, "near", *IDLE), "recompute"),
    "what is there is reused": ("lanternfall", Conditions(10, 0.9, "far", *IDLE), "reuse"),
    "a swamped far side is sent cache": ("lanternfall", Conditions(100, 0, "near", *SWAMPED), "stream"),
    "unless the link is too slow": ("lanternfall", Conditions(1, 0, "near", *SWAMPED), None),
    "a small, complete cache ships over a flat rate": ("small-kv", Conditions(100, 1, "near", *IDLE), "ship"),
    "but not over a slow one": ("small-kv", Conditions(1, 1, "near", *IDLE), "recompute"),
}


@pytest.mark.parametrize(("like", "conditions", "transport"), CASES.values(), ids=CASES)
def test_the_planner_picks(like, conditions, transport):
    assert chosen_transport(two_regions(like), conditions) == transport
