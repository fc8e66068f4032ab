"""Resumes that arrive before the end of their earlier connection is on record. In virtual time."""

import asyncio

import pytest

from tests.api.transcripts.recording import TOKEN_S, Story, record
from tests.api.transcripts.stories import LONG


@pytest.mark.parametrize("seed", range(12))
def test_a_resume_that_claims_its_attempt_twice_does_not_supersede_itself(seed):
    """It claims again once the records show how much was sent. Either claim may be the slower to reach the pod."""

    async def tell(stage):
        first = await stage.post(*LONG, x_resumable=1).read(1)
        await asyncio.sleep(TOKEN_S / 6)
        first.exchange.hang_up()
        await stage.post(*LONG, scheduler=1, last_event_id=first.event_ids[-1]).read()

    transcript = record(Story(tell, "varying"), seed)
    assert "superseded" not in transcript and "data: [DONE]" in transcript
    assert "ending=completed" in transcript
