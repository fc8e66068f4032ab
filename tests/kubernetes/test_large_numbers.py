"""Helm reads every number of a values file as a float."""

import pytest

from tests.kubernetes.test_values import objects, pool


@pytest.mark.parametrize("number", [999_999, 1_048_576, 68_719_476_736, 0.85])
@pytest.mark.parametrize("key", ["args", "env"])
def test_a_number_reaches_the_engine_as_it_was_written(key, number):
    given = {"args": ["--max-model-len", number], "env": {"VLLM_CPU_KVCACHE_SPACE": number}}
    template, *_ = objects({"engine": {key: given[key]}}, "PodTemplate").values()
    engine = template["template"]["spec"]["initContainers"][-1]
    assert str(number) in engine["args"] + [each.get("value") for each in engine["env"]]


def test_so_does_a_pools_number_and_the_agent_is_told_the_same():
    own = {"args": ["--kv-cache-memory-bytes", 68_719_476_736], "env": {"SIZE": 2_000_000}}
    _, template = objects(pool(engine=own), "PodTemplate").values()
    engine, [agent] = (template["template"]["spec"][key] for key in ("initContainers", "containers"))
    assert "68719476736" in engine[-1]["args"] and {"name": "SIZE", "value": "2000000"} in engine[-1]["env"]
    assert agent["args"][4].endswith("&flag=68719476736")
