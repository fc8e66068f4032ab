"""`roll` takes a serving cluster to a build with other schemas, and back. Run this file to time that too."""

import json
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import msgspec
import psutil
import pytest
from msgspec.structs import replace

from lanternfall.config.loader import load_fleet
from lanternfall.config.models import Model
from lanternfall_lab.emulation.live_cluster import Cluster
from tests.cluster.builds import LATER_FIELD, LATER_VERSION, Builds
from tests.cluster.live import eventually, fetch, patient_fleet, serves_exactly
from tests.cluster.stock_load import stock_load

pytestmark = [pytest.mark.live, pytest.mark.filterwarnings("ignore:deprecated")]


@contextmanager
def running(builds, folder, fleet):
    (folder / "fleet.json").write_bytes(msgspec.json.encode(fleet))
    manifest = folder / ".lanternfall" / "cluster.json"
    command = [builds.command, "up", "--fleet=fleet.json", "--sizer=fixed", "--until-stdin-closes"]
    with subprocess.Popen(command, cwd=folder, stdin=subprocess.PIPE) as up:
        eventually(lambda: manifest.exists() or up.poll(), within_s=180)
        yield Cluster.attach(manifest)
    assert up.returncode == 0
    lines = [line for log in manifest.parent.glob("logs/*.log") for line in log.read_text().splitlines()]
    assert not [line for line in lines if '"exception":' in line or "malformed" in line or "damaged" in line]


def run(builds, cluster, *words, status=0):
    done = subprocess.run(
        [builds.command, *words, f"--state={cluster.state}"], capture_output=True, text=True
    )
    assert done.returncode == status, done.stderr
    return done.stderr if status else done.stdout


def roll_to(name, builds, cluster):
    before = {node.pid for node in cluster.nodes() if not node.is_link_emulator}
    builds.install(name)
    steps = json.loads(run(builds, cluster, "roll", "--json"))
    assert not before & {node.pid for node in cluster.nodes()}
    assert {step["version"] == LATER_VERSION for step in steps} == {name == "later"}
    assert (LATER_FIELD in cluster.path.read_text()) == (name == "later")
    return steps


def two_pods():
    fleet = patient_fleet()
    return replace(fleet, regions=(replace(fleet.regions[0], decode_pods=2, min_decode_pods=2),))


@pytest.mark.parametrize(("first", "second"), [("this", "later"), ("later", "this")])
def test_a_stock_client_sees_no_error_while_every_node_is_rolled(tmp_path, first, second):
    builds = Builds(tmp_path)
    builds.install(first)
    with running(builds, tmp_path, two_pods()) as cluster:
        (scheduler,) = cluster.nodes("scheduler")
        eventually(lambda: serves_exactly(cluster, scheduler.url))
        body = {"model": "lanternfall", "prompt": [1], "max_tokens": 3, "ignore_eos": True}
        earlier = json.loads(fetch(cluster, f"{scheduler.url}/v1/completions", body))["id"]
        eventually(lambda: not json.loads(run(builds, cluster, "status", "--json", "--seconds=0.3"))["down"])
        with stock_load([scheduler.url], cluster.api_key) as tally:
            roll_to(second, builds, cluster)
        assert tally.is_good and not tally.errors
        record = eventually(lambda: json.loads(fetch(cluster, f"{scheduler.url}/v1/requests/{earlier}")))
        assert (record["status"], record["usage"]["completion_tokens"]) == ("completed", 3)
        assert "another cluster is running" in run(builds, cluster, "up", status=2)


def test_a_release_that_cannot_start_leaves_the_cluster_as_it_was(tmp_path):
    builds = Builds(tmp_path)
    with running(builds, tmp_path, patient_fleet()) as cluster:
        before = cluster.nodes()
        (tmp_path / "later/src/lanternfall/cluster/local/machine.py").write_text("import a_missing_library")
        builds.install("later")
        assert "--force rolls anyway" in run(builds, cluster, "roll", status=2)
        assert "a_missing_library" in run(builds, cluster, "roll", "--force", status=1)
        assert cluster.nodes() == before
        assert serves_exactly(cluster, cluster.nodes("scheduler")[0].url)


def test_no_release_that_would_ignore_a_tenants_geos_takes_over(tmp_path):
    """Not even with no tenant bound, since one could be during the roll."""
    builds, fleet = Builds(tmp_path), patient_fleet()
    with running(builds, tmp_path, replace(fleet, regions=(replace(fleet.regions[0], geo="eu"),))) as cluster:
        before = cluster.nodes()
        builds.install("later")
        reload = tmp_path / "later/src/lanternfall/cluster/local/reload.py"
        reload.write_text(reload.read_text() + '\nKEEPS_RESTRICTIONS = ""\n')  # As 0.3.1, it says nothing.
        assert "would ignore tenants' `geos`" in run(builds, cluster, "roll", "--force", status=1)
        assert cluster.nodes() == before
        run(builds, cluster, "tenants", "add", "acme", "geos=eu")
        builds.install("this")
        run(builds, cluster, "roll", "--force")


def test_a_release_that_cannot_adopt_the_nodes_leaves_them_running(tmp_path):
    builds = Builds(tmp_path)
    with running(builds, tmp_path, patient_fleet()) as cluster:
        (scheduler,) = cluster.nodes("scheduler")
        with (tmp_path / "later/src/lanternfall/cluster/local/supervisor.py").open("a") as source:
            source.write("\ndel Supervisor.adopt\n")
        builds.install("later")
        up = psutil.Process(scheduler.pid).parent()
        command = [builds.command, "roll", "--force", f"--state={cluster.state}"]
        with subprocess.Popen(command, stderr=subprocess.PIPE) as rolling:
            eventually(
                lambda: rolling.poll() is not None or up.status() == psutil.STATUS_ZOMBIE, within_s=240
            )
            rolling.kill()
            assert up.status() != psutil.STATUS_ZOMBIE and b"adopt" in rolling.stderr.read()


def test_a_model_with_one_pod_is_found_before_any_node_is_restarted(start_cluster):
    cluster = start_cluster(two_pods(), options=["--models=2"])
    before = cluster.nodes()
    command = [sys.executable, "-m", "lanternfall"]

    def serving():
        status = json.loads(
            subprocess.check_output([*command, "status", "--json", f"--state={cluster.state}"])
        )
        return [pod["model"] for pod in status["regions"][0]["pods"] if pod["state"] in ("serving", "slow")]

    eventually(lambda: len(set(serving())) == 2)
    done = subprocess.run([*command, "roll", f"--state={cluster.state}"], capture_output=True, text=True)
    assert done.returncode == 2 and "--force rolls anyway" in done.stderr
    assert cluster.nodes() == before


def test_two_rolls_at_once_need_no_removed_models_files_and_keep_the_options_of_up(start_cluster, tmp_path):
    def lanternfall(*words):
        command = [sys.executable, "-m", "lanternfall", *words, f"--state={cluster.state}"]
        return subprocess.run(command, capture_output=True, text=True)

    (template := tmp_path / "old.jinja").write_text("{{ messages[-1].content }}")
    later = replace(two_pods(), models=(Model(name="new"),))
    later = replace(later, regions=(replace(later.regions[0], schedulers=2),))
    fleet = replace(later, model="old", chat_template=str(template))
    cluster = start_cluster(fleet, options=["--schedulers=1", "--shed=0"])
    (path := tmp_path / "later.json").write_bytes(msgspec.json.encode(later))
    assert "which changes models." in lanternfall("publish", f"--fleet={path}").stdout
    template.unlink()
    with ThreadPoolExecutor() as threads:
        rolls = list(threads.map(lambda _: lanternfall("roll", "--force"), range(2)))
    assert sorted(each.stderr for each in rolls) in (
        ["", ""],
        ["", "lanternfall: another `roll` is under way\n"],
    )
    assert b'"new"' in fetch(cluster, f"{cluster.nodes('scheduler')[0].url}/v1/models")
    assert lanternfall("publish", f"--fleet={path}", "--check").stdout == "Would publish laptop.\n"


def measure(folder):
    """Rolls `laptop` forwards and back. Its share of good requests needs cores that nothing else is using."""
    builds = Builds(folder)
    with running(builds, folder, load_fleet("laptop")) as cluster:
        urls = [node.url for node in cluster.nodes("scheduler")]
        with stock_load(urls, cluster.api_key, per_s=10, longest=300) as tally:
            for name in "later", "this":
                steps = roll_to(name, builds, cluster)
                print(name, {step["node"]: step["took_s"] for step in steps}, flush=True)
        print(f"{sum(tally.is_good)} good of {len(tally.is_good)} exact; errors: {tally.errors}")
        print(f"longest gap {tally.longest_gap_s:.2f} s; limits broken: {cluster.violations()}", flush=True)
        time.sleep(60)  # For the last requests to be settled.
        rows = json.loads(run(builds, cluster, "usage", "--json"))
        billed = [sum(row[key] for row in rows) - 1 for key in ("requests", "completion_tokens")]
        print(f"billed, less the first call: {billed}; received: {[len(tally.tokens), sum(tally.tokens)]}")


if __name__ == "__main__":
    measure(Path(tempfile.mkdtemp(dir=sys.argv[1] if sys.argv[1:] else None)))
