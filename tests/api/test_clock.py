"""Schedulers whose wall clocks disagree."""

import asyncio
import time

import pytest

from lanternfall.api import ids
from lanternfall.protocol.messages import TellTime
from tests.api.rig import completion, eventually


@pytest.mark.parametrize("skew_s", [120, -120])
async def test_a_resume_at_a_scheduler_with_a_wrong_clock_keeps_its_deadline(rig, monkeypatch, skew_s):
    first, _ = await rig.start("a"), await rig.start("b")
    event_id = (await first.run(completion(), x_deadline_ms="30000")).marks[1][0]
    await asyncio.sleep(0.5)  # Which the event id cannot know about.
    monkeypatch.setattr(ids, "_own_epoch_s", lambda: time.time() + skew_s - time.monotonic())
    skewed = await rig.start("c")
    await eventually(lambda: skewed.api_server._clock.has_heard_most)
    assert (await skewed.run(completion(), last_event_id=event_id)).ending == "length"
    assert skewed.core.last.deadline_s == pytest.approx(first.core.last.deadline_s, abs=0.3)


async def test_answers_that_lay_unread_do_not_move_the_clock(site):
    for name in "bc":
        site.core.on_message(name, TellTime(time.monotonic() - 25, time.time() - 25))
    assert site.api_server._clock.now_s() == pytest.approx(time.time(), abs=1)
