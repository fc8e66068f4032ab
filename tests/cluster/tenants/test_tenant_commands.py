"""`lanternfall tenants` on a real cluster, and what it refuses before it asks one."""

import asyncio
import json
import shutil
import subprocess
import sys
from pathlib import Path
from urllib.error import HTTPError

import msgspec
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from lanternfall.cli.main import app
from lanternfall.config.errors import InputError
from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.loadgen.tenants import keys_for
from tests.api.rig import tenant
from tests.cluster.live import eventually, fetch, patient_fleet, small_fleet

BAD = {
    "add": "either a NAME",
    "add Acme": "lower-case",
    "add acme weight": "SETTING=VALUE",
    "add acme --key-sha256 abc": "64 lower-case hex",
    "add --from missing.txt": "No such file",
    "revoke acme": "say which keys",
    "revoke acme --all --key k": "say which keys",
    "list": "no cluster is running",
}


@pytest.mark.parametrize(("words", "complaint"), BAD.items(), ids=BAD)
def test_bad_input_is_refused_by_name(words, complaint, tmp_path):
    error = CliRunner().invoke(app, ["tenants", *words.split(), f"--state={tmp_path}"]).exception
    assert isinstance(error, InputError) and complaint in str(error)


def works(cluster, key, role="scheduler"):
    body = {"model": "lanternfall", "prompt": [1], "max_tokens": 1} if role == "decode" else None
    try:
        return bool(
            fetch(
                cluster, f"{cluster.nodes(role)[0].url}/v1/{'completions' if body else 'models'}", body, key
            )
        )
    except HTTPError as error:
        if error.code != 401:
            raise
        return False


@pytest.mark.live
def test_pods_refuse_a_revoked_key_and_no_name_passes_between_the_file_and_a_command(start_cluster):
    def run(*words):
        command = [sys.executable, "-m", "lanternfall", *words, f"--state={cluster.state}"]
        done = subprocess.run(command, capture_output=True, text=True)
        return done.stderr if done.returncode else ""

    def publish(*tenants):
        (path := cluster.state / "new.json").write_bytes(msgspec.json.encode(replace(fleet, tenants=tenants)))
        return run("publish", f"--fleet={path}")

    fleet = replace(
        patient_fleet(), pod_doors=True, tenants=(tenant("first"), tenant("leaked"), tenant("gone"))
    )
    cluster = start_cluster(fleet)
    eventually(lambda: works(cluster, "leaked", "decode"))
    eventually(lambda: not run("tenants", "revoke", "leaked", "--all"))
    assert not works(cluster, "leaked", "decode")

    eventually(lambda: not run("tenants", "add", "acme", f"--key-sha256={'0' * 64}"))
    assert "`tenants add` has made" in publish(tenant("first"), tenant("acme"))
    assert not publish(tenant("first"))
    assert "another tenant's name" in run("tenants", "add", "gone")


@pytest.mark.live
def test_commands_outlast_a_restore_and_a_start_on_the_unchanged_fleet_file(tmp_path):
    def lanternfall(*words, state=tmp_path):
        command = [Path(sys.executable).with_name("lanternfall"), *words, f"--state={state}"]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()

    def run(*words):
        return lanternfall("tenants", *words)

    fleet = replace(small_fleet(1), stores=1, controllers=0, tenants=(tenant("first"), tenant("leaked")))
    with Cluster.start(fleet, tmp_path) as cluster:
        keys = "first", run("add", "acme", "weight=2"), "leaked"
        run("revoke", "leaked", "--key", "leaked")
        assert [works(cluster, key) for key in keys] == [True, True, False]
        lanternfall("store", "backup", tmp_path / "backup")
    for folder in "tenants", "disks/store-0":
        shutil.rmtree(tmp_path / folder)
    lanternfall("store", "restore", f"--from={tmp_path / 'backup'}", state=tmp_path / "disks/store-0")
    with Cluster.start(fleet, tmp_path) as cluster:
        assert eventually(lambda: [works(cluster, key) for key in keys]) == [True, True, False]
        listed = {
            row["name"]: (row.get("weight"), len(row["key_sha256"]))
            for row in json.loads(run("list", "--json"))
        }
        bench_keys = asyncio.run(keys_for(["a", "b"], cluster.path))
        run("revoke", "bench-a", "--all")
        later_keys = asyncio.run(keys_for(["a", "b"], cluster.path))
        assert [works(cluster, key) for key in (*bench_keys.values(), *later_keys.values())] == [
            False,
            True,
            True,
            True,
        ]
    assert listed == {"acme": (2, 1), "first": (None, 2), "leaked": (None, 0)}
