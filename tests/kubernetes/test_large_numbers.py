"""Helm reads every number of a values file as a float."""

import pytest

from tests.known_issues import failing
from tests.kubernetes.test_values import objects


@pytest.mark.parametrize("number", [999_999, failing(1_048_576)])
@pytest.mark.parametrize("key", ["args", "env"])
def test_a_whole_number_reaches_the_engine_as_it_was_written(key, number):
    given = {"args": ["--max-model-len", number], "env": {"VLLM_CPU_KVCACHE_SPACE": number}}
    template, *_ = objects({"engine": {key: given[key]}}, "PodTemplate").values()
    engine = template["template"]["spec"]["initContainers"][-1]
    assert str(number) in engine["args"] + [each.get("value") for each in engine["env"]]
