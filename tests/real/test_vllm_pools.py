"""Pools of real vLLM servers whose KV caches differ."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from lanternfall.config.pools import Pool
from tests.cluster.live import eventually
from tests.engine.vllm.rig import ask, counted, plan_of, wrapping
from tests.real.servers import CONNECTOR, CPU_ENGINE, prompt_of, vllm_servers
from tests.real.test_vllm_identity import verdicts

pytestmark = pytest.mark.timeout(900)
KINDS = {"usual": "--block-size=128", "blocks": "--block-size=32", "fp8": "--kv-cache-dtype=fp8"}


@pytest.fixture(scope="module")
def engines(tools, model, tmp_path_factory):
    flags = [[CONNECTOR, "--dtype=bfloat16", flag] for flag in KINDS.values()]
    with vllm_servers(tools, model, tmp_path_factory.mktemp("pools") / "log", *flags) as pids:
        yield dict(zip(KINDS, pids, strict=True))


def pooled(engines, **kv_groups):
    fleet = wrapping([engines[name] for name in kv_groups], CPU_ENGINE, hands_off=True)
    pools = [Pool(name=n, market="reserved", engines=(engines[n],), kv_group=g) for n, g in kv_groups.items()]
    return replace(fleet, regions=(replace(fleet.regions[0], engines=(), pools=tuple(pools)),))


def test_engines_that_cannot_share_kv_cache_share_the_load(engines, start_cluster):
    cluster = start_cluster(pooled(engines, usual="", blocks="blocks", fp8="fp8"))
    assert verdicts(cluster) == ["", "", ""]
    url = cluster.nodes("scheduler")[0].url

    def pod_that_answers(seed):
        reply = eventually(lambda: ask(url, cluster.api_key, prompt_of(seed, 3000), 20))
        assert len(reply.tokens) == 20
        return plan_of(cluster, reply)["decode_pod"]

    with ThreadPoolExecutor(6) as threads:
        assert len(set(threads.map(pod_that_answers, range(24)))) == len(KINDS)
    assert not counted(list(engines.values()), "vllm:external_prefix_cache_hits_total")


def test_another_precision_is_refused_unless_its_pool_has_a_kv_group(engines, start_cluster):
    faults = verdicts(start_cluster(pooled(engines, usual="", fp8="")))
    assert sorted("--kv-cache-dtype" in fault for fault in faults) == [False, True], faults
