"""KV cache crosses a link between the shelves of stand-in engines, in virtual time."""

import asyncio
from pathlib import Path
from random import Random

import pytest
from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.protocol.serving import RemoteBlocks
from lanternfall_lab.emulation.fake_shelf import LAYERS, FakeShelf
from lanternfall_lab.emulation.fake_vllm import reply_to
from lanternfall_lab.fuzz.api.shelves import judge, with_a_flipped_bit
from lanternfall_lab.fuzz.api.world import TENANTS, World, engine_url
from lanternfall_lab.studies.peers.two_regions import FAR, NEAR, split_fleet
from tests.engine.vllm.test_continuing import Reader

TOKEN_S, TOKEN_BYTES, GBPS = 0.0005, 4096, 0.15  # The prompt takes 1.5 s to compute, and 1.3 s to send.
PROMPT = Random(0).choices(range(1000, 5000), k=3000)
BODY = {"prompt": PROMPT, "max_tokens": 8, "temperature": 0}
PROFILE = Profile(lanes=1, kv_bytes_per_token=TOKEN_BYTES, memory_bytes=2**30, prefill_b_ms=1000 * TOKEN_S)
FAR_POD, NEAR_POD = f"{FAR}-pod-0", f"{NEAR}-pod-0"


@pytest.fixture
def world(tmp_path):
    fleet = split_fleet([engine_url(0), engine_url(1)], Path(), PROFILE, GBPS)
    far, near = fleet.regions
    regions = replace(far, geo="abroad"), replace(near, geo="home")
    world = World(1, replace(fleet, tokenizer=None, tenants=TENANTS, regions=regions), repeats=True)
    for engine in world.engines:
        engine.has_plugin, engine.prompt_token_s, engine.reply_to = True, TOKEN_S, reply_to
        engine.shelf = FakeShelf(tmp_path, page_bytes=128 * TOKEN_BYTES // LAYERS)
    return world


def serve(world, body=BODY, meanwhile=None, before=None):
    """Checks the reply. Returns its record, and the time to its first token."""

    async def story(_):
        await asyncio.sleep(20)  # Until the gate has measured its link.
        if before:
            await before()
        began_s, reader = world.witness.now_s(), Reader(world, body, scheduler=1)
        if meanwhile:
            await asyncio.sleep(1)
            await meanwhile()
        await reader.task
        assert reader.reply["token_ids"] == reply_to(BODY)
        await asyncio.sleep(10)
        assert not list(judge([each.shelf for each in world.engines if each.shelf]))
        assert not world.emulation.limit_violations
        return await reader.look_up(), reader.times_s[0] - began_s

    return world.run(story)


def test_layers_cross_while_the_prompt_is_computed(world):
    record, first_token_s = serve(world)
    assert (record["transport"], record["prefill_pod"]) == ("stream", FAR_POD)
    assert world.engines[1].shelf.loaded_tokens == 3000 // 128 * 128
    assert first_token_s < 2.3
    assert max(len(call["prompt"]) for call in world.engines[0].calls) == 3000 // 128 * 128 + 1


def test_each_message_has_exactly_the_bytes_that_its_credit_was_for(world):
    parcels = []
    world.tamper = lambda message: parcels.append(message) or message
    serve(world)
    sizes = [(len(each.data), each.charged_bytes) for each in parcels if isinstance(each, RemoteBlocks)]
    assert sizes
    assert all(real == charged for real, charged in sizes)


def test_an_engine_that_rejects_the_file_computes_the_prompt_and_says_so(world):
    async def change_its_layout():
        world.engines[1].shelf.layout = "another"

    record, _ = serve(world, meanwhile=change_its_layout)
    assert (record["transport"], world.engines[1].shelf.loaded_tokens) == ("recompute", 0)


async def flip_bits(world):
    world.tamper = lambda message: with_a_flipped_bit(message, world.rng)


async def collapse(world):
    world.cluster.network.set_capacity(FAR, NEAR, GBPS / 25)


async def kill_the_sender(world):
    world.kill(FAR_POD)
    await world.restart(FAR_POD)


async def kill_its_engine(world):
    world.engines[0].is_dead = True


@pytest.mark.parametrize("fault", [flip_bits, collapse, kill_the_sender, kill_its_engine])
def test_a_fault_in_mid_transfer_costs_a_recompute(world, fault):
    record, _ = serve(world, meanwhile=lambda: fault(world))
    assert world.engines[0].prefilled_tokens
    assert (record["prefill_pod"], world.engines[1].shelf.loaded_tokens) == (NEAR_POD, 0)


UNABLE = {
    "a stock engine": lambda engine: setattr(engine, "shelf", None),
    "another layout": lambda engine: setattr(engine.shelf, "layout", "another"),
    "a small shelf": lambda engine: setattr(engine.shelf, "capacity_bytes", 10**6),
    "a shelf on another machine": lambda engine: setattr(engine.shelf, "folder", engine.shelf.folder / "x"),
}


@pytest.mark.parametrize("end", [0, 1], ids=["sender", "receiver"])
@pytest.mark.parametrize("spoil", UNABLE.values(), ids=UNABLE)
def test_nothing_is_computed_or_sent_for_an_end_that_is_unable(world, spoil, end):
    spoil(world.engines[end])
    record, _ = serve(world)
    assert (record["transport"], world.engines[0].prefilled_tokens) == ("recompute", 0)


@pytest.mark.parametrize("end", [0, 1], ids=["sender", "receiver"])
def test_a_shelf_that_was_full_when_it_was_tried_is_used_once_it_has_room(world, end):
    shelf = world.engines[end].shelf
    shelf.save = lambda *_: None

    async def make_room():
        del shelf.save
        await asyncio.sleep(40)

    record, _ = serve(world, before=make_room)
    assert (record["transport"], record["prefill_pod"]) == ("stream", FAR_POD)


def test_a_bound_request_is_not_prefilled_abroad(world):
    record, _ = serve(world, BODY | {"inference_geo": "home"})
    assert (record["transport"], world.engines[0].calls) == ("recompute", [])
