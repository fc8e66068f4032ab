"""Several machines, played by several supervisors on loopback, with TLS on every hop."""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from urllib.error import URLError
from urllib.request import urlopen

import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.cli import serve
from lanternfall.cluster.local.up import tls_from
from lanternfall.cluster.manifest import read_manifest
from lanternfall.config.models import Model
from lanternfall_lab.emulation.events import Kill
from tests.api.rig import tenant
from tests.cluster.bare import hold_ports
from tests.cluster.live import eventually, fetch, named, patient_fleet, serves_exactly, small_fleet

pytestmark = pytest.mark.live


def free_base_port() -> int:
    return hold_ports(range(60))


def test_two_machines_make_one_cluster_that_outlives_a_crash_and_a_node_can_join(start_cluster, tmp_path):
    (tmp_path / "secret").write_text("a secret that both machines hold")
    shared = [f"--secret-file={tmp_path / 'secret'}", f"--tls={tls_from(tmp_path / 'tls', []).directory}"]
    options = [*shared, "--machines=127.0.0.1,localhost", f"--base-port={free_base_port()}"]
    with ThreadPoolExecutor() as pool:
        first, second = pool.map(
            lambda n: start_cluster(small_fleet(2), tmp_path / str(n), options=[*options, f"--machine={n}"]),
            (0, 1),
        )
    assert first.nodes() == second.nodes()
    assert {(node.region, node.machine) for node in first.nodes()} == {("us-east", 0), ("eu-west", 1)}
    assert set(first.cpu_s()) == {node.name for node in first.nodes()}

    urls = [node.url for node in first.nodes()]
    first.process.kill()
    first.process.wait()
    first = start_cluster(small_fleet(2), first.state, options=[*options, "--machine=0"])
    assert [node.url for node in first.nodes()] == urls
    eventually(lambda: first.nodes() == second.nodes())

    far = named(first, "eu-west-scheduler-0")
    with pytest.raises((URLError, ConnectionError)):
        fetch(first, f"{far.url.replace('https', 'http')}/health")
    first.apply(Kill(role="decode", region="eu-west", for_s=600))
    eventually(lambda: not named(first, "eu-west-pod-0").running)
    eventually(lambda: serves_exactly(first, far.url))  # From the other machine's pod.

    known, store = first.state / "disks/us-east-pod-0/members.json", read_manifest(first.path).stores[0]
    command = [sys.executable, "-m", "lanternfall", "node", "scheduler", "--region=us-east", "--name=extra"]
    command += [*shared, f"--store={store}", f"--state={tmp_path / 'extra'}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as extra:
        try:
            url = extra.stdout.readline().split()[3].rstrip(".")
            eventually(lambda: serves_exactly(first, url))
            eventually(lambda: '"extra"' in known.read_text())
        finally:
            extra.terminate()
    assert extra.returncode == 0
    eventually(lambda: '"extra"' not in known.read_text(), within_s=10)  # Sooner than it could expire.


def test_a_machine_whose_file_is_copied_afresh_keeps_the_published_tenants(start_cluster, tmp_path):
    def start(n):
        return start_cluster(fleet, tmp_path / str(n), options=[*options, f"--machine={n}"])

    fleet = replace(small_fleet(2), stores=1, controllers=0, tenants=(tenant("first"),))
    (secret := tmp_path / "secret").write_text("a secret that both machines hold")
    options = [f"--secret-file={secret}", "--machines=127.0.0.1,localhost", f"--base-port={free_base_port()}"]
    with ThreadPoolExecutor() as pool:
        first, second = pool.map(start, (0, 1))
    published = replace(fleet, tenants=(tenant("first"), tenant("guest")))
    (path := tmp_path / "new.json").write_bytes(msgspec.json.encode(published))
    serve.publish(str(path), state=first.state, secret_file=secret)
    second.stop()
    (second.state / "up.fleet.json").touch()
    second = start(1)
    for node in second.nodes("scheduler"):
        assert fetch(second, f"{node.url}/v1/models", key="guest")


def test_either_machine_comes_back_on_a_file_that_has_dropped_the_first_model(start_cluster, tmp_path):
    def start(n, fleet):
        return start_cluster(fleet, tmp_path / str(n), options=[*options, f"--machine={n}"])

    def replies():
        body = {"model": "new", "prompt": [1, 2, 3], "max_tokens": 4}
        answers = (fetch(machines[0], f"{node.url}/v1/completions", body) for node in schedulers)
        return {json.loads(answer)["choices"][0]["text"] for answer in answers}

    later = replace(small_fleet(2), stores=1, controllers=0, models=(Model(name="new"),))
    later = replace(later, objectives=patient_fleet().objectives)
    (secret := tmp_path / "secret").write_text("a secret that both machines hold")
    options = [f"--secret-file={secret}", "--machines=127.0.0.1,localhost", f"--base-port={free_base_port()}"]
    with ThreadPoolExecutor() as pool:
        machines = list(pool.map(start, (0, 1), [replace(later, model="old")] * 2))
    schedulers = machines[0].nodes("scheduler")
    (path := tmp_path / "new.json").write_bytes(msgspec.json.encode(later))
    serve.publish(str(path), state=machines[0].state, secret_file=secret)
    before = eventually(replies)  # One machine has the only pod of that model.
    for n in 1, 0:
        machines[n].process.kill()
        machines[n].process.wait()
        machines[n] = start(n, later)
        assert eventually(replies, within_s=90) == before


def test_a_machine_with_another_chat_template_does_not_join(start_cluster, tmp_path):
    (tmp_path / "secret").write_text("a secret that both machines hold")
    (template := tmp_path / "template.jinja").write_text("{{ messages[-1].content }}")
    fleet = replace(small_fleet(1), stores=1, controllers=0, chat_template=str(template))
    (tmp_path / "fleet.json").write_bytes(msgspec.json.encode(fleet))
    options = [
        f"--secret-file={tmp_path / 'secret'}",
        "--machines=127.0.0.1,localhost",
        f"--base-port={(base_port := free_base_port())}",
    ]
    command = [sys.executable, "-m", "lanternfall", "up", f"--fleet={tmp_path / 'fleet.json'}", *options]
    with subprocess.Popen([*command, f"--state={tmp_path / '0'}"]) as first:
        try:
            eventually(lambda: urlopen(f"http://127.0.0.1:{base_port}/live").status == 200, within_s=90)
            template.write_text("Another. {{ messages[-1].content }}")
            second = [*command, f"--state={tmp_path / '1'}", "--machine=1"]
            done = subprocess.run(second, capture_output=True, text=True, timeout=90)
        finally:
            first.terminate()
    assert done.returncode == 2 and "another model" in done.stderr
