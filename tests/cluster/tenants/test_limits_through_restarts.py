"""A tenant gains nothing by the restart of its only scheduler."""

import httpx2
import openai
import pytest
from msgspec.structs import replace

from lanternfall.config.tenants import Tenant, key_digest
from tests.cluster.bare import BareCluster
from tests.cluster.live import eventually, patient_fleet
from tests.cluster.stock_load import EndlessStream
from tests.cluster.test_handover import INTERIM, NAME, logged

pytestmark = [pytest.mark.live, pytest.mark.filterwarnings("ignore:deprecated")]

LIMITS = {"streams": {"max_streams": 1}, "tokens": {"max_tokens_per_min": 2}, "free": {}}


def test_limits_hold_through_a_handover_and_debts_through_a_kill(tmp_path, request):
    def status_for(key, max_tokens=1):
        body = {"model": "lanternfall", "prompt": [7], "max_tokens": max_tokens, "ignore_eos": True}
        headers = {"Authorization": f"Bearer {key}"}
        return httpx2.post(
            f"{url}/v1/completions", json=body, headers=headers, trust_env=False, timeout=60
        ).status_code

    def try_to_stream():
        try:
            return EndlessStream(url, "streams")
        except openai.RateLimitError:
            return None

    bare = BareCluster(tmp_path)
    request.addfinalizer(bare.close)
    tenants = [Tenant(name=name, key_sha256=(key_digest(name.encode()),), **LIMITS[name]) for name in LIMITS]
    bare.publish(replace(patient_fleet(), tenants=tuple(tenants)))
    bare.node("scheduler", NAME, "us-east")
    bare.node("decode", "us-east-pod-0", "us-east")
    bare.until_healthy(NAME)
    url = bare.urls[NAME]
    assert status_for("tokens", max_tokens=60) == 200

    limited, free = EndlessStream(url, "streams"), EndlessStream(url, "free")
    bare.processes["old"] = bare.processes[NAME]
    bare.node("scheduler", NAME, "us-east", "--replace")
    eventually(lambda: logged(tmp_path, NAME, "draining"), within_s=90)
    eventually(lambda: status_for("streams") == 429)  # A process that is not run for a while does not count.
    limited.close()
    limited = eventually(try_to_stream)
    free.close()
    eventually(lambda: logged(tmp_path, INTERIM, "draining"), within_s=90)
    eventually(lambda: status_for("streams") == 429)
    limited.close()
    eventually(lambda: logged(tmp_path, INTERIM, "stopped"))
    assert (status_for("streams"), status_for("tokens")) == (200, 429)

    eventually((tmp_path / "tenants" / f"{NAME}.debts").exists)
    bare.processes[NAME].kill()
    bare.stop(NAME)
    bare.node("scheduler", NAME, "us-east")
    bare.until_healthy(NAME)
    assert (status_for("streams"), status_for("tokens")) == (200, 429)
