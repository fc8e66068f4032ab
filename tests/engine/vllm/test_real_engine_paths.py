"""Real schedulers, HTTP servers and pods in one process, in front of servers that behave as vLLM does."""

import asyncio
import dataclasses
from collections.abc import AsyncIterator
from random import Random
from typing import Any
from unittest.mock import patch

import httpx2
import pytest
from msgspec.structs import replace

from lanternfall.api.server import ApiServer
from lanternfall.cluster.pods import VllmPod, model_of_engine
from lanternfall.config.cost_model import Profile
from lanternfall.config.objectives import Objectives
from lanternfall.engine.remote import health, leases
from lanternfall.engine.remote.backend import Launch
from lanternfall.engine.remote.engine import RemoteEngine
from lanternfall.engine.remote.lease_meter import LeaseMeter
from lanternfall.engine.vllm import launch
from lanternfall.engine.vllm.cpu import PrefillGuard
from lanternfall.pod.agent import Pod
from lanternfall.protocol.node import ClusterConfig, Member, Node, engine_urls, starting_nodes
from lanternfall.protocol.sizing import NOTICE_MIGRATIONS_S, Drain
from lanternfall.records.log import PARTITIONS
from lanternfall.records.service import Records
from lanternfall.records.settling import Pace, Progress, keep_settling
from lanternfall.records.trios import Trio
from lanternfall.runtime.store import StoreAway
from lanternfall.scheduler import dispatcher
from lanternfall.scheduler.routing.scoring import Pricing
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall_lab.emulation import memory_log as memory
from lanternfall_lab.emulation.fake_vllm import (
    CPU_CONFIG,
    GPU_CONFIG,
    STEP_TOKENS,
    WINDOW_TOKENS,
    FakeVllm,
    reply_to,
)
from lanternfall_lab.emulation.memory_disk import MemoryDisk, Platter
from lanternfall_lab.emulation.memory_log import MemoryLog
from lanternfall_lab.emulation.memory_store import MemoryStore
from tests.api.rig import TENANTS, TOKENIZER, Clock, Heard, Site, completion, eventually, ignore_saturation
from tests.engine.vllm.rig import wrapping

RACK = Profile()
SERVER = Profile(engine="server", lanes=1, prefill_b_ms=0.5)
RECORDER = "recorder"  # It stands in for a trio, whose members these tests would lose with their schedulers.
UNJUDGED = "has not answered yet", "files are being read"
SAMPLED = {"temperature": 0.8, "top_p": 0.9, "top_k": 50, "min_p": 0.01, "seed": 7}


class LoopIO:
    def __init__(self, me: Member, nodes: dict[str, Node], store: Any = None) -> None:
        self.store = store
        self.me, self.rng, self._nodes, self._loop = me, Random(me.name), nodes, asyncio.get_running_loop()

    def now_s(self) -> float:
        return self._loop.time()

    def send(self, to: str, message: Any) -> None:
        if to in self._nodes and self.me.name in self._nodes:
            self._loop.call_soon(self._nodes[to].on_message, self.me.name, message)

    def broadcast(self, to: Any, message: Any) -> None:
        for name in to:
            self.send(name, message)

    def call_at(self, at_s: float, callback: Any, *args: Any) -> None:
        if self.me.name in self._nodes:
            self._loop.call_at(at_s, callback, *args)

    def call_near(self, at_s: float, slack_s: float, callback: Any, *args: Any) -> None:
        self.call_at(at_s, callback, *args)


class Rig:
    def __init__(self, folder: Any) -> None:
        self.engines, self.nodes = [FakeVllm(), FakeVllm()], dict[str, Any]()
        self.sites, self.pods, self._tasks = list[Site](), list[Pod](), list[asyncio.Task]()
        self.url_query = ""
        self.store, self.launched_ms = MemoryStore(), 0
        self.log, self.clock = memory.MemoryStore(), Clock()
        self.without_store = set[str]()  # The nodes that cannot reach the log.
        self._folder, self._http = folder, httpx2.AsyncClient(timeout=30, trust_env=False)

    async def start(
        self,
        prefill_pods: int = 0,
        profile: Profile = RACK,
        hands_off: bool = False,
        serves: bool = True,
        **settings: Any,
    ) -> Site:
        urls = [await engine.start() + self.url_query for engine in self.engines]
        fleet = replace(
            wrapping(urls, profile, prefill_pods, hands_off), **{"tenants": TENANTS[:1]} | settings
        )
        config = ClusterConfig(fleet, b"secret", TOKENIZER.alphabet)
        members = {name: Member(name, role, region, 1) for name, role, region in starting_nodes(fleet)}
        await self._start_recorder(config, members)
        for name, me in members.items():
            io = LoopIO(me, self.nodes, self.store)
            if me.role == "scheduler":
                node = Scheduler(io, config)
                api_server = ApiServer(node, records := self._records_of(node))
                ignore_saturation(api_server)
                url = await api_server.start("127.0.0.1", 0)
                self.sites.append(Site(node, api_server, url, self._http, records))
            else:
                (disk := self._folder / name).mkdir(exist_ok=True)
                served_name = self.engines[len(self.pods)].served_name
                pods_config = dataclasses.replace(config, pod_model=model_of_engine(config, served_name))
                self.pods.append(
                    node := VllmPod(io, pods_config, engine_urls(fleet)[name], disk, self.launched_ms)
                )
            self.nodes[name] = node
        for node in self.nodes.values():
            node.on_members(members)
            node.start()
        self._tasks += [asyncio.create_task(pod.engine.watch(pod.reporter.send_status)) for pod in self.pods]
        await eventually(lambda: not any(pod.engine.fault.endswith(UNJUDGED) for pod in self.pods))
        if serves:
            await eventually(lambda: all(site.core.pool.availability.has_pods() for site in self.sites))
            await eventually(lambda: all(site.core.pool.cluster_state.models.named for site in self.sites))
        return self.sites[0]

    async def _start_recorder(self, config: ClusterConfig, members: dict[str, Member]) -> None:
        me = Member(RECORDER, "link", config.fleet.regions[0].name, 1)
        node = self.nodes[RECORDER] = Node(LoopIO(me, self.nodes), config)
        node.on_members(members)
        records = self._records_of(node)
        await eventually(lambda: records.recorder.is_caught_up)
        every = set(range(PARTITIONS))
        settling = keep_settling(records.log, records.usage_table, lambda: every, Progress(), Pace(0.05, 0.1))
        self._tasks.append(asyncio.create_task(settling))

    def _records_of(self, node: Node) -> Records:
        async def trip() -> None:
            await asyncio.sleep(0)
            if me.name in self.without_store or me.name not in self.nodes:
                raise StoreAway

        me, disk = node.io.me, MemoryDisk(Platter(sync_s=0), lambda: True)
        log, table = MemoryLog(self.log, trip), memory.MemoryTable(self.log, trip)
        with patch(
            "lanternfall.records.service.planned_trios", return_value=[Trio(me.region, (RECORDER,), ())]
        ):
            records = Records(node, log, table, lambda _: disk, clock=self.clock, slots=memory.MemorySlots())
        self._tasks.append(asyncio.create_task(records.run()))
        return records

    async def close(self) -> None:
        self.nodes.clear()
        await self._http.aclose()
        for site in self.sites:
            site.api_server.acceptor.close()
            site.api_server.streams.counter.close()
            self._tasks += site.api_server._background_tasks
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        for engine in self.engines:
            await engine.runner.cleanup()

    def set_all(self, **settings: Any) -> None:
        for engine in self.engines:
            vars(engine).update(settings)

    @property
    def calls(self) -> list[dict[str, Any]]:
        return [call for engine in self.engines for call in engine.calls]


async def see_the_whole_lease(meter: LeaseMeter) -> None:
    """In place of half a minute's wait."""
    meter.seen_s = leases.LEASE_S


@pytest.fixture
async def rig(tmp_path, monkeypatch) -> AsyncIterator[Rig]:
    monkeypatch.setattr(health, "CHECK_INTERVAL_S", 0.05)
    monkeypatch.setattr(LeaseMeter, "_time_an_export", see_the_whole_lease)
    monkeypatch.setattr(launch, "of_server_at", lambda *_: Launch())  # These engines have no process.
    rig = Rig(tmp_path)
    yield rig
    await rig.close()


def cached_tokens(heard: Heard) -> int | None:
    return heard.events[-2]["usage"]["prompt_tokens_details"]["cached_tokens"]


async def test_sampling_reaches_the_base_model_and_what_was_left_out_stays_out(rig):
    site = await rig.start()
    assert (await site.run(completion(**SAMPLED))).tokens == reply_to(completion(**SAMPLED))
    unseeded = [
        await site.run(completion(repetition_penalty=1, min_tokens=3, seed=seed)) for seed in (None, -1)
    ]
    assert unseeded[0].tokens != unseeded[1].tokens
    calls = [call for call in rig.calls if call["seed"] != 7]
    assert [(call["repetition_penalty"], call["min_tokens"], "temperature" in call) for call in calls] == [
        (1, 3, False)
    ] * 2
    assert min(call["seed"] for call in calls) >= 0
    assert len((await site.run(completion(None))).tokens) == 16
    for name, value in (("use_beam_search", True), ("sim_output_tokens", 3), ("prompt_logprobs", 0)):
        assert (await site.open(completion(**{name: value}))).response.json()["error"]["param"] == name


@pytest.mark.parametrize("settings", [{"temperature": 0}, SAMPLED])
async def test_a_reply_is_made_again_from_its_prompt(rig, settings):
    site = await rig.start()
    await eventually(lambda: len(site.core.pool.cluster_state.local.decoders) == 2)
    rig.set_all(breaks_after=8)
    heard = await site.run(completion(15, **settings))
    assert (heard.tokens, heard.ending) == (reply_to(completion(15, **settings)), "length")
    assert [len(call["prompt"]) for call in rig.calls] == [3, 3, 3]  # Each engine fails once.


async def test_a_reply_that_comes_out_differently_ends_with_an_error_and_adds_nothing(rig):
    site = await rig.start()
    rig.set_all(token_s=0.01, breaks_after=30)
    heard = await (await site.open(completion(60, **SAMPLED))).until(lambda heard: heard.tokens)
    rig.set_all(quirk=1)
    await heard.until()
    assert (heard.tokens, heard.ending) == (reply_to(completion(30, **SAMPLED)), "resume_mismatch")


async def test_making_a_reply_again_may_take_longer_than_a_scheduler_waits_for_a_token(rig):
    site = await rig.start()
    rig.set_all(token_s=0.001, breaks_after=100)
    heard = await (await site.open(completion(101, **SAMPLED))).until(lambda heard: heard.tokens)
    spare = next(engine for engine in rig.engines if not engine.calls)
    spare.token_s, spare.breaks_after = 0.03, None
    await heard.until()
    assert (heard.tokens, len(rig.calls)) == (reply_to(completion(101, **SAMPLED)), 2)


async def test_the_seed_survives_the_loss_of_both_scheduler_and_pod(rig):
    first = await rig.start()
    rig.set_all(token_s=0.01)
    heard = await (await first.open(completion(60))).until(lambda heard: len(heard.tokens) > 2)
    (call,), (event_id, count) = rig.calls, heard.marks[-1]
    del rig.nodes[first.core.io.me.name], rig.nodes[rig.pods[bool(rig.engines[1].calls)].io.me.name]
    resumed = await rig.sites[1].run(completion(60), last_event_id=event_id)
    assert (heard.tokens[:count] + resumed.tokens, len(rig.calls)) == (reply_to(call), 2)
    changed = await rig.sites[1].open(completion(60, temperature=0.5), last_event_id=event_id)
    assert changed.response.json()["error"]["code"] == "invalid_event_id"


async def test_the_engines_window_is_known_before_any_engine_is_called(rig):
    site, long = await rig.start(), [5] * WINDOW_TOKENS

    async def refusal_of(body: dict[str, Any]) -> tuple[int, str, str]:
        response = (await site.open(body)).response
        return response.status_code, response.json()["error"]["code"], response.json()["error"]["param"]

    assert await refusal_of(completion(prompt=long)) == (400, "context_length_exceeded", "prompt")
    assert await refusal_of(completion(WINDOW_TOKENS + 1)) == (400, "context_length_exceeded", "max_tokens")
    models = await site.http.get(f"{site.url}/v1/models", headers={"Authorization": "Bearer ada"})
    # As if it had not heard from the pods yet.
    site.api_server._models._engine_window_tokens = lambda model: 128_000
    assert await refusal_of(completion(prompt=long)) == (400, "context_length_exceeded", "prompt")
    assert (models.json()["data"][0]["max_model_len"], rig.calls) == (WINDOW_TOKENS, [])
    to_the_brim = await site.run(completion(prompt=long[3:]))
    assert (len(to_the_brim.tokens), to_the_brim.ending) == (3, "length")


async def test_a_permanent_error_is_passed_on_and_others_are_retried_a_few_times(rig, monkeypatch):
    site = await rig.start()
    for body, words in ((completion(top_p=0), "top_p must"), (completion(prompt=[100_001]), "vocabulary")):
        heard = await site.open(body | {"stream": False})
        assert (heard.response.status_code, words in heard.response.text) == (400, True)
    assert (await site.run(completion(prompt=[100_001]))).ending == "engine_rejected"
    assert len(rig.calls) == 3

    monkeypatch.setattr(dispatcher, "_ENGINE_BACKOFF_S", 0.01)
    rig.set_all(fails_with=500, calls=rig.engines[0].calls)
    rig.engines[0].calls.clear()
    response = (await site.open(completion(stream=False))).response
    assert (response.status_code, response.json()["error"]["code"]) == (502, "engine_error")
    assert "secret" not in response.text
    assert 2 <= len(rig.engines[0].calls) <= dispatcher.MAX_ENGINE_FAILURES


async def test_an_accepted_stream_that_keeps_failing_backs_off_and_then_ends(rig, monkeypatch):
    monkeypatch.setattr(dispatcher, "_ENGINE_BACKOFF_S", 0.02)
    site, clock = await rig.start(), asyncio.get_running_loop().time
    rig.set_all(token_s=0.01, breaks_after=30)
    heard = await (await site.open(completion(60))).until(lambda heard: heard.tokens)
    rig.set_all(fails_with=500)
    started_s = clock()
    await heard.until()
    assert (heard.ending, len(rig.calls)) == ("engine_error", dispatcher.MAX_ENGINE_FAILURES)
    assert clock() - started_s > 0.02 * 63 / 2


async def test_a_cache_hit_is_the_engines_own_figure_or_unknown(rig):
    site = await rig.start()
    body = completion(2, prompt=list(range(1000)), stream_options={"include_usage": True})

    async def hit_and_transport() -> tuple[int | None, str]:
        heard = await site.run(body)
        assert heard.response.headers["x-lanternfall-transport"] == "unknown"
        story = (await site.look_up(heard.id)).json()
        assert story["usage"] == heard.events[-2]["usage"]
        return cached_tokens(heard), story["transport"]

    rig.set_all(_cached=set())
    assert await hit_and_transport() == (0, "recompute")
    assert await hit_and_transport() == (896, "reuse")
    rig.set_all(_cached=set())  # The pods still believe that it is there.
    assert await hit_and_transport() == (0, "recompute")
    rig.set_all(reports_hits=False)
    assert await hit_and_transport() == (None, "unknown")
    metrics = (await site.http.get(f"{site.url}/metrics")).text
    assert 'vllm:prefix_cache_queries_total{model_name="lanternfall"} 3000.0' in metrics


async def test_engines_with_no_connector_ship_nothing_whatever_the_fleet_file_says(rig):
    site = await rig.start(prefill_pods=1)
    assert "no KV connector" in rig.pods[0].engine.fault
    assert not any(pod.load.transfers for pod in site.core.pool.cluster_state.pods.values())
    heard = await site.run(completion(prompt=list(range(1500))))
    assert (heard.ending, (await site.look_up(heard.id)).json()["transport"]) == ("length", "recompute")


async def hand_everything_off(site: Site, monkeypatch) -> None:
    await eventually(lambda: sum(pod.usable for pod in site.core.pool.cluster_state.pods.values()) == 2)
    join = Pricing.join  # The planner of recoveries has a `Pricing` of its own.
    monkeypatch.setattr(
        Pricing,
        "join",
        lambda pricing, routing, held, prefill, decode: (
            None if prefill.pod is decode else join(pricing, routing, held, prefill, decode)
        ),
    )


@pytest.mark.parametrize("more", [{}, {"logprobs": 1, "stream": False}], ids=["streamed", "whole"])
async def test_an_engine_that_cannot_fetch_a_hand_off_computes_the_prompt(rig, monkeypatch, more):
    rig.set_all(has_connector=True, can_fetch=False)
    site, body = await rig.start(prefill_pods=1), completion(prompt=list(range(250)), **SAMPLED)
    await hand_everything_off(site, monkeypatch)
    heard = await (site.open if more else site.run)(body | more)
    assert heard.response.status_code == 200
    assert (heard.response.json()["choices"][0]["token_ids"] if more else heard.tokens) == reply_to(body)


async def test_a_sampled_reply_is_made_again_through_a_hand_off_of_its_prompt_alone(rig, monkeypatch):
    rig.set_all(has_connector=True)
    site, body = await rig.start(prefill_pods=1), completion(prompt=list(range(250)), **SAMPLED)
    await hand_everything_off(site, monkeypatch)
    rig.engines[1].breaks_after = 10
    heard = await site.run(body)
    assert (heard.tokens, heard.response.headers["x-lanternfall-transport"]) == (reply_to(body), "ship")
    assert [len(call["prompt"]) for call in rig.calls] == [250] * 4


@pytest.mark.parametrize("host_memory_bytes", [0, 2**40])
@pytest.mark.parametrize("more", [{}, {"logprobs": 1, "stream": False}], ids=["streamed", "whole"])
async def test_advice_not_to_offload_goes_with_each_request_if_there_is_host_memory(
    rig, monkeypatch, host_memory_bytes, more
):
    open_plainly = RemoteEngine.open

    def open_with_advice(engine: RemoteEngine, *args: Any, **options: Any) -> Any:
        engine.skip_offload(sequence := open_plainly(engine, *args, **options))
        return sequence

    monkeypatch.setattr(RemoteEngine, "open", open_with_advice)
    rig.set_all(has_connector=True)
    site = await rig.start(prefill_pods=1, profile=replace(RACK, host_memory_bytes=host_memory_bytes))
    await hand_everything_off(site, monkeypatch)
    heard = await (site.open if more else site.run)(completion(prompt=list(range(250)), **more))
    params = [call.get("kv_transfer_params", {}) for call in rig.calls]
    assert (heard.response.status_code, params[0]["do_remote_decode"], params[1]["prompt_tokens"]) == (
        200,
        True,
        250,
    )
    assert {each.get("max_offload_tokens") for each in params} == {0 if host_memory_bytes else None}


async def test_a_pod_whose_engine_passes_its_health_check_but_makes_no_token_says_so(rig, monkeypatch):
    site = await rig.start()
    monkeypatch.setattr(health, "QUIET_S", 0.05)
    monkeypatch.setattr(health, "HUNG_S", 0.2)
    rig.engines[0].is_hung = True
    seen = site.core.pool.cluster_state.pods
    await eventually(
        lambda: "no token" in seen["us-east-pod-0"].load.fault and not seen["us-east-pod-0"].usable
    )
    rig.engines[0].is_hung = False
    await eventually(lambda: seen["us-east-pod-0"].usable)


async def test_a_long_sampled_prompt_does_not_kill_a_cpu_engine(rig):
    site = await rig.start()
    body = completion(3, prompt=list(range(3000)), stream_options={"include_usage": True}, **SAMPLED)
    heard = await site.run(body)
    assert (heard.tokens, cached_tokens(heard)) == (reply_to(body), 0)


DEVICES = {
    "vLLM's CPU build": ("", CPU_CONFIG, True),
    "a GPU with its memory in bytes": ("", GPU_CONFIG.replace("None", "1073741824"), False),
    "a GPU whose kernel wants large blocks": ("", GPU_CONFIG.replace("16", "128"), False),
    "a GPU that was asked for both": ("", CPU_CONFIG.replace("False", "True"), False),
    "named a GPU": ("?device=gpu", CPU_CONFIG, False),
    "named a CPU": ("?device=cpu", GPU_CONFIG, True),
}


@pytest.mark.parametrize(("query", "cache_config", "is_guarded"), DEVICES.values(), ids=DEVICES)
async def test_only_a_cpu_engine_is_guarded(rig, query, cache_config, is_guarded):
    del rig.engines[1]
    rig.url_query = query
    rig.set_all(cache_config=cache_config, adapter_slots=1)
    site = await rig.start(adapters=("adapter",))
    assert (await site.run(completion(3, prompt=list(range(2000)), **SAMPLED))).ending == "length"
    greedy_prefills = [call for call in rig.calls if len(call["prompt"]) == 1921 and "seed" not in call]
    with_adapter = (await site.open(completion(model="adapter", stream=False))).response
    assert (len(greedy_prefills), with_adapter.status_code) == ((1, 502) if is_guarded else (0, 200))


async def test_a_short_request_is_sent_between_two_chunks_of_a_long_prompt(rig):
    del rig.engines[1]
    site, long = await rig.start(profile=SERVER), completion(2, prompt=list(range(4000)))
    rig.set_all(prefill_s=0.1)
    running = asyncio.create_task(site.run(long))
    await eventually(lambda: rig.calls)
    assert (await site.run(completion(1))).ending == "length"
    assert (await running).tokens == reply_to(rig.calls[-1])
    lengths = [len(call["prompt"]) for call in rig.calls]
    assert 0 < lengths.index(3) < lengths.index(4000)


async def test_prompts_enter_a_guarded_engine_in_order_and_fit_one_step_together():
    guard = PrefillGuard(STEP_TOKENS)
    leave = await guard.enter(100)
    long, short = (asyncio.create_task(guard.enter(tokens)) for tokens in (10 * STEP_TOKENS, 1))
    await asyncio.sleep(0.01)
    assert not (long.done() or short.done())
    leave(), leave()
    leave = await long
    await asyncio.sleep(0.01)
    assert not short.done()
    leave()
    await short


async def test_an_engine_with_no_prefix_cache_is_sent_no_chunks(rig):
    rig.set_all(caches_prefixes=False)
    site, long = await rig.start(profile=SERVER), completion(2, prompt=list(range(2000)), temperature=0)
    assert ((await site.run(long)).tokens, len(rig.calls)) == (reply_to(long), 1)


@pytest.mark.parametrize(("declared_blocks", "engine_blocks"), [(12, 4096), (4096, 12)])
async def test_replies_that_outgrow_the_memory_take_turns_and_stay_exact(rig, declared_blocks, engine_blocks):
    del rig.engines[1]
    rig.set_all(capacity_blocks=engine_blocks, token_s=0.001)
    profile = replace(RACK, memory_bytes=declared_blocks * 128 * RACK.kv_bytes_per_token)
    site = await rig.start(profile=profile)
    bodies = [completion(700, prompt=[first] * 100, temperature=0) for first in range(3)]
    replies = await asyncio.gather(*map(site.run, bodies))
    assert [heard.tokens for heard in replies] == list(map(reply_to, bodies))
    assert rig.engines[0].peak_blocks == 7  # Two at once would come to 14.
    assert len(rig.calls) == 3


async def test_memory_that_somebody_else_holds_in_the_engine_is_not_offered(rig, monkeypatch):
    monkeypatch.setattr(health, "SCRAPE_INTERVAL_S", 0.01)
    site = await rig.start(objectives=Objectives(admission_wait_ms=2500))
    rig.set_all(used=0.99)
    await eventually(
        lambda: all(pod.load.memory_fill > 0.98 for pod in site.core.pool.cluster_state.pods.values())
    )
    assert ((await site.open(completion())).response.status_code, rig.calls) == (429, [])
    rig.set_all(used=0.0)
    await eventually(
        lambda: not any(pod.load.memory_fill for pod in site.core.pool.cluster_state.pods.values())
    )


async def test_a_draining_pod_keeps_its_seeded_stream_and_supplies_its_prefix(rig):
    rig.set_all(has_connector=True, token_s=0.005)
    site = await rig.start(hands_off=True)
    await eventually(
        lambda: sum(pod.load.transfers for pod in site.core.pool.cluster_state.pods.values()) == 2
    )
    kept = completion(200, prompt=[1] * 1500, temperature=0)
    moving = completion(200, prompt=[2] * 1500, seed=7)
    rig.pods[1].open = False
    await eventually(lambda: not site.core.pool.cluster_state.pods["us-east-pod-1"].usable)
    await site.run(kept | {"max_tokens": 1})
    heard = await (await site.open(moving)).until(lambda heard: heard.tokens)
    rig.pods[1].open = True
    await eventually(lambda: len(site.core.pool.cluster_state.local.decoders) == 2)
    rig.pods[0].on_message("cloud", Drain(term=0, within_s=NOTICE_MIGRATIONS_S))
    assert (await heard.until()).tokens == reply_to(moving)
    assert not rig.engines[1].calls
    again = await site.run(kept | {"max_tokens": 3})
    assert again.tokens == reply_to(kept)[:3]
    fetches = [call for call in rig.engines[1].calls if "kv_transfer_params" in call]
    assert [call["prompt"][0] for call in fetches] == [1]
    assert all(call["kv_transfer_params"] == {"prompt_tokens": len(call["prompt"])} for call in fetches)


async def test_a_burst_that_idle_engines_cannot_serve_on_time_is_served_late_and_not_refused(rig):
    site = await rig.start(profile=replace(SERVER, prefill_b_ms=0.1))
    rig.set_all(token_s=0.005, prefill_s=0.04)
    bodies = [completion(20, prompt=[first] * 500, temperature=0) for first in range(12)]
    assert [heard.tokens for heard in await asyncio.gather(*map(site.run, bodies))] == list(
        map(reply_to, bodies)
    )


async def test_by_default_a_burst_of_several_seconds_waits_its_turn(rig):
    site = await rig.start(profile=replace(SERVER, prefill_b_ms=0.1))
    rig.set_all(prompt_token_s=0.0001)
    bodies = [completion(2, prompt=[first] * 1500, temperature=0) for first in range(1, 65)]
    assert [heard.tokens for heard in await asyncio.gather(*map(site.run, bodies))] == list(
        map(reply_to, bodies)
    )
