"""A pod with an empty disk joins a cluster whose store has lost two of its three nodes."""

from contextlib import closing

import httpx2
import pytest
from msgspec.structs import replace

from lanternfall.config.objectives import Objectives
from lanternfall.runtime.tls import key_for
from tests.api.rig import tenant
from tests.cluster.bare import API_KEY, SECRET, BareCluster, free_port_pair
from tests.cluster.live import eventually, small_fleet

pytestmark = pytest.mark.live

SCHEDULER, POD = "us-east-scheduler-0", "us-east-pod-0"


class ThreeStores(BareCluster):
    def start_store(self):
        stores = [f"127.0.0.1:{free_port_pair(2000)}" for _ in range(3)]
        for n, name in reversed(list(enumerate(("store", "store-1", "store-2")))):
            self.access[0] = f"--store={','.join(stores[n:] + stores[:n])}"
            self.start(name, "store", f"--name={name}", f"--state={self.folder / name}")

    def post(self, name, path, key, body=None):
        headers = {"Authorization": f"Bearer {key}"}
        return httpx2.post(self.urls[name] + path, json=body, headers=headers, trust_env=False, timeout=20)


def test_it_starts_on_settings_that_the_last_replica_lacks_and_never_on_that_replicas_word_alone(tmp_path):
    def serial_at(name):
        return cluster.post(name, "/admin/settings", key_for("operator", SECRET)).json()["serial"]

    def status_for(key):
        return cluster.post(SCHEDULER, "/v1/completions", key, {"prompt": "a", "max_tokens": 2}).status_code

    fleet = small_fleet(1)
    home = replace(fleet.regions[0], schedulers=1, prefill_pods=0, decode_pods=2)
    fleet = replace(fleet, regions=(home,), stores=3, controllers=0)
    with closing(ThreeStores(tmp_path)) as cluster:
        cluster.publish(replace(fleet, tenants=(*fleet.tenants, tenant("leaver"))))
        cluster.node("scheduler", SCHEDULER, "us-east")
        eventually(lambda: cluster.get(SCHEDULER, "/v1/models", "leaver").is_success, within_s=90)
        stored = serial_at(SCHEDULER)
        for name in "store-1", "store-2":
            cluster.stop(name)
        cluster.publish(replace(fleet, objectives=Objectives(tpot_ms=40)))

        cluster.node("decode", POD, "us-east")
        eventually(lambda: cluster.get(POD, "/live").is_success, within_s=40)
        assert serial_at(POD) == serial_at(SCHEDULER) > stored
        eventually(lambda: status_for(API_KEY) == 200, within_s=40)
        assert status_for("leaver") == 401

        cluster.processes[SCHEDULER].kill()
        other = "node", "decode", "--name=us-east-pod-1", "--region=us-east", f"--state={tmp_path}"
        assert "has no majority" in cluster.run(*other, status=2)
