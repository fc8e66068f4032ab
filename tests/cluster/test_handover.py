"""A scheduler is restarted on its own port, and a stock client with no retries notices nothing."""

import asyncio
import json
import os
import signal
import socket
import sys
from itertools import pairwise

import pytest
from msgspec.structs import replace

from lanternfall.cluster import handover
from lanternfall.config.errors import InputError
from tests.cluster.bare import API_KEY, BareCluster, hold_ports
from tests.cluster.live import eventually, named, patient_fleet, serves_exactly
from tests.cluster.stock_load import EndlessStream, stock_load

pytestmark = [pytest.mark.live, pytest.mark.filterwarnings("ignore:deprecated")]

NAME = "us-east-scheduler-0"
INTERIM = f"interim1-{NAME}"


def logged(state, name, *messages):
    lines = (state / "logs" / f"{name}.log").read_text().split("\n")[:-1]
    return [line["message"] for line in map(json.loads, lines) if line["message"] in messages]


def test_under_up_sigterm_restarts_the_only_scheduler_with_no_error(start_cluster):
    cluster = start_cluster(patient_fleet())
    old = named(cluster, NAME)
    eventually(lambda: serves_exactly(cluster, old.url))
    with stock_load([old.url], cluster.api_key) as tally:
        at_old = EndlessStream(old.url, cluster.api_key)
        os.kill(old.pid, signal.SIGTERM)
        eventually(lambda: logged(cluster.state, NAME, "draining"))
        at_interim = EndlessStream(old.url, cluster.api_key)
        at_interim.read_exactly(5)
        at_old.read_exactly(20)
        assert named(cluster, NAME).pid == old.pid
        at_old.close()
        eventually(lambda: logged(cluster.state, INTERIM, "draining"))
        assert serves_exactly(cluster, old.url) and not logged(cluster.state, INTERIM, "stopped")
        at_interim.read_exactly(20)
        at_interim.close()
        eventually(lambda: logged(cluster.state, INTERIM, "stopped"))
    assert tally.is_good and not tally.errors
    assert logged(cluster.state, NAME, "starting", "stopped") == ["starting", "stopped", "starting"]


def test_the_port_is_served_again_if_either_process_dies_in_a_handover(start_cluster):
    cluster = start_cluster(patient_fleet())
    old = named(cluster, NAME)
    eventually(lambda: serves_exactly(cluster, old.url))
    stream = EndlessStream(old.url, cluster.api_key)
    os.kill(old.pid, signal.SIGTERM)
    eventually(lambda: logged(cluster.state, NAME, "draining"))
    cluster._call(cluster._manifest.supervisors[0], "fault", {"act": "kill", "names": [INTERIM], "for_s": 0})
    eventually(lambda: len(logged(cluster.state, INTERIM, "starting")) > 1)
    eventually(lambda: serves_exactly(cluster, old.url))
    stream.read_exactly(5)
    os.kill(old.pid, signal.SIGKILL)
    eventually(lambda: logged(cluster.state, INTERIM, "stopped"))
    assert serves_exactly(cluster, old.url) and named(cluster, NAME).pid != old.pid


def test_replace_takes_over_from_a_scheduler_that_was_started_by_hand(tmp_path, request):
    bare = BareCluster(tmp_path)
    request.addfinalizer(bare.close)
    bare.publish(patient_fleet())
    bare.node("scheduler", NAME, "us-east")
    bare.node("decode", "us-east-pod-0", "us-east")
    bare.until_healthy(NAME)
    again = "node", "scheduler", f"--name={NAME}", "--region=us-east", f"--state={tmp_path}"
    assert "offers no port" in bare.run(*again, "--replace", f"--http-port={bare.ports.take()}", status=2)
    with stock_load([bare.urls[NAME]], API_KEY) as tally:
        stream = EndlessStream(bare.urls[NAME], API_KEY)
        old = bare.processes["old"] = bare.processes[NAME]
        bare.node("scheduler", NAME, "us-east", "--replace")
        eventually(lambda: logged(tmp_path, NAME, "draining"), within_s=90)
        stream.read_exactly(40)
        assert old.poll() is None
        stream.close()
        assert old.wait(60) == 0
        eventually(lambda: logged(tmp_path, INTERIM, "stopped"))
    assert tally.is_good and not tally.errors
    assert all(one != other for one, other in pairwise(logged(tmp_path, NAME, "starting", "stopped")))
    assert bare.get(NAME, "/health").is_success


def test_up_serves_the_api_at_the_host_and_ports_that_it_is_given(start_cluster):
    fleet, port = patient_fleet(), hold_ports((0, 1))
    fleet = replace(fleet, regions=(replace(fleet.regions[0], schedulers=2),))
    cluster = start_cluster(fleet, options=["--host=127.0.0.2", f"--port={port}"])
    urls = [node.url for node in cluster.nodes() if "127.0.0.2" in node.url]
    assert urls == [f"http://127.0.0.2:{port}", f"http://127.0.0.2:{port + 1}"]
    assert all(eventually(lambda url=url: serves_exactly(cluster, url)) for url in urls)


@pytest.mark.skipif(sys.platform != "linux", reason="only there is a port handed over")
async def test_a_successor_does_not_wait_for_ever_on_a_frozen_holder(monkeypatch):
    monkeypatch.setattr(handover, "_AWAIT_HOLDER_S", 0.1, raising=False)
    port = handover.PortHandover(NAME, "host", 1, os.urandom(8))
    with socket.socket(socket.AF_UNIX) as frozen, pytest.raises(InputError, match="does not answer"):
        frozen.bind(port._address)
        frozen.listen()
        async with asyncio.timeout(30), port.taking():
            pass


@pytest.mark.skipif(sys.platform != "linux", reason="only there is a port handed over")
async def test_a_ports_processes_share_memory_on_a_python_that_lacks_the_call(monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    secret = os.urandom(8)
    old, new = (handover.PortHandover(NAME, "host", 1, secret) for _ in range(2))
    async with old.sharing_memory() as first:
        await asyncio.sleep(0)  # It begins to offer the file.
        os.pwrite(first, b"shared", 0)
        assert not os.get_inheritable(first)
        async with new.sharing_memory() as second:
            assert os.pread(second, 6, 0) == b"shared"
