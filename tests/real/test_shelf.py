"""KV cache crosses an emulated link between two real engines, and each reply is the same as a stock engine's."""

import os
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from itertools import count
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from lanternfall_lab.emulation.events import SetLink
from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.studies.peers.engines import MODEL_NAME
from lanternfall_lab.studies.peers.two_regions import FAR, NEAR, shelf_settings, split_fleet
from tests.cluster.live import eventually, health
from tests.engine.vllm.rig import ask, await_engines, counted, plan_of
from tests.real.servers import CPU_ENGINE, prompt_of, vllm_servers

pytestmark = pytest.mark.timeout(900)

GBPS, PROMPT_TOKENS, REPLY_TOKENS = 0.15, 7000, 24
WHOLE_BLOCKS_TOKENS = PROMPT_TOKENS // 128 * 128
FLAGS = ["--enable-prompt-tokens-details"]
ONE_PROMPT = "--num-gpu-blocks-override=70"  # So that each long prompt evicts most of the last.
LOADED = "vllm:external_prefix_cache_hits_total"


@dataclass
class Regions:
    cluster: Cluster
    engines: dict[str, int]  # The far one, the near one, and a stock one.
    shelf: Path
    seeds: Iterator[int] = field(default_factory=count)

    def new_prompt(self, tokens: int = PROMPT_TOKENS) -> list[int]:
        return prompt_of(next(self.seeds), tokens)

    def serve(self, prompt: list[int], **options: Any) -> tuple[dict[str, Any], float]:
        """Checks the reply. Returns its record, and how many tokens the near engine loaded from its shelf."""
        _, near, stock = self.engines
        url, before = self.cluster.nodes("scheduler", NEAR)[0].url, counted([near], LOADED)
        reply = ask(url, self.cluster.api_key, prompt, REPLY_TOKENS, **options)
        assert reply.tokens == ask(stock, "none", prompt, REPLY_TOKENS, model=MODEL_NAME).tokens
        assert self.cluster.violations() == 0
        eventually(lambda: not list(self.shelf.iterdir()))
        return plan_of(self.cluster, reply, 1), counted([near], LOADED) - before

    def mend_link(self) -> None:
        self.cluster.apply(SetLink(source=FAR, target=NEAR, gbps=GBPS))

        def is_trusted() -> bool:
            return (
                health(self.cluster, f"{FAR}-gate-0")["capacity_bytes_per_s"].get(NEAR, 0)
                > 0.9 * GBPS * 125e6
            )

        eventually(is_trusted, within_s=120)
        time.sleep(1.5)  # Until the schedulers have heard.

    def serve_through(self, fault: Callable[[Path], None]) -> tuple[dict[str, Any], float]:
        """The fault comes once a fifth of the KV cache has arrived. It is given the sender's file."""

        def sent_file() -> Path | None:
            files = sorted(self.shelf.iterdir(), key=lambda path: path.stat().st_size)
            sizes = [path.stat().st_size / PROMPT_TOKENS / CPU_ENGINE.kv_bytes_per_token for path in files]
            return files[1] if len(files) == 2 and sizes[0] > 0.2 and sizes[1] > sizes[0] + 0.1 else None

        with ThreadPoolExecutor() as pool:
            serving = pool.submit(self.serve, self.new_prompt())
            while not (file := sent_file()):
                assert not serving.done(), serving.result()
                time.sleep(0.002)
            fault(file)
            return serving.result()


@pytest.fixture(scope="module")
def running(tools, model, tmp_path_factory):
    folder = tmp_path_factory.mktemp("regions")
    flags, settings = (FLAGS, [*FLAGS, ONE_PROMPT], FLAGS), shelf_settings(folder / "shelf")
    with vllm_servers(tools, model, folder / "log", *flags, with_plugin=(0, 1), **settings) as engines:
        profile = replace(CPU_ENGINE, prefill_b_ms=0.05)
        with Cluster.start(split_fleet(list(engines), model, profile, GBPS), folder / "state") as cluster:
            yield Regions(cluster, engines, folder / "shelf")


@pytest.fixture
def regions(running):
    await_engines(running.cluster)
    running.mend_link()
    return running


def test_each_transport_is_used_where_it_is_cheapest(regions):
    first = regions.new_prompt()
    record, loaded = regions.serve(first)
    assert (record["transport"], record["prefill_pod"], loaded) == (
        "stream",
        f"{FAR}-pod-0",
        WHOLE_BLOCKS_TOKENS,
    )
    assert record["usage"]["prompt_tokens_details"]["cached_tokens"] == 0

    record, loaded = regions.serve(first)
    assert (record["transport"], loaded) == ("reuse", 0)

    for _ in range(2):
        regions.serve(regions.new_prompt())
    record, loaded = regions.serve(first)
    assert (record["transport"], loaded) == ("ship", WHOLE_BLOCKS_TOKENS)
    assert record["usage"]["prompt_tokens_details"]["cached_tokens"] >= WHOLE_BLOCKS_TOKENS - 128

    regions.cluster.apply(SetLink(source=FAR, target=NEAR, gbps=GBPS / 50))
    record, loaded = regions.serve(regions.new_prompt())  # Its transfer shows that the link is slow.
    assert (len(record["earlier_plans"]), record["prefill_pod"], loaded) == (1, f"{NEAR}-pod-0", 0)
    record, loaded = regions.serve(regions.new_prompt())
    assert not record["earlier_plans"]
    assert (record["transport"], record["prefill_pod"], loaded) == ("recompute", f"{NEAR}-pod-0", 0)


def test_another_cache_domain_gets_nothing_of_a_prompt_that_has_crossed(regions):
    prompt = regions.new_prompt()
    for salt in ("ada", "bob"):
        record, loaded = regions.serve(prompt, cache_salt=salt)
        assert (record["usage"]["prompt_tokens_details"]["cached_tokens"], loaded) == (0, WHOLE_BLOCKS_TOKENS)


def test_a_collapse_in_mid_transfer_costs_a_recompute(regions):
    collapse = SetLink(source=FAR, target=NEAR, gbps=GBPS / 25)
    record, loaded = regions.serve_through(lambda _: regions.cluster.apply(collapse))
    assert (record["prefill_pod"], loaded) == (f"{NEAR}-pod-0", 0)


def test_a_flipped_bit_costs_a_recompute(regions):
    def flip(path: Path) -> None:
        with path.open("r+b") as file:
            at = file.seek(-100, os.SEEK_END)
            os.pwrite(file.fileno(), bytes([file.read(1)[0] ^ 1]), at)

    record, loaded = regions.serve_through(flip)
    assert (record["prefill_pod"], loaded) == (f"{NEAR}-pod-0", 0)


def test_a_sending_pod_that_dies_in_mid_transfer_costs_a_recompute_and_leaves_no_file(regions):
    pid = regions.cluster.nodes("prefill")[0].pid
    record, loaded = regions.serve_through(lambda _: os.kill(pid, signal.SIGKILL))
    assert (record["prefill_pod"], loaded) == (f"{NEAR}-pod-0", 0)
