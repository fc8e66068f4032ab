"""On real processes, a controller with `--commands` moves its pods to the cheaper of two regions."""

import json
import os
import subprocess
import sys
from collections import Counter
from contextlib import closing

import pytest
from msgspec.structs import replace

from lanternfall.config.fleet import Sizing
from lanternfall_lab.emulation import fake_vllm
from tests.cluster.bare import BareCluster, hold_ports
from tests.cluster.live import eventually, small_fleet
from tests.engine.vllm.sizing import CONTROLLER, SCHEDULER, SCRIPTS, Site
from tests.engine.vllm.test_sized_engines import PROFILE

SLOTS = 8
REFUSED = {
    "mars spot 2": "REGION must be",
    "us-east reserved 2": "POOL must be",
    "us-east spot nan": "not within 50 times",
    "us-east spot 2 --hours=0": "--hours must be",
}


def two_regions():
    """The room for a surge makes a light load want four or five pods, of the eight that it could have."""
    fleet = small_fleet(2)
    sizes = {"decode_pods": 2, "max_pods": 4, "spot_price_factor": 1.0}
    return replace(
        fleet,
        regions=tuple(replace(region, **sizes) for region in fleet.regions),
        links=tuple(replace(link, rtt_ms=5) for link in fleet.links),
        profiles={"default": replace(PROFILE, spot_usd_per_hour=2.0, on_demand_usd_per_hour=12.0)},
        objectives=replace(fleet.objectives, tpot_ms=1000, ttft_base_ms=30_000),
        rents_engines=True,
        stores=1,
        boot_s=2,
        sizing=Sizing(slot_s=1, preemptions_per_pod_hour=0, surge_share=4),
    )


@pytest.mark.live
@pytest.mark.timeout(600)
def test_a_threefold_rise_moves_pods_to_the_other_region_and_no_stream_fails(tmp_path):
    fleet = two_regions()
    with closing(BareCluster(tmp_path)) as cluster:
        site = Site(cluster, tmp_path / "engines", hold_ports(range(SLOTS)))
        env = {"RUN_DIR": str(site.run_dir), "SLOTS": str(SLOTS), "FIRST_PORT": str(site.first_port)}
        env |= {"LANTERNFALL": f"{sys.executable} -m lanternfall"}
        env |= {"ENGINE_COMMAND": f"{sys.executable} {fake_vllm.__file__}"}
        lines = [f'start = "{SCRIPTS}/start.sh"', f'stop = "{SCRIPTS}/stop.sh"', "price_every_s = 0.5"]
        lines += ['price_command = "cat $LANTERNFALL_REGION.usd"', "[env]"]
        lines += [f"{name} = {json.dumps(value)}" for name, value in env.items()]
        (tmp_path / "commands.toml").write_text("\n".join(lines))
        (tmp_path / "us-east.usd").write_text("1.6")
        (tmp_path / "eu-west.usd").write_text("2")

        def pods():
            counts = Counter(name.partition("-pod-")[0] for name in site.engines())
            return counts["us-east"], counts["eu-west"]

        try:
            cluster.publish(fleet)
            for region in fleet.region_named:
                cluster.node("scheduler", f"{region}-scheduler-0", region)
                cluster.node("link", f"{region}-gate-0", region)
            cluster.node("controller", CONTROLLER, "us-east", f"--commands={tmp_path / 'commands.toml'}")
            cluster.until_healthy(SCHEDULER)
            with site.load(2, 100, 150), site.load(3, 600, 8, pause_s=0.1):
                eventually(lambda: pods()[0] >= 3, 120)
                (tmp_path / "us-east.usd").write_text("4.8")
                eventually(lambda: pods()[0] == 1 < pods()[1], 120)
                cluster.run("prices", "set", "eu-west", "spot", "14.4")
                eventually(lambda: pods()[0] > 1 == pods()[1], 120)

            for words, why in REFUSED.items():
                assert why in cluster.run("prices", "set", *words.split(), status=2)
            cluster.run("prices", "clear", "eu-west", "spot")
            (tmp_path / "eu-west.usd").write_text("2000")
            told = "The spot price in eu-west is its command's last, $2: "
            eventually(lambda: told in " ".join(cluster.status()["provider_troubles"]))
        finally:
            if controller := cluster.processes.get(CONTROLLER):
                controller.kill()
                controller.wait()
            stops = [
                subprocess.Popen(SCRIPTS / "stop.sh", env=os.environ | env | {"LANTERNFALL_POD": pod})
                for pod in site.engines()
            ]
            assert {stop.wait() for stop in stops} <= {0}
    assert {len(reply.tokens) for _, reply in site.replies} == {8, 150}
    for prompt, reply in site.replies:
        asked = {"prompt": prompt, "temperature": 0, "max_tokens": len(reply.tokens)}
        assert reply.tokens == fake_vllm.reply_to(asked)
    print(f"{len(site.replies)} exact replies, and {site.refused} refused")
