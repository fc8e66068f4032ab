"""Pools on real processes: an owned engine beside rented ones, and a simulated fleet under `up`."""

import json
import os
import re
import subprocess
import sys
from contextlib import ExitStack, closing, contextmanager
from functools import partial

import pytest
from msgspec.structs import replace

from lanternfall.config.fleet import Sizing
from lanternfall.config.models import DEFAULT_MODEL, Model
from lanternfall.config.pools import Pool
from lanternfall_lab.emulation import fake_vllm
from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.studies.peers.stands import REGION, one_region
from tests.cluster.bare import API_KEY, BareCluster, hold_ports
from tests.cluster.live import eventually
from tests.engine.vllm.rig import ask
from tests.engine.vllm.sizing import CONTROLLER, SCHEDULER, SCRIPTS, Site
from tests.engine.vllm.test_sized_engines import PROFILE

pytestmark = pytest.mark.live
SLOTS = 4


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


@contextmanager
def site_with(folder, owned_engines, build):
    """`build` makes the fleet from the reserved pool. Every reply must be its engine's own."""
    with closing(BareCluster(folder)) as cluster, ExitStack() as engines:
        site = Site(cluster, folder / "engines", hold_ports(range(SLOTS + owned_engines)))
        command = [sys.executable, fake_vllm.__file__, "--served-model-name"]
        env = {"RUN_DIR": str(site.run_dir), "SLOTS": str(SLOTS), "FIRST_PORT": str(site.first_port)}
        env |= {"LANTERNFALL": f"{sys.executable} -m lanternfall"}
        env |= {"ENGINE_COMMAND": " ".join([*command, "{model}"])}
        note = "echo $LANTERNFALL_POOL $LANTERNFALL_MARKET >>ran"
        lines = [f'{what} = "{note}; {SCRIPTS}/{what}.sh"' for what in ("start", "stop")] + ["[env]"]
        lines += [f"{name} = {json.dumps(value)}" for name, value in env.items()]
        (folder / "commands.toml").write_text("\n".join(lines))
        (folder / "a.usd").write_text("2")
        ports = [site.first_port + SLOTS + n for n in range(owned_engines)]
        urls = tuple(f"http://127.0.0.1:{port}" for port in ports)
        fleet = build(Pool(name="owned", market="reserved", engines=urls, usd_per_hour=1))
        for port in ports:
            words = [*command, fleet.default_model.name, "--port", str(port)]
            engines.callback(engines.enter_context(subprocess.Popen(words)).kill)
        try:
            cluster.publish(fleet)
            cluster.node("scheduler", SCHEDULER, REGION)
            for pod in (owned := fleet.regions[0].engine_urls):
                cluster.node("decode", pod, REGION)
            cluster.until_healthy(SCHEDULER, *owned)
            start_controller(cluster)
            yield site, fleet
        finally:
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


def start_controller(cluster):
    cluster.node("controller", CONTROLLER, REGION, f"--commands={cluster.folder / 'commands.toml'}")


def pool_in(pod):
    return pod.removeprefix(f"{REGION}-pod-").rpartition("-")[0]


def until_rented_in(site, *pools):
    eventually(lambda: set(map(pool_in, site.engines())) == set(pools), 120)


@pytest.mark.timeout(600)
def test_an_owned_engine_serves_beside_those_of_the_cheaper_pool(tmp_path):
    with site_with(tmp_path, 1, partial(fleet_of, rents_engines=True)) as (site, _):
        cluster = site.cluster
        with site.load(2, 100, 150), site.load(1, 600, 8, pause_s=0.3):
            until_rented_in(site, "a")
            (tmp_path / "a.usd").write_text("9")
            until_rented_in(site, "b")
            cluster.run("prices", "set", REGION, "b", "30")
            until_rented_in(site, "a")
            served = {pool_in(site.pod_of(reply)) for _, reply in site.replies}
            status = cluster.status()
        assert served == {"owned", "a", "b"}
        pools = {pool["name"]: pool for pool in status["regions"][0]["pools"]}
        assert [pool["usd_per_pod_hour"] for pool in pools.values()] == [1, 9, 30]
        assert status["usd_per_hour"] == pytest.approx(sum(pool["usd_per_hour"] for pool in pools.values()))
        assert "POOL must be one of a, b" in cluster.run("prices", "set", REGION, "owned", "1", status=2)
        assert set((tmp_path / "ran").read_text().splitlines()) == {"a spot", "b on-demand"}
    assert {len(reply.tokens) for _, reply in site.replies} == {8, 150}


@pytest.mark.timeout(600)
def test_a_pool_gets_a_new_name_under_load_only_once_it_is_empty(tmp_path):
    with site_with(tmp_path, 1, partial(fleet_of, rents_engines=True)) as (site, fleet):
        cluster, (region,) = site.cluster, fleet.regions
        owned, a, _ = region.pools
        renamed = replace(a, name="7-1")

        def publish(*pools, status=0):
            return cluster.publish(replace(fleet, regions=(replace(region, pools=pools),)), status=status)

        with site.load(2, 100, 150):
            eventually(lambda: site.replies and pool_in(site.pod_of(site.replies[-1][1])) == "a", 120)
            assert "`max_pods = 0`" in publish(owned, renamed, status=2)
            publish(owned, replace(a, max_pods=0), renamed)
            cluster.processes[CONTROLLER].kill()
            cluster.processes[CONTROLLER].wait()
            start_controller(cluster)
            until_rented_in(site, renamed.name)
            eventually(lambda: pool_in(site.pod_of(site.replies[-1][1])) == renamed.name, 120)
        publish(owned, renamed)


@pytest.mark.timeout(600)
def test_idle_engines_that_are_owned_do_not_keep_another_model_from_renting_one(tmp_path):
    def build(owned):
        fleet = fleet_of(owned, rents_engines=True, models=(Model(name="one"), Model(name="two")))
        return replace(fleet, model=DEFAULT_MODEL, regions=(replace(fleet.regions[0], decode_pods=3),))

    with site_with(tmp_path, 3, build) as (site, _):
        url, prompt = site.cluster.urls[SCHEDULER], list(range(1000, 1100))
        reply = eventually(lambda: ask(url, API_KEY, prompt, 8, model="two"), 120)
        site.replies.append((prompt, reply))
        assert list(site.engines()) == [site.pod_of(reply)]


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
