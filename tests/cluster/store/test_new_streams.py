"""A node that waits is never kept out by a stream that is still being made, which may need its vote."""

import asyncio
from itertools import count
from unittest.mock import Mock

import pytest

from lanternfall.cluster.store import queries


def answer_with(monkeypatch, names):
    """Only `old` ever commits. `names` is told the number of the question, and whether it is about the unopened."""
    questions = count()

    async def ask_leader(_, subject, body):
        await asyncio.sleep(0)
        if subject.endswith(".NAMES"):
            return {"streams": names(next(questions), bool(body))}
        return {} if subject.endswith(".old") else await asyncio.Event().wait()

    monkeypatch.setattr(queries, "_ask_leader", ask_leader)
    monkeypatch.setattr(queries, "TIMEOUT_S", 0.01)


@pytest.mark.parametrize("made_at", range(3))
async def test_a_stream_that_is_made_during_a_listing_does_not_pass_for_open(monkeypatch, made_at):
    answer_with(monkeypatch, lambda n, unopened: ["old"] * (not unopened) + ["new"] * (n >= made_at))
    assert await queries.list_streams(Mock()) == {"old"}


@pytest.mark.parametrize("stale", range(4))
async def test_a_stale_answer_keeps_no_node_waiting(monkeypatch, stale):
    answer_with(monkeypatch, lambda n, unopened: ["old"] * (not unopened) + ["new"] * (n != stale))
    async with asyncio.timeout(10):
        assert await queries.commit_to_all(Mock(), print) == {"old"}
