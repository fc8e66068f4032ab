"""A call of many prompts is refused only if the fleet is busy with other work."""

import asyncio
import time

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet, Region
from lanternfall.pod.admission import Admission
from lanternfall.protocol.serving import DeclineReason
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall_lab.fuzz.api.world import TENANTS, World


def call_with_declines(monkeypatch, is_declined):
    """Pods decline those prompts, by number, for the first five seconds. Returns the status, and when it came."""
    usual, began_s = Admission.reason_to_decline, []

    def reason_to_decline(admission, job, *args, **more):
        if is_declined(int.from_bytes(job.offer.tokens[-4:], "little") - 1000) and job.offered_s < until_s(
            job
        ):
            return DeclineReason.PREFILL
        return usual(admission, job, *args, **more)

    def until_s(job):
        began_s.append(job.offered_s)
        return began_s[0] + 5

    async def story(world):
        await asyncio.sleep(1)
        body = {"prompt": [[1000 + number] * 4000 for number in range(32)], "max_tokens": 1}
        sent_s, call = time.monotonic(), world.call(world.schedulers[0], "POST /v1/completions", {}, body)
        await call.json()
        return call.status, time.monotonic() - sent_s

    monkeypatch.setattr(Admission, "reason_to_decline", reason_to_decline)
    monkeypatch.setattr("lanternfall.api.prompt.workers.INLINE_BODY_BYTES", 2**22)
    region = Region(name="here", cloud="any", prefill_pods=0, decode_pods=1, schedulers=1)
    profiles = {"default": Profile(engine="server", lanes=1)}
    fleet = Fleet(
        name="small", regions=(region,), profiles=profiles, stores=1, controllers=0, tenants=TENANTS
    )
    return World(0, fleet).run(story)


def test_a_prompt_that_the_rest_of_its_call_overtakes_waits_for_them(monkeypatch):
    status, _ = call_with_declines(monkeypatch, lambda number: number == 0)
    assert status == 200


def test_a_call_of_which_no_prompt_finds_room_is_refused_at_once(monkeypatch):
    status, after_s = call_with_declines(monkeypatch, lambda number: True)
    assert status == 429 and after_s < 2


def test_a_call_that_took_long_to_read_is_not_refused_before_any_pod_has_answered(monkeypatch):
    def submit_late(scheduler, request):
        request.arrived_s -= 2
        submit(scheduler, request)

    submit = Scheduler.submit
    monkeypatch.setattr(Scheduler, "submit", submit_late)
    status, _ = call_with_declines(monkeypatch, lambda number: False)
    assert status == 200
