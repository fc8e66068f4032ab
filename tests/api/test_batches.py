"""Several prompts in one call are several requests with one response."""

import asyncio
import time

import pytest

from lanternfall.config.fleet import Fleet, Region
from lanternfall.protocol.reply import Ending, Refusal
from lanternfall_lab.fuzz.api.world import TENANTS, World
from tests.api.rig import TOKENIZER, completion, eventually, expected, tenant
from tests.api.test_one_call import ASK, call_async
from tests.engine.vllm.agents import added_up

pytestmark = [
    pytest.mark.virtual_time,
    pytest.mark.filterwarnings("ignore:deprecated"),  # The SDK's `completions`.
]

PROMPTS = [[1, 2, 3], [4, 5], [1, 2, 3]]
either_way = pytest.mark.parametrize("streams", [True, False])


def ask(site, streams=True, key="ada", **fields):
    body = completion(prompt=PROMPTS, stream=streams, stream_options={"include_usage": True}) | fields
    return asyncio.create_task(site.run(body, key, x_resumable="0", x_call_key="one"))


def holds_nothing(site):
    return not (site.core.jobs or site.api_server.streams.open or site.api_server.quotas.prompt_bytes.used)


@either_way
async def test_each_prompt_has_its_own_choice_and_its_own_bill(rig, site, streams):
    heard = await ask(site, streams)
    events = heard.events[:-1] if streams else [heard.response.json()]
    choices = added_up(events)
    assert [choices[index]["token_ids"] for index in range(3)] == [expected(each, 20) for each in PROMPTS]
    assert {event["id"] for event in events} == {heard.id}
    assert (events[-1]["usage"]["prompt_tokens"], events[-1]["usage"]["completion_tokens"]) == (8, 60)
    ids = {choice["request_id"] for event in events for choice in event["choices"]}
    await rig.pass_time(700)
    finals = [await rig.final(site, each) for each in ids]
    billed = [(each["status"], each.get("waived"), each["usage"]["completion_tokens"]) for each in finals]
    assert billed == [("completed", None, 20)] * 3 and holds_nothing(site)


@either_way
@pytest.mark.parametrize("granted", [0, 2])
async def test_one_prompt_that_is_refused_refuses_the_call_and_nothing_is_billed(rig, streams, granted):
    site, requests = await rig.start(stepping=True), []

    def submit(request, usual=site.core.submit):
        site.core.refusal = Refusal.BUSY if len(requests) == granted else None
        requests.append(request)
        usual(request)

    site.core.submit = submit
    assert (await ask(site, streams)).response.status_code == 429
    assert holds_nothing(site)
    assert [await rig.legs(site, each.id) for each in requests] == [[]] * (granted + 1)
    assert not site.api_server._metrics.of_all_models().prompt_tokens


@either_way
async def test_one_prompt_that_fails_ends_the_call_and_none_is_recorded_as_completed(rig, streams):
    site = await rig.start(stepping=True)
    asking = ask(site, streams)
    await eventually(lambda: len(site.core.jobs) == 3)
    requests = list(site.core.jobs)
    site.core.emit(5)
    if not streams:
        site.core.end(requests[0], Ending.STOP)
    site.core.end(requests[1], Ending.DEADLINE)
    heard = await asking
    error = (heard.events[-1] if streams else heard.response.json())["error"]
    assert (error["code"], error["request_ids"]) == ("deadline_exceeded", [each.id for each in requests])
    await rig.pass_time(700)
    assert [(await rig.final(site, each.id))["status"] for each in requests] == [
        "cancelled",
        "failed",
        "cancelled",
    ]
    assert holds_nothing(site)


async def test_hanging_up_cancels_every_prompt(rig):
    site = await rig.start(stepping=True)
    heard = await site.open(completion(prompt=PROMPTS), x_resumable="0")
    assert len(site.core.jobs) == 3
    await heard.response.aclose()
    await eventually(lambda: holds_nothing(site))


async def test_each_prompt_counts_against_its_tenants_limits(site):
    assert (await ask(site, key="narrow")).response.json()["error"]["param"] == "prompt"
    account = site.api_server._keyring.account_named("slow")
    await ask(site, key="slow")
    assert account.is_in_use(account.opened_s + 299) and account.totals.offered == 3


@either_way
@pytest.mark.real_time
async def test_it_refuses_the_header_for_one_prompt_which_the_shipped_client_does_not_send(site, streams):
    assert (await site.open(completion(prompt=PROMPTS))).response.json()["error"]["param"] == "X-Resumable"
    chunks = await call_async([site.url], ASK | {"prompt": PROMPTS, "stream": streams, "echo": True})
    texts = [choice["text"] for _, choice in sorted(added_up([each.model_dump() for each in chunks]).items())]
    assert texts == [TOKENIZER.decode(each + expected(each, 20)) for each in PROMPTS]


async def test_prompts_that_together_could_never_be_within_a_token_limit_are_not_to_be_retried(site):
    await site.publish(tenants=(tenant("ada", max_tokens_per_min=1000),))
    response = (await ask(site, prompt=[[1] * 400] * 3)).response
    assert (response.status_code, response.headers["x-should-retry"]) == (429, "false")


async def accepted(site):
    await eventually(lambda: len(site.core.jobs) == 3 and site.core.last.client.accepted)
    return list(site.core.jobs)


@either_way
async def test_each_prompt_of_a_repeated_call_is_billed_once(rig, site, streams):
    waived = []
    for _ in range(2):
        heard = await ask(site, streams)
        events = heard.events[:-1] if streams else [heard.response.json()]
        ids = {choice["request_id"] for event in events for choice in event["choices"]}
        waived += [(await rig.final(site, each)).get("waived", False) for each in ids]
    assert waived == [False] * 3 + [True] * 3


async def test_each_prompt_adds_its_own_wait_to_the_queue_time(site):
    began_s = time.monotonic()
    await ask(site)
    waits = site.api_server._metrics.of_model["lanternfall"].queue_s
    assert waits.buckets()["+Inf"] == 3 and 0 < waits.total_s < 3 * (time.monotonic() - began_s) + 1


async def test_a_prompt_that_has_finished_waits_for_the_others_however_long_they_take(rig):
    site = await rig.start(stepping=True)
    asking = ask(site, streams=False)
    first, *others = await accepted(site)
    site.core.end(first, Ending.STOP)
    later_s = time.monotonic() + 700
    for request in others:
        request.worked_s = request.client.sse_encoder.deadline_s = later_s + 1
    site.api_server.streams.sweep(later_s)
    while site.core.jobs:
        site.core.emit(7)
    assert (await asking).response.status_code == 200


async def test_every_prompt_ends_once_a_silent_path_is_back(rig, monkeypatch):
    site, is_silent = await rig.start(stepping=True), True
    asking = ask(site)
    await accepted(site)
    monkeypatch.setattr("lanternfall.api.http.connection.is_unanswered", lambda _: is_silent)
    while site.core.jobs:
        site.core.emit(7)
    assert len(site.api_server.streams.open) == 3
    is_silent = False
    async with asyncio.timeout(20):
        assert (await asking).events[-1] == "[DONE]"


def test_an_idle_fleet_serves_a_call_whose_prompts_cannot_all_be_on_time(monkeypatch):
    monkeypatch.setattr(
        "lanternfall.api.prompt.workers.INLINE_BODY_BYTES", 2**22
    )  # No threads in virtual time.

    async def story(world):
        body = {"prompt": [[1000 + number] * 4000 for number in range(64)], "max_tokens": 1}
        call = world.call(world.schedulers[0], "POST /v1/completions", {}, body)
        return len((await call.json()).get("choices", ()))

    region = Region(name="here", cloud="any", prefill_pods=0, decode_pods=1, schedulers=1)
    fleet = Fleet(name="small", regions=(region,), stores=1, controllers=0, tenants=TENANTS)
    assert World(0, fleet).run(story) == 64


@either_way
async def test_every_prompt_that_misses_its_calls_deadline_has_failed(rig, streams):
    site = await rig.start(stepping=True)
    body = completion(prompt=PROMPTS, stream=streams)
    asking = asyncio.create_task(site.run(body, x_resumable="0", x_deadline_ms="600000"))
    await eventually(
        lambda: len(site.core.jobs) == 3 and all(each.client.accepted for each in site.core.jobs)
    )
    requests = list(site.core.jobs)
    site.core.end(requests[1], Ending.DEADLINE)
    await asking
    assert [(await rig.final(site, each.id))["status"] for each in requests] == ["failed"] * 3
