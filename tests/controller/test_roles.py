import json

import msgspec
import pytest

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet, Region, Sizing
from lanternfall.runtime.cores import controller_for
from lanternfall_lab.options import Options
from lanternfall_lab.sim.run import Simulation

FLEET = Fleet(
    name="prefill-heavy",
    regions=(Region(name="here", cloud="aws", prefill_pods=5, decode_pods=1, schedulers=1),),
    profiles={"default": Profile(lanes=2, decode_e_ms=2.0)},  # A pod decodes about 25 streams.
    sizing=Sizing(slot_s=5),
)


@pytest.mark.parametrize("change_roles", [True, False])
def test_decode_heavy_traffic_turns_idle_prefill_pods_unless_roles_are_left_alone(tmp_path, change_roles):
    (fleet := tmp_path / "fleet.json").write_bytes(msgspec.json.encode(FLEET))
    lines = [
        {"timestamp": 100 * n, "input_length": 100, "output_length": 150, "hash_ids": [n]} for n in range(900)
    ]
    (trace := tmp_path / "trace.jsonl").write_text("\n".join(map(json.dumps, lines)))
    options = Options(fleet=str(fleet), trace=str(trace), warmup_s=60)
    result = Simulation(options, controller=controller_for("fixed", change_roles=change_roles)).run()
    assert result.kept_promises and not result.errors
    assert result.held == change_roles
