"""The text of `/metrics`, which is not written by Prometheus's library."""

import cProfile
import pstats
from types import SimpleNamespace

from prometheus_client import generate_latest
from prometheus_client.parser import text_string_to_metric_families

from lanternfall.api.observe.metrics import Metrics


def metrics_of(models):
    metrics = Metrics(models)
    metrics.count_open_streams = metrics.connections = metrics.wal_bytes = metrics.unlogged_records = int
    metrics.store_writable = lambda: True
    for number, model in enumerate(metrics.of_model.values()):
        model.prompt_tokens = 100 + number
        model.first_token_s.observe(0.3)
        model.count_ending(False, 'an "odd" reason')
    return metrics


def test_it_is_what_the_library_would_write_whatever_a_model_is_called():
    names = ["plain", 'a "b" \\n\\ \n', "100%d {x} é"]
    text = "".join(metrics_of(names)._lines(str))
    families = list(text_string_to_metric_families(text))
    assert generate_latest(SimpleNamespace(collect=lambda: families)).decode() == text
    values = {(s.name, *s.labels.values()): s.value for family in families for s in family.samples}
    for number, name in enumerate(names):
        assert values["vllm:prompt_tokens_total", name] == 100 + number
        assert values["vllm:time_to_first_token_seconds_bucket", "0.25", name] == 0
        assert values["gen_ai_server_time_to_first_token_seconds_bucket", name, "0.5"] == 1
        assert values["vllm:time_to_first_token_seconds_sum", name] == 0.3


def test_a_scrape_of_200_models_makes_few_calls_for_each_line():
    metrics = metrics_of([f"model-{number}" for number in range(200)])
    with cProfile.Profile() as profile:
        lines = metrics.render().count(b"\n")
    assert lines > 30_000 and pstats.Stats(profile).total_calls < 2 * lines
