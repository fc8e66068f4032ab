"""Agents that drive one engine, as discovery's do at a hand-over, divide its memory. This runs in virtual time."""

import asyncio

import pytest
from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.protocol.tokens import BLOCK_TOKENS
from lanternfall_lab.emulation.fake_vllm import reply_to
from lanternfall_lab.fuzz.api.world import World, engine_url, fleet_of_engines
from tests.engine.vllm.test_moves import GREEDY, TOKEN_S, TOKENS, Reader, busiest, replies_asked

BLOCKS = 80  # A reader needs seven or eight.


class Site:
    """All the agents drive the first engine. What they have promised together is added up every 20 ms."""

    def __init__(
        self, agents: int, query: str = "?shared=uid", seed: int = 1, hands_off: bool = False
    ) -> None:
        profile = Profile(decode_d_ms=1000 * TOKEN_S)
        profile = replace(profile, memory_bytes=BLOCKS * BLOCK_TOKENS * profile.kv_bytes_per_token)
        fleet = fleet_of_engines(profile, hands_off=hands_off)
        region = replace(fleet.regions[0], decode_pods=agents, engines=(engine_url(0) + query,) * agents)
        self.world = World(seed, replace(fleet, regions=(region,), tenants=fleet.tenants[:1]))
        self.world.engines[0].reply_to, self.world.engines[0].token_s = reply_to, TOKEN_S
        self.most_blocks = 0
        self._readers = 0

    def run(self, story) -> None:
        async def watched(world: World) -> None:
            task = asyncio.create_task(story(world))
            while not task.done():
                self.most_blocks = max(
                    self.most_blocks, sum(each.reserved_blocks for each in self._accounts())
                )
                await asyncio.sleep(0.02)
            await task

        self.world.run(watched)

    def _accounts(self) -> list:
        return [node.engine.memory for name, node in self.world.nodes.items() if name in self.world.pods]

    def shares(self) -> list[int]:
        return [each.share_percent for each in self._accounts()]

    def read(self, count: int, options: dict = GREEDY) -> list[Reader]:
        self._readers += count
        return [Reader(self.world, options, n % 14) for n in range(self._readers - count, self._readers)]


@pytest.mark.parametrize(("query", "overbooks"), [("?shared=uid", False), ("", True)])
def test_a_new_agent_serves_from_what_a_draining_one_frees(query, overbooks):
    site = Site(2, query)

    async def story(world: World) -> None:
        old, new = world.pods
        world.kill(new)
        await asyncio.sleep(40)
        assert site.shares() == [100]
        first = site.read(10)
        await asyncio.sleep(2)
        assert all(reader.tokens for reader in first)
        await world.restart(new)
        await asyncio.sleep(6)
        site.read(10)
        await world.stop_pod(old, 60)
        assert {(reader.ending, len(reader.tokens)) for reader in first} == {("length", TOKENS)}
        await asyncio.sleep(3)
        assert site.shares()[0] >= 50
        await asyncio.sleep(40)
        assert site.shares() == [100]

    site.run(story)
    assert (site.most_blocks > BLOCKS) == overbooks


def test_no_request_waits_while_an_engine_with_room_changes_hands():
    site = Site(2, hands_off=True)

    async def story(world: World) -> None:
        (moving,) = site.read(1, GREEDY)
        await asyncio.sleep(0.5)
        stopping = asyncio.create_task(world.stop_pod(busiest(world), 60))
        for _ in range(20):
            (reader,) = site.read(1, {"max_tokens": 5})
            await asyncio.sleep(0.5)
            assert reader.ending == "length"
        assert stopping.done() and not moving.ending
        assert len(replies_asked(world)[-1]["prompt"]) == 2 * BLOCK_TOKENS + 1

    site.run(story)


@pytest.mark.parametrize("options", [{}, {"seed": 7}])
def test_prompts_of_two_agents_kill_no_cpu_engine(options):
    site = Site(2)
    site.world.engines[0].prefill_s = 0.2

    async def story(world: World) -> None:
        prompts = [[int(token)] * 1500 for token in world.alphabet[:4]]
        readers = [Reader(world, options | {"prompt": each, "max_tokens": 5}) for each in prompts]
        await asyncio.wait([reader.task for reader in readers], timeout=10)
        assert not world.engines[0].is_dead
        assert options or [reader.ending for reader in readers] == ["length"] * 4
        await world.stop_pod(world.pods[0], 60)
        await asyncio.wait([reader.task for reader in readers], timeout=30)
        assert [reader.ending for reader in readers] == ["length"] * 4

    site.run(story)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It had no seed, so it cannot be made again.")
def test_a_sampled_passthrough_on_a_cpu_engine_outlives_one_of_two_agents():
    site = Site(2)
    engine = site.world.engines[0]
    engine.repeats_itself = True
    engine.reply_to = lambda body, quirk: reply_to({"seed": len(engine.calls)} | body, quirk)

    async def story(world: World) -> None:
        (reader,) = site.read(1, {"presence_penalty": 0.5})
        await asyncio.sleep(2)
        world.kill(busiest(world))
        await reader.task
        assert reader.ending == "length"

    site.run(story)


def test_without_the_store_each_agent_keeps_its_share():
    site = Site(2)

    async def story(world: World) -> None:
        world.cluster.store.down = set(world.cluster.store.regions)
        await asyncio.sleep(60)
        readers = site.read(8)
        await asyncio.sleep(3)
        assert site.shares() == [50, 50] and all(reader.tokens for reader in readers)

    site.run(story)


def test_an_agent_that_is_cut_off_from_the_store_keeps_its_claim_until_it_is_gone():
    site = Site(2)
    site.world.engines[0].times_calls = True

    async def story(world: World) -> None:
        far, near = [world.nodes[name] for name in world.pods]
        far.io.store.read = lambda _, then: then(None)
        near._share._is_member = lambda name: name != far.io.me.name
        await asyncio.sleep(60)
        assert site.shares() == [50, 50]
        world.kill(far.io.me.name)
        await asyncio.sleep(20)
        assert site.shares() == [100]

    site.run(story)


@pytest.mark.parametrize("reads_the_store", [True, False])
def test_an_agent_that_wakes_promises_nothing_from_a_claim_that_has_lapsed(reads_the_store):
    site = Site(2)
    site.world.engines[0].times_calls = True

    async def story(world: World) -> None:
        far, near = world.pods
        site.read(8)
        await asyncio.sleep(1)
        world.host(far).pause()
        world.nodes[near]._share._is_member = lambda name: name != far
        await asyncio.sleep(20)
        assert site.shares()[1] == 100
        site.read(10)
        await asyncio.sleep(1)
        if not reads_the_store:
            world.nodes[far].io.store.read = lambda _, then: then(None)
        world.host(far).wake()
        site.most_blocks = 0
        assert site.shares() == [0, 100]
        site.read(10)
        await asyncio.sleep(10)
        assert sum(site.shares()) <= 100

    site.run(story)
    assert BLOCKS / 2 < site.most_blocks <= BLOCKS


@pytest.mark.parametrize("is_store_away", [False, True])
def test_an_agent_that_wakes_with_its_claim_intact_serves_again(is_store_away):
    site = Site(1)
    site.world.engines[0].times_calls = True

    async def story(world: World) -> None:
        world.cluster.store.down = set(world.cluster.store.regions) if is_store_away else set()
        world.host(world.pods[0]).pause()
        await asyncio.sleep(12)
        world.host(world.pods[0]).wake()
        await asyncio.sleep(5 if is_store_away else 2)
        assert site.shares() == [100]

    site.run(story)


def test_so_does_one_that_first_reads_an_answer_from_before_the_store_went():
    site = Site(1)

    async def story(world: World) -> None:
        (pod,), entries = world.pods, []
        share = world.nodes[pod]._share
        share._io.store.read(share._key, entries.append)
        await asyncio.sleep(1)
        world.cluster.store.down = set(world.cluster.store.regions)
        share.on_waking()
        share._on_read(*entries)
        await asyncio.sleep(10)
        assert site.shares() == [100]

    site.run(story)


@pytest.mark.parametrize("seed", range(2))
def test_agents_that_come_and_go_under_a_flood_never_promise_more_than_the_engine_has(seed):
    site = Site(3, seed=seed)

    async def story(world: World) -> None:
        store, rng = world.cluster.store, world.rng
        for _ in range(12):
            site.read(6)
            pod = rng.choice(world.pods)
            store.down = set(store.regions) if rng.random() < 0.2 else set()
            if pod not in world.nodes:
                await world.restart(pod)
            elif rng.random() < 0.2:
                world.kill(pod)
            elif rng.random() < 0.2:
                await world.stop_pod(pod, 5)
            await asyncio.sleep(rng.uniform(0, 10))

    site.run(story)
    assert BLOCKS / 2 < site.most_blocks <= BLOCKS
