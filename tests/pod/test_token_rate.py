import pytest

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet, Region
from lanternfall.config.objectives import Objectives
from lanternfall.runtime.cores import Cores
from lanternfall_lab.fuzz.stage import Stage
from lanternfall_lab.fuzz.traffic import Ask
from tests.scheduler.rig import Rig, text

TOKENS = 300


@pytest.mark.parametrize(("interval_ms", "tpot_ms", "streams"), [(1000, 50, 40), (200, 10, 40), (200, 3, 2)])
def test_streams_keep_their_pace_however_many_tokens_fall_in_a_delivery_interval(
    interval_ms, tpot_ms, streams
):
    fleet = Fleet(
        name="one",
        regions=(Region(name="r", cloud="any", prefill_pods=0, decode_pods=1, schedulers=1),),
        profiles={"default": Profile(decode_d_ms=tpot_ms / 4)},
        objectives=Objectives(delivery_interval_ms=interval_ms, tpot_ms=tpot_ms, ttft_base_ms=2000),
        controllers=0,
    )
    stage = Stage(fleet, Cores(), 0)
    stage.run_for(2.5)
    clients = [stage.clients.send(Ask(0.0, "r", "default", text(50, n), TOKENS)) for n in range(streams)]
    stage.run_for(40)
    assert {client.outcome for client in clients} == {"length"}
    assert max(each.deliveries_s[-1] - each.deliveries_s[0] for each in clients) < TOKENS * tpot_ms / 1000


def test_many_streams_get_the_quick_steps_that_they_were_promised():
    rig = Rig(decode=1, decode_d_ms=8)
    clients = [rig.ask(200, 2000, deadline_s=30) for _ in range(20)]
    rig.finish()
    assert {client.outcome for client in clients} == {"length"}
