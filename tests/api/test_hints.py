"""Hints on the wire, and how the shipped client and the live load generator follow them."""

import asyncio
from random import Random
from time import monotonic

import pytest

from lanternfall.client import ClientTimeouts, connect, connect_async
from lanternfall.protocol.reply import Refusal
from lanternfall.protocol.tokens import TOKEN_BYTES
from lanternfall_lab.loadgen.clients import Clients
from lanternfall_lab.loadgen.speech import Speech, template_frames
from lanternfall_lab.workloads.scenario import Arrival
from tests.api.rig import FLEET, TOKENIZER, completion, eventually, expected

pytestmark = pytest.mark.filterwarnings("ignore:deprecated")  # The SDK's `completions`.

ASK = {"model": "lanternfall", "prompt": [1, 2, 3], "max_tokens": 20, "extra_body": {"ignore_eos": True}}
PATIENT = ClientTimeouts(silence_s=100, admission_s=100)  # So that only a hint can move a request.


async def read_async(regions):
    async with connect_async(regions, "ada", PATIENT, max_retries=0) as client:
        text = "".join(
            [each.choices[0].text async for each in await client.completions.create(stream=True, **ASK)]
        )
    assert text == TOKENIZER.decode(expected([1, 2, 3], 20))


async def read_sync(regions):
    def read():
        with connect(regions, "ada", PATIENT, max_retries=0) as client:
            return "".join(each.choices[0].text for each in client.completions.create(stream=True, **ASK))

    assert await asyncio.to_thread(read) == TOKENIZER.decode(expected([1, 2, 3], 20))


async def generate(regions):
    speech, ended = Speech(FLEET, template_frames(FLEET), exact=False), asyncio.Queue()
    call = next(filter(None, speech.composer.calls([Arrival(0, "us-east", "ada", (), ((2**30, 20),), 20)])))
    schedulers = [(url, region) for region, urls in regions.items() for url in urls]
    clients = Clients(FLEET, schedulers, [], {"ada": "ada"}, None, Random(0), ended.put_nowait, PATIENT)
    clients.send(call, speech.body(call), monotonic())
    attempts = (await ended.get()).transcript.attempts
    assert [token for attempt in attempts for token in attempt.tokens] == call.reply.tolist()


every_client = pytest.mark.parametrize("read", [read_sync, read_async, generate])


async def hint_until(site, move_to, is_done):
    """A scheduler repeats its hints, and on a busy machine the probe that follows one may be too slow."""
    async with asyncio.timeout(30):
        while not is_done():
            for request in site.core.jobs:
                site.api_server.streams.hint(request, move_to)
            await asyncio.sleep(0.05)


@every_client
@pytest.mark.parametrize(("move_to", "chosen"), [("*", "us-west"), ("eu-west", "eu-west")])
async def test_a_stream_moves_where_it_is_told(rig, read, move_to, chosen):
    home = await rig.start("home", stepping=True)
    sites = {"us-east": home, chosen: await rig.start("chosen")}
    if move_to != "*":
        sites = {"us-east": home, "us-west": await rig.start("nearer"), chosen: sites[chosen]}
    reading = asyncio.create_task(read({region: [site.url] for region, site in sites.items()}))
    await eventually(lambda: home.core.jobs)
    home.core.emit(3)
    await hint_until(home, move_to, reading.done)
    await reading
    resume = sites[chosen].core.last.resume
    assert resume.position == 3 and len(resume.tokens) == 3 * TOKEN_BYTES


@every_client
async def test_a_stream_stays_if_nobody_answers_where_it_is_told_to_go(rig, read):
    home = await rig.start(stepping=True)
    reading = asyncio.create_task(read({"us-east": [home.url], "eu-west": ["http://127.0.0.1:1"]}))
    await eventually(lambda: home.core.jobs)
    home.api_server.streams.hint(home.core.last, "eu-west")
    await asyncio.sleep(0.1)
    while home.core.jobs:
        home.core.emit(7)
    await reading
    assert not home.core.last.resume


@every_client
async def test_a_refused_request_goes_where_it_is_told_and_asks_to_stay_there(rig, read):
    home, nearer, named = [await rig.start(name) for name in "abc"]

    def refuse(request):
        assert request.follows_hints
        home.api_server.streams.hint(request, "eu-west")
        home.api_server.streams.refused(request, Refusal.BUSY)

    home.core.submit = refuse
    await read({"us-east": [home.url], "us-west": [nearer.url], "eu-west": [named.url]})
    assert not nearer.core.last and not named.core.last.follows_hints


async def test_a_degraded_scheduler_says_so_and_still_serves_a_client_that_knows_no_hints(rig):
    site = await rig.start(stepping=True)
    site.api_server.streams.set_degraded(True)
    health, heard = await site.http.get(f"{site.url}/health"), await site.open(completion(5))
    assert health.status_code == 200 and health.headers["x-envoy-degraded"]
    assert health.headers["x-move-to"] == heard.response.headers["x-move-to"] == "*"
    site.api_server.streams.hint(site.core.last, "*")
    site.core.emit(7)
    assert (await heard.until()).tokens == expected([1, 2, 3], 5)


async def test_a_scheduler_with_no_pod_is_alive_but_does_not_say_that_it_can_serve(rig):
    site = await rig.start()
    site.core.refusal = Refusal.NO_PODS
    health, live = await site.http.get(f"{site.url}/health"), await site.http.get(f"{site.url}/live")
    assert (health.status_code, health.json()["error"]["code"], live.status_code) == (503, "no_pods", 200)
    site.core.refusal = None
    assert (await site.http.get(f"{site.url}/health")).status_code == 200
    assert site.core.probes == 2  # Or it would never learn that the pods which it hears of are out of reach.


@every_client
async def test_a_stream_resumes_even_if_the_only_scheduler_left_has_no_pod_just_then(rig, read):
    first, last = await rig.start("a", stepping=True), await rig.start("b")
    last.core.refusal = Refusal.NO_PODS
    reading = asyncio.create_task(read({"us-east": [first.url], "us-west": [last.url]}))
    await eventually(lambda: first.core.jobs)
    first.core.emit(7)
    await asyncio.sleep(0.1)
    rig.kill(first)
    await asyncio.wait_for(reading, 30)
    assert last.core.last.resume


async def test_generated_clients_leave_a_machine_whose_schedulers_are_all_slow(rig):
    slow = [await rig.start(name, stepping=True) for name in "ab"]
    others = [await rig.start(name) for name in "cd"]
    speech, ended = Speech(FLEET, template_frames(FLEET), exact=False), asyncio.Queue()
    call = next(filter(None, speech.composer.calls([Arrival(0, "us-east", "ada", (), ((2**30, 20),), 20)])))
    schedulers, nearby = [(site.url, "us-east") for site in slow + others], [site.url for site in slow]
    clients = Clients(FLEET, schedulers, nearby, {"ada": "ada"}, None, Random(0), ended.put_nowait, PATIENT)
    for _ in range(8):
        clients.send(call, speech.body(call), monotonic())
    await eventually(lambda: sum(len(site.core.jobs) for site in slow) == 8)
    for site in slow:
        site.core.emit(3)
        site.api_server.streams.set_degraded(True)
    await hint_until(slow[0], "*", lambda: not slow[0].core.jobs)
    await hint_until(slow[1], "*", lambda: not clients.open)
    assert {ended.get_nowait().transcript.attempts[-1].url for _ in range(8)} <= {site.url for site in others}
