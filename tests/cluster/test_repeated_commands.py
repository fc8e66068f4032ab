"""Commands that store something may be run twice at once, killed and run again, or given odd values."""

import subprocess
import sys
import time
from contextlib import closing, suppress
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.cluster.store.archive.places import directory_in
from lanternfall.config.errors import InputError
from lanternfall.config.tenants import key_digest
from tests.api.rig import tenant
from tests.cluster.bare import BareCluster
from tests.cluster.live import eventually
from tests.cluster.test_publishing import FLEET, SCHEDULER


@pytest.mark.live
@pytest.mark.timeout(600)
def test_commands_that_overlap_or_are_killed_leave_a_store_on_which_a_scheduler_starts(tmp_path):
    def roughly(*words):
        """One of two is killed at some moment. A third run must then succeed."""
        nonlocal took_s
        for name in ("one", "other"):
            bare.start(name, *words)
        with suppress(subprocess.TimeoutExpired):
            bare.processes["one"].wait(rng.uniform(0.6, 1.2) * took_s)
        bare.processes["one"].kill()
        assert bare.processes["other"].wait(120) in (0, 1)
        bare.processes["one"].wait()
        began_s = time.monotonic()
        bare.run(*words)
        took_s = time.monotonic() - began_s

    def statuses():
        return [bare.get(SCHEDULER, "/v1/models", key).status_code for key in ("listed", "new", "old")]

    rng, took_s = Random(58), 1.0
    (file := tmp_path / "later.json").write_bytes(
        msgspec.json.encode(replace(FLEET, tenants=(*FLEET.tenants, tenant("listed"))))
    )
    with closing(BareCluster(tmp_path)) as bare:
        bare.publish(FLEET)
        bare.node("scheduler", SCHEDULER, "us-east")
        eventually(statuses, within_s=90)
        roughly("publish", f"--fleet={file}")
        roughly("tenants", "add", "acme", f"--key-sha256={key_digest(b'old')}")
        roughly("tenants", "add-key", "acme", f"--key-sha256={key_digest(b'new')}")
        roughly("tenants", "revoke", "acme", "--key=old")
        bare.run("recorders", "--retire=\n*.>", status=2)
        bare.run("node", "scheduler", "--region=us-east", "--name=a.>", f"--state={tmp_path}", status=2)
        roughly("store", "backup", str(tmp_path / "backup"))
    restore = "store", "restore", f"--from={tmp_path / 'backup'}", f"--state={tmp_path / 'new/store'}"
    for _ in range(2):
        subprocess.run([sys.executable, "-m", "lanternfall", *restore], check=True, timeout=120)
    with closing(BareCluster(tmp_path / "new")) as bare:
        bare.publish(FLEET, "--check")  # It waits for the store.
        bare.node("scheduler", SCHEDULER, "us-east")
        assert eventually(statuses, within_s=90) == [200, 200, 401]
        other = replace(tenant("another customer"), name="listed")
        assert "none of the keys" in bare.publish(replace(FLEET, tenants=(*FLEET.tenants, other)), status=2)
        bare.run("publish", f"--fleet={file}")
        assert "listed.2" not in bare.publish(replace(FLEET, tenants=(*FLEET.tenants, other)))
        bare.publish(FLEET)
        third = replace(tenant("a third customer"), name="listed")
        assert "listed.2" in bare.publish(replace(FLEET, tenants=(*FLEET.tenants, third)))


@pytest.mark.parametrize("url", ["s3:/bucket", "GS:bucket", "s3:///bucket"])
def test_a_mistyped_bucket_is_not_taken_for_a_directory(url):
    with pytest.raises(InputError, match="a bucket such as"):
        directory_in(url)
