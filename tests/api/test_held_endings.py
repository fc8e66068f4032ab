"""What a call hears while its open or its ending waits for the record."""

import asyncio
import time
from itertools import pairwise

import pytest

from tests.api.rig import FAR, HOME, completion, eventually
from tests.api.test_front import BODIES, outline
from tests.api.test_record_safety import ONE, SEVERAL, held, stall
from tests.api.test_record_safety import patient as patient

pytestmark = pytest.mark.virtual_time


@pytest.mark.parametrize("route", ["messages", "responses"])
@pytest.mark.parametrize("tokens", [6, 7])
async def test_a_stream_has_an_event_every_5_s_until_its_ending_is_written(rig, patient, route, tokens):
    site, other = await rig.start(stepping=True), await rig.start("b")
    limit = "max_tokens" if route == "messages" else "max_output_tokens"
    body, path = BODIES[route] | {"stream": True, limit: 7}, f"/v1/{route}"
    heard = await site.open(body, path=path)
    thaw = stall(rig, HOME, FAR)
    site.core.emit(tokens)
    await eventually(lambda: held(site) or tokens < 7)
    times_s = [time.monotonic()]
    await heard.until(lambda heard: b"keep-alive" in heard.raw)
    for wanted in range(len(heard.events) + 1, len(heard.events) + 4):
        await heard.until(
            lambda heard, n=wanted: len(heard.events) == n or time.monotonic() > times_s[-1] + 6
        )
        times_s.append(time.monotonic())
    assert all(4 < later_s - at_s <= 5 for at_s, later_s in pairwise(times_s))

    before, last_id = heard.raw, heard.marks[-1][0]
    thaw()
    site.core.emit(1)
    whole = await other.run(body, path=path)
    resumed = await other.run(body, path=path, last_event_id=last_id)
    for raw in (await heard.until()).raw, before + b"\n" + resumed.raw:
        assert outline(_without_ids(raw)) == outline(_without_ids(whole.raw))


def _without_ids(raw):
    return b"\n".join([line for line in raw.split(b"\n") if not line.startswith(b"id:")])


async def test_the_error_for_an_unsaved_completion_leaves_time_for_a_resume(rig):
    site, began_s = await rig.start(stepping=True), time.monotonic()
    heard = await site.open(completion(7), x_deadline_ms="20000")
    stall(rig, HOME, FAR)
    site.core.emit(7)
    assert (await heard.until()).ending == "deadline_exceeded"
    assert began_s + 20 - time.monotonic() == pytest.approx(1.25, abs=0.3)


async def test_a_resume_that_has_every_token_hears_an_error_with_time_for_it_to_arrive(rig):
    site, began_s = await rig.start(), time.monotonic()
    heard = await site.run(completion(7), x_deadline_ms="4000")
    stall(rig, HOME, FAR)
    await asyncio.sleep(began_s + 3.6 - time.monotonic())
    assert (await site.run(completion(7), last_event_id=heard.marks[-1][0])).ending == "resume_timed_out"
    assert began_s + 4 - time.monotonic() > 0.25


@pytest.mark.parametrize("prompt", [ONE, SEVERAL])
@pytest.mark.parametrize("stepping", [False, True])
@pytest.mark.parametrize("deadline_s", [2, 5, 600])
async def test_an_unstreamed_call_that_cannot_be_recorded_gets_503_and_no_bill(
    rig, deadline_s, stepping, prompt
):
    site = await rig.start(stepping=stepping)
    thaw, began_s = stall(rig, HOME, FAR), time.monotonic()
    body = completion(stream=False, prompt=prompt)
    response = (await site.run(body, x_resumable="0", x_deadline_ms=f"{deadline_s}000")).response
    assert (response.status_code, response.json()["error"]["code"]) == (503, "ledger_unavailable")
    assert time.monotonic() - began_s < min(deadline_s + 0.1, 6) and not site.core.jobs
    thaw()
    await asyncio.sleep(1)
    answer = await rig.final(site, site.core.last.id)
    assert answer["waived"] and not answer["usage"]["completion_tokens"]
