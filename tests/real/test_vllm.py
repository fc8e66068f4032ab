"""Two real vLLM servers on CPU, each wrapped by a pod. The last test kills one."""

import itertools
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from statistics import median

import pytest
from msgspec.structs import replace

from lanternfall.api.prompt.tokenizer import load_tokenizer
from lanternfall_lab.studies.peers.processes import kill
from tests.cluster.live import eventually
from tests.engine.vllm.rig import Reply, ask, await_engines, counted, counted_in, pages_of, plan_of, wrapping
from tests.real.servers import CONNECTOR, CPU_ENGINE, prompt_of, vllm_servers

pytestmark = pytest.mark.timeout(900)

FETCHED = "vllm:external_prefix_cache_hits_total"


@pytest.fixture(scope="module")
def engines(tools, model, tmp_path_factory) -> Iterator[dict[str, int]]:
    """Each one's URL and process id."""
    flags = [CONNECTOR, "--enable-prompt-tokens-details"]
    with vllm_servers(tools, model, tmp_path_factory.mktemp("vllm") / "log", flags, flags) as pids:
        yield pids


def computed_tokens(engines: dict[str, int]) -> float:
    """By the engines' counters, less the pods' probes. Their hits would include slices hitting earlier slices."""
    pages = pages_of(engines)  # Once, or a probe might come between two readings.
    looked_up = counted_in(pages, "vllm:prefix_cache_queries_total")
    # A probe's prompt has one token, and a chunk has one past its end. Both ask for a reply of one.
    extra = counted_in(pages, "vllm:request_generation_tokens_bucket", le="1.0")
    return looked_up - counted_in(pages, "vllm:prefix_cache_hits_total") - extra


@pytest.mark.parametrize("cells", [1, 2])
def test_each_turn_goes_to_the_engine_that_has_its_conversation(engines, start_cluster, cells):
    """With two cells, successive turns arrive in different ones."""
    fleet = wrapping(list(engines), CPU_ENGINE)
    region = replace(fleet.regions[0], schedulers=2 * cells)
    cluster = start_cluster(replace(fleet, regions=(region,), cell_pods=1))
    await_engines(cluster)
    urls, computed_before = [node.url for node in cluster.nodes("scheduler")], computed_tokens(engines)

    def converse(seed: int) -> tuple[set[str], int, int, int]:
        prompt, pods, reusable, reported, asked = prompt_of(seed, 1500), set(), 0, 0, 0
        for turn in range(3):
            reply = eventually(lambda p=prompt, url=urls[turn % 2]: ask(url, cluster.api_key, p, 16))
            pods.add(plan_of(cluster, reply)["decode_pod"])
            reusable, reported = reusable + (turn < 2) * len(prompt), reported + reply.cached_tokens
            asked += len(prompt)
            prompt = prompt + reply.tokens + prompt_of(1000 * seed + turn, 200)
            time.sleep(1)
        return pods, reusable, reported, asked

    with ThreadPoolExecutor(3) as threads:
        pods, reusable, reported, asked = zip(
            *threads.map(converse, range(12 * cells - 11, 12 * cells + 1)), strict=True
        )
    hits = sum(asked) - (computed_tokens(engines) - computed_before)
    print(f"\nreusable {sum(reusable)}, hit {hits:.0f}, reported {sum(reported)}", Counter(map(tuple, pods)))
    assert len(set.union(*pods)) == 2
    assert sum(reported) == hits
    assert hits > 0.85 * sum(reusable)  # Routing at random would hit about 0.6.


def test_a_short_request_passes_a_long_prompt_that_is_already_being_prefilled(engines, start_cluster):
    engine = next(iter(engines))
    cluster = start_cluster(wrapping([engine], CPU_ENGINE))
    await_engines(cluster)
    ours, seeds = cluster.nodes("scheduler")[0].url, itertools.count(700)

    def answered_s(url: str, length: int) -> float:
        ask(url, cluster.api_key, prompt_of(next(seeds), length), 1)
        return time.monotonic()

    def race(url: str) -> tuple[float, float]:
        """When each is answered, from when the short one is sent, a third of the way into the long one."""
        with ThreadPoolExecutor(1) as threads:
            long = threads.submit(answered_s, url, 8000)
            time.sleep(alone_s / 3)
            sent_s = time.monotonic()
            return answered_s(url, 100) - sent_s, long.result() - sent_s

    alone_s = min(-time.monotonic() + answered_s(engine, 8000) for _ in range(3))
    print(f"\nthe long prompt alone takes {alone_s:.2f} s")
    direct, through_us = zip(*[(race(engine), race(ours)) for _ in range(5)], strict=True)
    for name, times_s in (("straight", direct), ("through us", through_us)):
        print(f"\n{name}, short and long:", [f"{short:.2f} {long:.2f}" for short, long in times_s])
    assert all(short_s < long_s for short_s, long_s in through_us)
    assert median(short_s / long_s for short_s, long_s in through_us) < 0.6
    assert median(short_s / long_s for short_s, long_s in direct) > 0.9


def test_one_engine_prefills_and_the_other_decodes(engines, start_cluster):
    cluster = start_cluster(wrapping(list(engines), CPU_ENGINE, prefill_pods=1))
    await_engines(cluster)
    url, before = cluster.nodes("scheduler")[0].url, counted(engines, FETCHED)
    prompts = [prompt_of(seed, 3000) for seed in range(100, 112)]
    with ThreadPoolExecutor(3) as threads:
        replies = list(threads.map(lambda p: eventually(lambda: ask(url, cluster.api_key, p, 30)), prompts))
    shipped = sum(plan_of(cluster, reply)["transport"] == "ship" for reply in replies)
    fetched = counted(engines, FETCHED) - before
    print(
        f"\n{shipped} of {len(prompts)} prompts shipped, and the decode engine fetched {fetched:.0f} tokens"
    )
    assert shipped and fetched >= shipped * 2900
    assert [reply.tokens for reply in replies] == [
        ask(next(iter(engines)), "", p, 30).tokens for p in prompts
    ]


def test_a_sampled_reply_is_the_same_when_another_engine_prefills(engines, start_cluster):
    cluster = start_cluster(wrapping(list(engines), CPU_ENGINE, prefill_pods=1))
    await_engines(cluster)
    url, prompts = cluster.nodes("scheduler")[0].url, [prompt_of(seed, 3000) for seed in range(150, 162)]
    sampled = {"temperature": 0.9, "seed": 5}
    with ThreadPoolExecutor(3) as threads:
        replies = list(
            threads.map(lambda p: eventually(lambda: ask(url, cluster.api_key, p, 30, **sampled)), prompts)
        )
    shipped = [reply for reply in replies if plan_of(cluster, reply)["transport"] == "ship"]
    assert shipped and {reply.cached_tokens for reply in shipped} == {0}
    for prompt in prompts:  # Only a prompt that it has cached can safely be sent straight to it with a seed.
        ask(list(engines)[1], "", prompt, 1)
    assert [reply.tokens for reply in replies] == [
        ask(list(engines)[1], "", p, 30, **sampled).tokens for p in prompts
    ]


def test_streams_continue_when_their_engine_is_killed(engines, start_cluster):
    cluster = start_cluster(wrapping(list(engines), CPU_ENGINE))
    await_engines(cluster)
    url, prompts = cluster.nodes("scheduler")[0].url, [prompt_of(seed, 500) for seed in range(200, 208)]
    wanted = [ask(next(iter(engines)), "", prompt, 400) for prompt in prompts]
    replies = [Reply() for _ in prompts]

    def longest_gap_s(reply: Reply, prompt: list[int]) -> float:
        times_s = [time.monotonic() for count in reply.follow(url, cluster.api_key, prompt, 400) if count]
        return max(later - earlier for earlier, later in itertools.pairwise(times_s))

    with ThreadPoolExecutor(len(prompts)) as threads:
        gaps_s = threads.map(longest_gap_s, replies, prompts)
        eventually(lambda: all(len(reply.tokens) >= 20 for reply in replies))
        pods = [plan_of(cluster, reply)["decode_pod"] for reply in replies]
        kill(list(engines.values())[int(pods[0][-1])])
        worst_gap_s = max(gaps_s)
    moved = sum(
        plan_of(cluster, reply)["decode_pod"] != pod for reply, pod in zip(replies, pods, strict=True)
    )
    parted = sum(not load_tokenizer().detokenizer.are_plain(reply.tokens) for reply in replies)
    print(
        f"\n{moved} streams moved, the longest gap was {worst_gap_s:.2f} s, {parted} had parts of characters"
    )
    assert moved and parted
    assert [reply.tokens for reply in replies] == [reply.tokens for reply in wanted]
    assert [reply.text for reply in replies] == [reply.text for reply in wanted]
