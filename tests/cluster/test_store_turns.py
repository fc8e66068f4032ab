"""Who goes first when several store nodes are waiting. The peers here only say what they are."""

import asyncio
import math
import time
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path

import pytest

from lanternfall.cluster.ports import FreePorts
from lanternfall.cluster.setup import LOOPBACK
from lanternfall.cluster.store import admission
from lanternfall.cluster.store.admission import Word, goes_first, make_sound
from lanternfall.cluster.store.disk import Standing, examine, note_learning, seal, standing_of
from lanternfall.cluster.store.server import StoreSite

SOUND, BLANK = Word(Standing.SOUND, math.inf), Word(Standing.BLANK)
LEARNING = Word(Standing.BLANK, is_learning=True)
MONDAY, TUESDAY, FRIDAY = (Word(Standing.OLD, day) for day in (1.0, 2.0, 5.0))

TURNS = {
    "the stalest of three waits": ([MONDAY, TUESDAY, FRIDAY], [False, True, True]),
    "the stalest waits beside one that runs": ([MONDAY, TUESDAY, SOUND], [False, True]),
    "an old disk waits for two that run": ([FRIDAY, SOUND, SOUND], [False]),
    "a blank disk waits for two that run": ([BLANK, SOUND, SOUND], [False]),
    "old goes before blank": ([MONDAY, BLANK, SOUND], [True, False]),
    "the only old disk goes before two blank": ([MONDAY, BLANK, BLANK], [True, False, False]),
    "old waits for a learner to stop": ([MONDAY, LEARNING, SOUND], [False]),
    "two blank disks learn together": ([BLANK, LEARNING, SOUND], [True, True]),
    "three blank disks found a store": ([BLANK, BLANK, BLANK], [True, True, True]),
}


@pytest.mark.parametrize(("nodes", "expected"), TURNS.values(), ids=TURNS)
def test_turns(nodes, expected):
    assert [goes_first(nodes[n], nodes[:n] + nodes[n + 1 :]) for n in range(len(expected))] == expected


def test_a_copy_is_dated_by_its_seal_however_new_its_files(tmp_path):
    seal(tmp_path)
    (tmp_path / "sealed").write_text("1000.0")
    assert examine(tmp_path) == (Standing.OLD, 1000.0)


@asynccontextmanager
async def waiting(disk: Path, me: Word, peers: list[Word]) -> AsyncIterator[Callable]:
    """Gives a function that waits until the node has heard its peers several times more, or is admitted."""
    ports, asked = FreePorts(LOOPBACK), [0]
    taken = [ports.take() for _ in range(6)]
    places = [f"{LOOPBACK}:{port}" for port in taken]

    def greet(_: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        peer = peers[taken.index(writer.get_extra_info("sockname")[1]) - 1]
        writer.write(bytes(peer))
        writer.close()
        asked[0] += 1

    async def has_listened() -> None:
        enough = asked[0] + 16
        await until(lambda: asked[0] > enough or admitting.done())

    async with AsyncExitStack() as stack:
        for port in taken[1:3]:
            await stack.enter_async_context(await asyncio.start_server(greet, LOOPBACK, port))
        site = StoreSite("store", 0, places[:3], places[3:], LOOPBACK, taken[0], taken[3], disk, b"secret")
        admitting = asyncio.create_task(make_sound(site, me))
        try:
            yield has_listened
        finally:
            admitting.cancel()
            await asyncio.wait([admitting])


async def until(condition: Callable[[], bool]) -> None:
    give_up_at_s = time.monotonic() + 45
    while not condition():
        assert time.monotonic() < give_up_at_s, "it never happened"
        await asyncio.sleep(0.02)


async def test_a_restored_node_is_not_let_in_together_with_one_that_was_down_for_long(tmp_path):
    peers = [SOUND, FRIDAY]
    async with waiting(tmp_path, TUESDAY, peers) as has_listened:
        await has_listened()
        assert standing_of(tmp_path) == Standing.BLANK
        peers[1] = MONDAY
        await until(lambda: (tmp_path / "sealed").exists())


@pytest.mark.live
async def test_a_blank_node_stops_learning_while_a_peer_is_old(tmp_path):
    me, peers = Word(Standing.BLANK), [SOUND, BLANK]
    async with waiting(tmp_path, me, peers) as has_listened:
        await until((tmp_path / "jetstream").exists)
        assert Word.parse(bytes(me)) == LEARNING
        peers[1] = MONDAY
        await until(lambda: not me.is_learning)
        await has_listened()
        assert not me.is_learning


@pytest.mark.live
@pytest.mark.parametrize("began_empty", [True, False])
async def test_a_founder_that_gets_nowhere_sets_aside_only_what_it_was_learning(
    tmp_path, monkeypatch, began_empty
):
    monkeypatch.setattr(admission, "_FOUNDING_S", 0.3)
    if began_empty:
        note_learning(tmp_path)
    (tmp_path / "jetstream").mkdir()
    (tmp_path / "jetstream/data").touch()
    note_learning(tmp_path)
    async with waiting(tmp_path, Word(Standing.BLANK), [BLANK, BLANK]) as has_listened:
        await has_listened()
        await until(lambda: (tmp_path / "jetstream/data").exists() != began_empty)
    assert len(list(tmp_path.glob("half-learned-*/data"))) == began_empty
