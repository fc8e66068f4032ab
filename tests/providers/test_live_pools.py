"""Pools on real processes: an owned engine beside rented ones, and a simulated fleet under `up`."""

import json
import os
import re
import subprocess
import sys
from collections import Counter
from contextlib import closing

import pytest
from msgspec.structs import replace

from lanternfall.config.fleet import Sizing
from lanternfall.config.pools import Pool
from lanternfall_lab.emulation import fake_vllm
from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.studies.peers.stands import REGION, one_region
from tests.cluster.bare import BareCluster, hold_ports
from tests.cluster.live import eventually
from tests.engine.vllm.sizing import CONTROLLER, SCHEDULER, SCRIPTS, Site
from tests.engine.vllm.test_sized_engines import PROFILE

pytestmark = pytest.mark.live
SLOTS, OWNED = 4, f"{REGION}-pod-owned-0"


def fleet_of(owned, **changes):
    """Its minimum is one pod more than the reserved pool has."""
    pools = (
        owned,
        Pool(
            name="a", market="spot", max_pods=2, usd_per_hour=2, price_command="cat a.usd", price_every_s=0.5
        ),
        Pool(name="b", market="on-demand", profile="fp8", max_pods=2, usd_per_hour=3),
    )
    fleet = one_region(0, 2, PROFILE)
    return replace(
        fleet,
        regions=(replace(fleet.regions[0], pools=pools, min_decode_pods=2),),
        profiles=fleet.profiles
        | {"fp8": replace(PROFILE, kv_bytes_per_token=PROFILE.kv_bytes_per_token // 2)},
        objectives=replace(fleet.objectives, tpot_ms=1000, ttft_base_ms=30_000),
        controllers=1,
        boot_s=2,
        sizing=Sizing(slot_s=1, preemptions_per_pod_hour=0, surge_share=0),
        **changes,
    )


@pytest.mark.timeout(600)
def test_an_owned_engine_serves_beside_those_of_the_cheaper_pool(tmp_path):
    with closing(BareCluster(tmp_path)) as cluster:
        site = Site(cluster, tmp_path / "engines", hold_ports(range(SLOTS + 1)))
        port = site.first_port + SLOTS
        env = {"RUN_DIR": str(site.run_dir), "SLOTS": str(SLOTS), "FIRST_PORT": str(site.first_port)}
        env |= {"LANTERNFALL": f"{sys.executable} -m lanternfall"}
        env |= {"ENGINE_COMMAND": f"{sys.executable} {fake_vllm.__file__}"}
        note = "echo $LANTERNFALL_POOL $LANTERNFALL_MARKET >>ran"
        lines = [f'{what} = "{note}; {SCRIPTS}/{what}.sh"' for what in ("start", "stop")] + ["[env]"]
        lines += [f"{name} = {json.dumps(value)}" for name, value in env.items()]
        (tmp_path / "commands.toml").write_text("\n".join(lines))
        (tmp_path / "a.usd").write_text("2")
        engine = subprocess.Popen(
            [sys.executable, fake_vllm.__file__, "--host", "127.0.0.1", "--port", str(port)]
        )

        def rented():
            return {name.split("-")[-2] for name in site.engines()}

        try:
            owned = Pool(
                name="owned", market="reserved", engines=(f"http://127.0.0.1:{port}",), usd_per_hour=1
            )
            cluster.publish(fleet_of(owned, rents_engines=True))
            cluster.node("scheduler", SCHEDULER, REGION)
            cluster.node("decode", OWNED, REGION)
            cluster.until_healthy(SCHEDULER, OWNED)
            cluster.node("controller", CONTROLLER, REGION, f"--commands={tmp_path / 'commands.toml'}")
            with site.load(2, 100, 150), site.load(1, 600, 8, pause_s=0.3):
                eventually(lambda: rented() == {"a"}, 120)
                (tmp_path / "a.usd").write_text("9")
                eventually(lambda: rented() == {"b"}, 120)
                cluster.run("prices", "set", REGION, "b", "30")
                eventually(lambda: rented() == {"a"}, 120)
                served = Counter(site.pod_of(reply).split("-")[-2] for _, reply in site.replies)
                status = cluster.status()
            assert served.keys() == {"owned", "a", "b"}
            pools = {pool["name"]: pool for pool in status["regions"][0]["pools"]}
            assert [pool["usd_per_pod_hour"] for pool in pools.values()] == [1, 9, 30]
            assert status["usd_per_hour"] == pytest.approx(
                sum(pool["usd_per_hour"] for pool in pools.values())
            )
            assert "POOL must be one of a, b" in cluster.run("prices", "set", REGION, "owned", "1", status=2)
            assert set((tmp_path / "ran").read_text().splitlines()) == {"a spot", "b on-demand"}
        finally:
            engine.kill()
            engine.wait()
            if controller := cluster.processes.get(CONTROLLER):
                controller.kill()
                controller.wait()
            for pod in site.engines():
                subprocess.run(
                    SCRIPTS / "stop.sh", env=os.environ | env | {"LANTERNFALL_POD": pod}, check=True
                )
    for prompt, reply in site.replies:
        assert reply.tokens == fake_vllm.reply_to(
            {"prompt": prompt, "temperature": 0, "max_tokens": len(reply.tokens)}
        )
    assert {len(reply.tokens) for _, reply in site.replies} == {8, 150}


@pytest.mark.timeout(300)
def test_a_simulated_fleet_follows_a_price_that_is_set(tmp_path):
    fleet = fleet_of(Pool(name="owned", market="reserved", pods=1))
    owned, a, b = fleet.regions[0].pools
    pools = owned, replace(a, price_command="echo 2.5"), b
    with Cluster.start(
        replace(fleet, regions=(replace(fleet.regions[0], pools=pools),)), tmp_path, sizer="dpp"
    ) as up:

        def run(*words):
            command = [sys.executable, "-m", "lanternfall", *words, f"--state={tmp_path}"]
            return subprocess.run(command, check=True, capture_output=True, text=True).stdout

        eventually(lambda: re.search(r"a +spot +default +1 of 2 +2.50 +2.50", run("status")))
        run("prices", "set", REGION, "a", "20")
        eventually(lambda: {node.name.split("-")[-2] for node in up.nodes("decode")} == {"owned", "b"}, 120)
