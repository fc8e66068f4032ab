"""A live region of two cells, each of one pod and two schedulers, used through the shipped client."""

import os
import signal
from itertools import count

import openai
import pytest
from msgspec.structs import replace

from lanternfall.client import connect
from tests.api.rig import expected
from tests.cluster.live import eventually, fetch, named, small_fleet

pytestmark = pytest.mark.live


def ask(cluster, schedulers, prompt, max_tokens, **options):
    client = connect([named(cluster, f"us-east-scheduler-{n}").url for n in schedulers], cluster.api_key)
    extra = {"ignore_eos": True, "return_token_ids": True}
    try:
        return client.completions.create(
            model="lanternfall", prompt=prompt, max_tokens=max_tokens, extra_body=extra, **options
        )
    except (openai.RateLimitError, openai.InternalServerError):  # A busy machine may refuse it.
        return None


def offered(cluster, scheduler):
    lines = eventually(lambda: fetch(cluster, f"{scheduler.url}/metrics")).splitlines()
    return [line for line in lines if line.startswith(b"lanternfall_scheduler_offered_total")]


def test_a_prefix_is_found_in_the_other_cell_and_a_stream_outlives_its_cells_schedulers(start_cluster):
    fleet = small_fleet(1)
    region = replace(fleet.regions[0], decode_pods=2, schedulers=4)
    cluster = start_cluster(replace(fleet, regions=(region,), stores=1, cell_pods=1))
    first_tokens = count(1000)

    def is_found_from_the_other_cell():
        prompt = [next(first_tokens), *range(1000, 9000)]
        if not (reply := ask(cluster, [0], prompt, 40) and ask(cluster, [1], prompt, 8)):
            return False
        assert reply.choices[0].token_ids == expected(prompt, 8)
        return reply.usage.prompt_tokens_details.cached_tokens > 7000

    eventually(is_found_from_the_other_cell, 120)

    schedulers = [named(cluster, f"us-east-scheduler-{n}") for n in range(4)]
    before = [offered(cluster, node) for node in schedulers]
    prompt = [1, 2, 3]
    stream = eventually(lambda: ask(cluster, range(4), prompt, 200, stream=True))
    first = next(stream)
    cell = max(n for n, node in enumerate(schedulers) if offered(cluster, node) != before[n]) % 2
    for node in schedulers[cell::2]:
        os.kill(node.pid, signal.SIGKILL)
    choices = [choice for chunk in [first, *stream] for choice in chunk.choices]
    assert [token for choice in choices for token in getattr(choice, "token_ids", ())] == expected(
        prompt, 200
    )
