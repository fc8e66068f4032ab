"""More models than pods, with a provider that can only end a pod and start another."""

import pytest
from msgspec.structs import replace

from lanternfall.controller import controller
from tests.controller.test_dealer import SERVERS, dealt


@pytest.mark.parametrize("models", [3, 4])
def test_the_place_that_a_model_gives_up_goes_to_the_one_whose_turn_it_is(models, monkeypatch):
    sizes = {"prefill_pods": 0, "min_prefill_pods": 0, "decode_pods": 2, "min_decode_pods": 0, "max_pods": 2}
    fleet = replace(SERVERS, regions=(replace(SERVERS.regions[0], **sizes),), links=())
    rig, had_pods = dealt({f"model-{n}": 1 / models for n in range(models)}, "dpp", 0.02, fleet, 0), set()
    monkeypatch.setattr(controller, "EmulatedProvider", type("ChangesInPlace", (), {}))
    for _ in range(120):
        rig.run(15)
        had_pods |= {pod.model for pod in rig.pods.values() if pod.draining_s is None}
    assert had_pods == rig.mix.keys()
