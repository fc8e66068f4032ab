"""`evacuation`: coding agents lose one of three regions, with two minutes of notice.

This is where moving KV cache across regions wins: the cache must move, it is small, and links are wide and
flat-rate. So the scenario brings its own fleet, with `small-kv`'s timings. The notice comes as the warm-up ends,
which should take 420 s. `--policy no-crossing` is its baseline.
"""

from dataclasses import replace
from itertools import permutations

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import DEFAULT_PROFILE, Fleet, Link, Region
from lanternfall_lab.emulation.events import Reclaim
from lanternfall_lab.workloads.scenario import Scenario, Setting
from lanternfall_lab.workloads.target_traffic import agents

_REGIONS = "us-east", "us-central", "us-west"
_SERVERS = 8  # In each region.
_NOTICE_S = 120.0
_SIZE = 2.8 * len(_REGIONS) * _SERVERS / 8640  # At load 1, the two regions that are left are nearly full.
_SERVER = Profile(
    engine="server",
    lanes=1,
    layers=61,
    kv_bytes_per_token=70_272,
    memory_bytes=516_000_000_000,
    host_memory_bytes=611_000_000_000,
    fabric_bytes_per_s=1e11,
    host_read_bytes_per_s=2e11,
    host_write_bytes_per_s=1.6e11,
    prefill_a_ms=18.98,
    prefill_b_ms=0.01757,
    prefill_c_ms=6.382e-7,
    decode_d_ms=29.92,
    decode_e_ms=0.00665,
    decode_f_ms=1.174e-6,
    spot_usd_per_hour=20,
    on_demand_usd_per_hour=57,
)


def evacuation(setting: Setting) -> Scenario:
    fleet = Fleet(
        name="evacuation",
        profiles={DEFAULT_PROFILE: _SERVER},
        regions=tuple(
            Region(name=name, cloud="aws", prefill_pods=0, decode_pods=_SERVERS, max_pods=_SERVERS)
            for name in _REGIONS
        ),
        links=tuple(
            Link(source=source, target=target, reserved_gbps=100, rtt_ms=20)
            for source, target in permutations(_REGIONS, 2)
        ),
    )
    scenario = agents(replace(setting, fleet=fleet, size=_SIZE))
    reclaim = Reclaim(
        at_s=setting.warmup_s, region=_REGIONS[0], fraction=1.0, notice_s=_NOTICE_S, for_s=setting.duration_s
    )
    return replace(scenario, events=[*scenario.events, reclaim])
