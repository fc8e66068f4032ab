"""Pods that serve another region's schedulers."""

import pytest
from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet, Link, Objectives, Region
from lanternfall.runtime.cores import Cores
from lanternfall_lab.fuzz.stage import Stage
from lanternfall_lab.fuzz.traffic import Ask
from tests.scheduler.rig import stall_s, text

FAST = Objectives(tpot_ms=5, delivery_interval_ms=50)


def far_pod(objectives=None, max_pods=None, **profile):
    """Region `a` has the only pod. Clients come to `b`."""
    b = Region(name="b", cloud="any", prefill_pods=0, decode_pods=0, schedulers=1)
    fleet = Fleet(
        name="pair",
        regions=(replace(b, name="a", decode_pods=1, max_pods=max_pods), b),
        links=tuple(
            Link(source=one, target=other, reserved_gbps=20, rtt_ms=60) for one, other in ("ab", "ba")
        ),
        profiles={"default": Profile(**profile)},
        objectives=objectives or Objectives(),
        controllers=0,
    )
    stage = Stage(fleet, Cores(), 0)
    stage.run_for(3)
    return stage


def ask(stage, max_tokens):
    return stage.clients.send(Ask(0.0, "b", "default", text(100), max_tokens, deadline_s=600.0))


def test_a_reply_larger_than_its_pods_burst_on_the_link_is_resumed_at_once():
    stage = far_pod(FAST, max_pods=2880, decode_d_ms=2.0)
    client = ask(stage, 35_000)
    while len(client.tokens) < 34_000:
        stage.run_for(0.5)
        assert not client.outcome
    stage.clients._hang_up(client)
    del client.tokens[34_000:]  # With an even count, this client sends no text back.
    stage.clients._connect(client)
    stage.run_for(15)
    assert (client.outcome, stage.clients.breaches) == ("length", [])
    assert stall_s(client) < 3


FROZEN_WITH_NO_STORE = pytest.mark.xfail(
    strict=True, reason="only the store or a broken connection tells a pod that its schedulers have gone"
)


@pytest.mark.parametrize(
    ("is_frozen", "has_store"),
    [(False, True), (False, False), (True, True), pytest.param(True, False, marks=FROZEN_WITH_NO_STORE)],
)
def test_a_region_whose_schedulers_are_all_down_lends_its_pods(is_frozen, has_store):
    stage = far_pod()
    if not has_store:
        stage.cluster.store.down = set(stage.cluster.store.regions)
    stage.cluster.kill("a-scheduler-0", silently=is_frozen)
    stage.run_for(25 if is_frozen else 5)
    client = ask(stage, 5)
    stage.run_for(5)
    assert client.outcome == "length"
