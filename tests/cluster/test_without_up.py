"""An operator's day on a cluster of `store`, `publish` and `node`, while clients stream and check every token."""

import signal
import socket
import sys
import time
from contextlib import closing
from http.client import HTTPConnection
from types import SimpleNamespace

import msgspec
import openai
import pytest
from msgspec.structs import replace

from lanternfall.cluster import incarnations
from lanternfall.cluster.manifest import StoreAccess
from lanternfall.config.objectives import Objectives
from lanternfall.protocol.node import Member
from lanternfall.runtime.node import last_port
from lanternfall.runtime.tls import key_for
from tests.api.rig import tenant
from tests.cluster.bare import API_KEY, SECRET, BareCluster, streaming
from tests.cluster.live import eventually, small_fleet

pytestmark = [pytest.mark.live, pytest.mark.filterwarnings("ignore:deprecated")]  # The SDK's `completions`.

FIRST, SECOND = "us-east-scheduler-0", "us-east-scheduler-1"


def fleet_of(regions: int):
    fleet = small_fleet(regions)
    home = replace(fleet.regions[0], schedulers=2, decode_pods=2)
    tenants = (*fleet.tenants, tenant("leaver"))
    return replace(fleet, regions=(home, *fleet.regions[1:]), tenants=tenants, stores=1, controllers=0)


@pytest.fixture
def bare(tmp_path):
    with closing(BareCluster(tmp_path)) as cluster:
        cluster.publish(fleet_of(1))
        for number in range(2):
            cluster.node("scheduler", f"us-east-scheduler-{number}", "us-east")
            cluster.node("decode", f"us-east-pod-{number}", "us-east")
        cluster.until_healthy(*cluster.urls)
        yield cluster


def test_settings_change_in_place_and_a_revoked_key_stays_revoked_through_a_restart_with_no_store(bare):
    def statuses(key):
        return [bare.get(name, "/v1/models", key).status_code for name in (FIRST, SECOND)]

    def picture(key):
        return bare.get("dashboard", "/api/picture", key).json()

    bare.dashboard()
    old = fleet_of(1)
    new = replace(
        old, tenants=(old.tenants[0], tenant("joiner", max_streams=3)), objectives=Objectives(tpot_ms=40)
    )
    with streaming([bare.urls[FIRST], bare.urls[SECOND]]) as completed:
        assert (statuses("leaver"), statuses("joiner")) == ([200, 200], [401, 401])
        said = bare.publish(new)
        assert "in force on 4 of 4 nodes" in said and "restart" not in said
        assert (statuses("leaver"), statuses("joiner")) == ([401, 401], [200, 200])

        assert "`objectives.tpot_ms`" in bare.publish(
            replace(old, objectives=Objectives(tpot_ms=1)), status=2
        )
        assert "the model lanternfall" in bare.publish(replace(old, revision="other"), status=2)
        assert "must begin with" in bare.publish(replace(new, tenants=new.tenants[::-1]), status=2)
        assert "Would publish" in bare.publish(old, "--check")
        seen = bare.status()
        assert (seen["tpot_objective_ms"], seen["down"], seen["is_emulated"]) == (40, [], False)
        assert [(each["name"], each["max_streams"]) for each in seen["tenants"]][1:] == [("joiner", 3)]
        assert seen["tenants"][0]["streams"] > 0 and statuses("leaver") == [401, 401]
        assert "completed" in bare.run("explain", next(iter(eventually(lambda: completed))))
        eventually(lambda: picture(key_for("operator", SECRET)).get("figures", {}).get("itl_p50_ms"))
        assert picture(key_for("operator", SECRET))["tenants"]["rows"]
        assert not picture("none")["tenants"]["rows"]

        bare.stop("store")
        bare.processes[FIRST].kill()
        bare.processes[FIRST].wait()
        bare.node("scheduler", FIRST, "us-east")
        eventually(lambda: any(name.startswith("store") for name in picture("none")["down"]))
        assert (eventually(lambda: statuses("leaver")), statuses("joiner")) == ([401, 401], [200, 200])


def test_a_key_is_revoked_through_one_scheduler_while_no_store_node_runs(bare):
    eventually(lambda: SECOND in (bare.folder / "disks" / FIRST / "members.json").read_text())
    bare.stop("store")
    bare.run("tenants", "revoke", "leaver", "--all", f"--scheduler={bare.urls[FIRST]}")
    assert [bare.get(name, "/v1/models", "leaver").status_code for name in (FIRST, SECOND)] == [401, 401]


def test_and_then_names_a_silent_scheduler_that_the_fleet_file_does_not_count(bare):
    def is_known_to(name):
        return "extra" in (bare.folder / "disks" / name / "members.json").read_text()

    bare.node("scheduler", "extra", "us-east")
    bare.until_healthy("extra")
    eventually(lambda: is_known_to(FIRST) and is_known_to(SECOND))
    bare.processes["extra"].send_signal(signal.SIGSTOP)
    eventually(lambda: not (is_known_to(FIRST) or is_known_to(SECOND)), within_s=120)
    bare.stop("store")
    for name in (FIRST, SECOND):
        bare.processes[name].kill()
        bare.processes[name].wait()
        bare.node("scheduler", name, "us-east")
    bare.until_healthy(FIRST, SECOND)
    through = f"--scheduler={bare.urls[FIRST]}"
    assert "extra" in bare.run("tenants", "revoke", "leaver", "--all", through, status=1)


def test_a_scheduler_that_the_store_has_dropped_is_named_by_publish_and_serves_without_the_store(bare):
    def known_to(pod):
        return bare.get(pod, "/health").json()["members"]

    pods, saved = ("us-east-pod-0", "us-east-pod-1"), bare.folder / "disks" / FIRST / "members.json"
    eventually(lambda: all(pod in saved.read_text() for pod in pods))
    bare.processes[FIRST].kill()
    bare.processes[FIRST].wait()
    eventually(lambda: [known_to(pod) for pod in pods] == [3, 3], within_s=90)
    assert f"not confirmed by {FIRST}" in bare.publish(fleet_of(1), status=1)
    assert f"not confirmed by {FIRST}" in bare.run("tenants", "revoke", "leaver", "--all", status=1)
    assert FIRST in bare.publish(fleet_of(1), "--force")
    said = bare.publish(fleet_of(1), "--allow-silent")
    assert "in force on 3 of 4 nodes" in said and f"does not hear from {FIRST}" in said
    for _ in range(2):
        without_leaver = replace(fleet_of(1), tenants=fleet_of(1).tenants[:1])
        assert "may still take a removed key" in bare.publish(without_leaver, "--allow-silent", status=1)
    bare.publish(without_leaver, "--force")
    bare.publish(without_leaver, "--allow-silent")
    (first,) = without_leaver.tenants
    narrowed = replace(without_leaver, tenants=(replace(first, models=("lanternfall",)),))
    for _ in range(2):
        assert "ignore a new restriction" in bare.publish(narrowed, "--allow-silent", status=1)

    bare.stop("store")
    bare.node("scheduler", FIRST, "us-east")
    bare.until_healthy(FIRST)
    with streaming([bare.urls[FIRST]], clients=1) as completed:
        eventually(lambda: completed)


@pytest.mark.skipif(sys.platform != "linux", reason="only there can a port be held for its server")
def test_no_other_test_can_be_given_the_ports_of_what_is_stopped(tmp_path):
    with closing(BareCluster(tmp_path)) as bare:
        bare.publish(fleet_of(1))
        bare.node("scheduler", FIRST, "us-east")
        port = eventually(lambda: last_port(tmp_path / "disks" / FIRST, FIRST))
        bare.stop(FIRST)
        bare.stop("store")
        for held in (port, int(bare.access[0].rpartition(":")[2]) + 2000):
            with socket.socket() as other, pytest.raises(OSError):
                other.bind(("127.0.0.1", held))


BOTH_MOVED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="neither knows where the other is")


@pytest.mark.parametrize("have_moved", [False, pytest.param(True, marks=BOTH_MOVED)])
def test_a_scheduler_and_its_pod_that_both_restart_without_the_store_find_each_other(bare, have_moved):
    roles = {FIRST: "scheduler", "us-east-pod-0": "decode"}
    for name in roles:
        saved = bare.folder / "disks" / name / "members.json"
        eventually(lambda saved=saved: all(each in saved.read_text() for each in roles))
    for process in bare.processes.values():
        process.kill()
        process.wait()
    for name, role in roles.items():
        bare.node(role, name, "us-east", *[f"--port={bare.ports.take()}"] * have_moved)
    bare.until_healthy("us-east-pod-0")
    eventually(lambda: bare.get(FIRST, "/live").is_success, within_s=90)
    eventually(lambda: bare.get(FIRST, "/health").is_success, within_s=15)


def test_a_third_node_introduces_two_that_have_both_moved_while_the_store_is_away(bare):
    moving, staying = {FIRST: "scheduler", "us-east-pod-0": "decode"}, "us-east-pod-1"
    for name in moving:
        saved = bare.folder / "disks" / name / "members.json"
        eventually(lambda saved=saved: all(each in saved.read_text() for each in (*moving, staying)))
    for name in ("store", SECOND, *moving):
        bare.processes[name].kill()
        bare.processes[name].wait()
    for name, role in moving.items():
        bare.node(role, name, "us-east", f"--port={(port := bare.ports.take())}")
    eventually(lambda: last_port(bare.folder / "disks" / FIRST, "us-east-pod-0") == port, within_s=90)


def test_a_replacement_evicts_a_running_node_of_its_name_whose_clock_was_ahead(bare):
    name, url = "us-east-pod-0", f"http://127.0.0.1:{bare.ports.take()}"
    saved = bare.folder / "disks" / name / "members.json"
    eventually(saved.exists)
    bare.stop(name)
    an_hour_ahead = Member(name, "decode", "us-east", time.time_ns() // 1000 + 3600 * 10**6)
    saved.write_bytes(msgspec.json.encode([an_hour_ahead]))
    bare.node("decode", name, "us-east")
    eventually(lambda: bare.get(name, "/health").json()["store"], within_s=90)

    old, bare.urls["twin"] = bare.processes[name], url
    place = f"--name={name}", "--region=us-east", f"--http-port={url.rpartition(':')[2]}"
    bare.start("twin", "node", "decode", *place, f"--state={bare.folder / 'another machine'}")
    eventually(lambda: old.poll() is not None or bare.processes["twin"].poll() is not None, within_s=90)
    assert old.poll() is not None
    eventually(lambda: bare.get("twin", "/health").json()["store"])


def test_each_start_is_newer_than_the_last_whatever_the_clocks_say(tmp_path, monkeypatch):
    def start_at(clock_s):
        monkeypatch.setattr(incarnations, "time", SimpleNamespace(time_ns=lambda: clock_s * 10**9))
        return incarnations.next_incarnation(access, "node")

    monkeypatch.setattr(incarnations, "_AWAIT_STORE_S", 90)
    with closing(BareCluster(tmp_path)) as bare:
        access = StoreAccess([bare.access[0].partition("=")[2]], SECRET, None)
        assert start_at(5000) < start_at(1000) < start_at(1000)


def test_a_region_is_added_and_the_first_is_drained_without_losing_a_stream(bare):
    def restart(role, name):
        assert "drained and stopped" in bare.run("drain", name, "--within=10")
        assert bare.processes[name].wait(30) == 0
        bare.node(role, name, "us-east")
        bare.until_healthy(name)

    with streaming([bare.urls[FIRST], bare.urls[SECOND]]) as completed:
        assert "needs a restart of us-east-pod-0, us-east-pod-1, us-east-sch" in bare.publish(fleet_of(2))
        added = {"eu-west-scheduler-0": "scheduler", "eu-west-pod-0": "decode", "eu-west-gate-0": "link"}
        for name, role in added.items():
            bare.node(role, name, "eu-west")
        bare.until_healthy(*added)
        seen = bare.status()
        assert (seen["down"], len(seen["needs_restart"])) == (["us-east-gate-0"], 4)
        assert "where eu-west" in bare.publish(fleet_of(1), status=2)

        bare.node("link", "us-east-gate-0", "us-east")
        restart("scheduler", FIRST)
        restart("scheduler", SECOND)
        assert "drained and stopped" in bare.run("drain", "us-east-pod-0")
        assert "drained and stopped" in bare.run("drain", "us-east-pod-1")
        assert "last of its kind" in bare.run("drain", "eu-west-pod-0", status=2)
        so_far = len(completed)
        eventually(lambda: len(completed) > so_far + 6)
        seen = bare.status()
    assert (seen["down"], seen["needs_restart"]) == (["us-east-pod-0", "us-east-pod-1"], [])
    assert seen["regions"][1]["pods"][0]["streams"] > 0 and seen["links"][0]["estimated_gbps"] > 0


@pytest.mark.parametrize("cause", ["its name is taken", "another model"])
def test_a_scheduler_that_may_not_run_on_gives_its_streams_an_ending_and_records_it(tmp_path, request, cause):
    bare = BareCluster(tmp_path)
    request.addfinalizer(bare.close)
    fleet, name = replace(small_fleet(1), stores=1, controllers=0), "us-east-scheduler-0"
    bare.publish(fleet)
    bare.node("scheduler", name, "us-east")
    bare.node("decode", "us-east-pod-0", "us-east")
    bare.until_healthy(name, "us-east-pod-0")
    older = bare.processes["older"] = bare.processes[name]
    client = openai.OpenAI(base_url=f"{bare.urls[name]}/v1", api_key=API_KEY, max_retries=20)
    options = {"model": "lanternfall", "stream": True, "extra_body": {"ignore_eos": True}}
    stream = client.completions.create(prompt="Hi", max_tokens=100_000, **options)
    next(stream)
    if cause == "another model":
        (path := bare.folder / "other.json").write_bytes(msgspec.json.encode(replace(fleet, model="another")))
        bare.start("publish", "publish", f"--fleet={path}", "--force")
        older.wait(60)
    bare.urls[name] = f"http://127.0.0.1:{(port := bare.ports.take())}"
    place = (
        f"--name={name}",
        "--region=us-east",
        f"--http-port={port}",
        f"--state={bare.folder / 'elsewhere'}",
    )
    bare.start(name, "node", "scheduler", *place)
    with pytest.raises(openai.APIError, match="shutting down"):
        list(stream)
    assert older.wait(60) == 2
    path = f"/v1/requests/{stream.response.headers['X-Request-Id']}"
    eventually(lambda: bare.get(name, path).json().get("status") == "cancelled", within_s=90)


@pytest.fixture
def with_a_pod_door(tmp_path):
    with closing(BareCluster(tmp_path)) as cluster:
        cluster.publish(replace(fleet_of(1), pod_doors=True))
        for role, name in ("scheduler", FIRST), ("scheduler", SECOND), ("decode", "own-name"):
            cluster.node(role, name, "us-east")
        cluster.until_healthy(*cluster.urls)
        yield cluster


def test_an_edit_waits_for_no_pod_door_that_never_ran(with_a_pod_door):
    with_a_pod_door.run("tenants", "revoke", "leaver", "--all", status=0)
    assert with_a_pod_door.get(FIRST, "/v1/models", "leaver").status_code == 401


def test_a_revocation_through_a_scheduler_names_a_silent_pod_door(with_a_pod_door):
    with_a_pod_door.processes["own-name"].send_signal(signal.SIGSTOP)
    through = f"--scheduler={with_a_pod_door.urls[FIRST]}"
    assert "own-name" in with_a_pod_door.run("tenants", "revoke", "leaver", "--all", through, status=1)


@pytest.mark.parametrize("command", ["tenants", "publish"])
def test_a_pod_door_that_has_dropped_from_the_lists_takes_no_revoked_key_as_it_wakes(
    with_a_pod_door, command
):
    def send():
        (door := HTTPConnection(bare.urls["own-name"].removeprefix("http://"), timeout=60)).request(
            "POST",
            "/v1/completions",
            '{"model": "lanternfall", "prompt": "Hi", "max_tokens": 1}',
            {"Authorization": "Bearer leaver"},
        )
        return door

    def status_at(door):
        with closing(door):
            return door.getresponse().status

    def is_listed():
        return any(
            "own-name" in (bare.folder / "disks" / name / "members.json").read_text()
            for name in (FIRST, SECOND)
        )

    bare = with_a_pod_door
    eventually(lambda: status_at(send()) == 200 and is_listed())
    bare.processes["own-name"].send_signal(signal.SIGSTOP)
    eventually(lambda: not is_listed(), within_s=120)
    if command == "tenants":
        bare.run("tenants", "revoke", "leaver", "--all")
    else:
        bare.publish(replace(fleet_of(1), pod_doors=True, tenants=fleet_of(1).tenants[:1]))
    waiting = send()
    bare.processes["own-name"].send_signal(signal.SIGCONT)
    assert status_at(waiting) in (401, 503)
    eventually(lambda: status_at(send()) == 401)
