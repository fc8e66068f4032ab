"""`lanternfall up`, as an outsider with `cluster.json` and `kill` meets it."""

import json
import os
import signal
import subprocess
import sys
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import psutil
import pytest
from msgspec.structs import replace

from lanternfall.config.errors import InputError
from lanternfall.config.loader import BUILT_IN
from lanternfall_lab.emulation.events import Evict, Kill, Pause, Preempt, SetLink, SetPrice, Slow
from tests.cluster.live import eventually, fetch, health, named, serves_exactly, small_fleet

pytestmark = pytest.mark.live


def is_running(pid: int) -> bool:
    try:
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def test_every_node_is_its_own_process_on_loopback_and_answers_at_its_url(cluster):
    manifest = json.loads(cluster.path.read_text())
    roles = {"scheduler", "prefill", "decode", "link", "controller", "store", "world"}
    assert {node["role"] for node in manifest["nodes"]} == roles
    assert len({node["pid"] for node in manifest["nodes"]}) == len(manifest["nodes"])
    assert b"<title>Lanternfall" in fetch(cluster, manifest["dashboard"])
    for node in manifest["nodes"]:
        fetch(cluster, f"{node['url']}/health")
        assert b"# TYPE" in fetch(cluster, f"{node['url']}/metrics")
        listening = [c for c in psutil.Process(node["pid"]).net_connections() if c.status == "LISTEN"]
        assert {connection.laddr.ip for connection in listening} == {"127.0.0.1"}
    assert all(serves_exactly(cluster, node.url) for node in cluster.nodes("scheduler"))


def test_faults_need_the_operators_key_and_no_key_is_logged(cluster):
    manifest = json.loads(cluster.path.read_text())
    admin_urls = [f"{manifest['world']}/admin/event", f"{manifest['supervisors'][0]}/admin/fault"]
    for url in (*admin_urls, f"{cluster.nodes('decode')[0].url}/admin/evict"):
        with pytest.raises(HTTPError, match="401"):
            fetch(cluster, url, {"event": "evict", "fraction": 1}, key=cluster.api_key)
    with pytest.raises(InputError, match="no region mars"):
        cluster.apply(Evict(fraction=1, region="mars"))
    logged = "".join(log.read_text() for log in (cluster.state / "logs").iterdir())
    assert "lf-" not in logged
    assert (cluster.state / "secret").read_text() not in logged


def test_a_second_cluster_in_the_same_directory_is_refused_and_spoils_nothing(cluster, start_cluster):
    with pytest.raises(InputError, match="another cluster is running"):
        start_cluster(small_fleet(), cluster.state)
    assert serves_exactly(cluster, cluster.nodes("scheduler")[0].url)


def test_every_process_killed_at_once_comes_back_and_then_sigint_stops_them_all(start_cluster):
    cluster = start_cluster(small_fleet())
    cluster.apply(SetLink(source="us-east", target="eu-west", gbps=1.5))
    before, spent_s = cluster.nodes(), cluster.cpu_s()
    for node in before:
        os.kill(node.pid, signal.SIGKILL)
    eventually(lambda: not {node.pid for node in before} & {node.pid for node in cluster.nodes()})
    assert [(node.name, node.url) for node in cluster.nodes()] == [(node.name, node.url) for node in before]
    for scheduler in cluster.nodes("scheduler"):
        eventually(lambda scheduler=scheduler: serves_exactly(cluster, scheduler.url))
    assert {(link.source, link.target): link.gbps for link in cluster.links()}["us-east", "eu-west"] == 1.5
    assert all(now_s >= spent_s[name] for name, now_s in cluster.cpu_s().items())

    pids = [node.pid for node in cluster.nodes()]
    os.kill(pids[0], signal.SIGSTOP)
    cluster.process.send_signal(signal.SIGINT)
    assert cluster.process.wait(timeout=20) == 0
    assert not any(map(is_running, pids))
    assert not cluster.path.exists()


def test_the_cluster_manifest_catches_up_after_a_time_when_it_could_not_be_written(start_cluster):
    cluster = start_cluster(replace(small_fleet(regions=1), stores=1))
    in_the_way = cluster.state / ".cluster.json.draft"
    eventually(lambda: in_the_way.mkdir() is None)  # A real draft may be there for a moment.
    killed = named(cluster, "controller-0")
    os.kill(killed.pid, signal.SIGKILL)
    eventually(lambda: "could not write" in (cluster.state / "logs" / "supervisor.log").read_text())
    in_the_way.rmdir()
    eventually(lambda: named(cluster, "controller-0").pid != killed.pid)


def test_a_server_counts_as_decode_only_while_it_holds_streams(start_cluster):
    fleet = small_fleet(regions=1)
    fleet = replace(
        fleet,
        regions=(replace(fleet.regions[0], decode_pods=3),),
        profiles={"default": replace(fleet.default_profile, engine="server", lanes=1)},
        stores=1,
    )
    cluster = start_cluster(fleet)
    servers, url = {node.name for node in cluster.nodes("decode")}, cluster.nodes("scheduler")[0].url

    def picked(role):
        return set(cluster.apply(Slow(role=role, fraction=1, factor=1, for_s=0)))

    assert (picked("decode"), picked("prefill")) == (set(), servers)
    body = {"model": "lanternfall", "prompt": "Hi", "max_tokens": 5000, "ignore_eos": True, "stream": True}
    headers = {"Authorization": f"Bearer {cluster.api_key}", "Content-Type": "application/json"}
    request = Request(f"{url}/v1/completions", json.dumps(body).encode(), headers)
    with eventually(lambda: urlopen(request, timeout=20)):
        (decoding,) = eventually(lambda: picked("decode"))
        assert picked("prefill") == servers - {decoding}


def test_events_reach_the_processes_and_a_killed_supervisor_leaves_no_orphan(start_cluster):
    cluster = start_cluster(small_fleet(regions=2))
    (pod,) = cluster.nodes("decode", "eu-west")
    assert cluster.apply(Pause(role="decode", region="eu-west", for_s=2)) == [pod.name]
    eventually(lambda: psutil.Process(pod.pid).status() == psutil.STATUS_STOPPED)
    first = health(cluster, pod.name)["incarnation"]  # Answered when it wakes.
    cluster.apply(Kill(role="decode", region="eu-west", for_s=1))
    eventually(lambda: not named(cluster, pod.name).running)
    eventually(lambda: health(cluster, pod.name)["incarnation"] > first)
    assert len(cluster.apply(Slow(fraction=1, factor=2, for_s=0.1))) == 2
    cluster.apply(Evict(fraction=1))
    cluster.apply(SetPrice(factor=2))

    billed = cluster.bill()
    assert cluster.apply(Kill(role="world", fraction=1)) != []
    eventually(lambda: cluster.bill().pods_usd > billed.pods_usd > 0)
    world = named(cluster, "world")
    eventually(lambda: all(node.running for node in cluster.nodes()) and health(cluster, world.name)["store"])
    assert cluster.apply(Preempt(region="eu-west", notice_s=0.5, pick="busiest")) == [pod.name]
    eventually(lambda: [n for n in cluster.nodes("decode", "eu-west") if n.name != pod.name])  # Replaced.
    eventually(lambda: pod.name not in {node.name for node in cluster.nodes()})

    pids = [node.pid for node in cluster.nodes()]
    os.kill(cluster.nodes("store")[0].pid, signal.SIGSTOP)
    os.kill(cluster.nodes("scheduler")[0].pid, signal.SIGSTOP)
    cluster.process.kill()
    eventually(lambda: not any(map(is_running, pids)), within_s=10)


def test_another_fleet_starts_cleanly_where_one_was_killed_and_outcomes_are_kept(start_cluster):
    def controller(cluster):
        return (
            json.loads(fetch(cluster, f"{named(cluster, 'dashboard').url}/api/picture"))["controller"] or {}
        )

    old = start_cluster(replace(small_fleet(regions=2), stores=1))
    body = {"model": "lanternfall", "prompt": [1, 2, 3], "max_tokens": 2}
    url = old.nodes("scheduler", "us-east")[0].url
    path = f"/v1/requests/{json.loads(eventually(lambda: fetch(old, f'{url}/v1/completions', body)))['id']}"
    old.apply(Preempt(region="eu-west", notice_s=0))
    eventually(lambda: "launch eu-west" in str(controller(old)))
    eventually(lambda: json.loads(fetch(old, url + path))["final"])
    pids = [node.pid for node in old.nodes()]
    old.process.kill()  # So the store still lists every member.
    eventually(lambda: not any(map(is_running, pids)))

    new = start_cluster(replace(small_fleet(regions=1), stores=1), old.state)
    (scheduler,) = new.nodes("scheduler")
    eventually(lambda: serves_exactly(new, scheduler.url))
    assert json.loads(eventually(lambda: fetch(new, scheduler.url + path)))["status"] == "completed"
    eventually(lambda: list(controller(new).get("regions", ())) == ["us-east"])
    assert "eu-west" not in str(controller(new))
    eventually(lambda: health(new, "controller-0")["members"] == 4)


MISTAKES = {
    "no such fleet": (["up", "--fleet", "nonesuch"], "nonesuch"),
    "no such policy": (["up", "--policy", "nonesuch"], "nonesuch"),
    "no such tokenizer": (["up", "--tokenizer", "nonesuch.json"], "nonesuch.json"),
    "machines with no secret": (["up", "--machines", "a,b"], "--secret-file"),
    "too many schedulers for a link": (
        ["up", "--fleet", "narrow.toml", "--schedulers", "99"],
        "reserved_gbps",
    ),
    "no such role": (["node", "chef", "--store", "a:1", "--region", "us-east"], "ROLE"),
}


@pytest.mark.parametrize(("arguments", "named_in_message"), MISTAKES.values(), ids=MISTAKES)
def test_a_mistake_gets_one_line(arguments, named_in_message, tmp_path):
    narrow = BUILT_IN["laptop"].read_text().replace("reserved_gbps = 20", "reserved_gbps = 1")
    (tmp_path / "narrow.toml").write_text(narrow)
    command = [sys.executable, "-m", "lanternfall", *arguments]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=60)
    assert (result.returncode, result.stderr.count("\n")) == (2, 1)
    assert named_in_message in result.stderr
