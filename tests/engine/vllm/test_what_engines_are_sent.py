"""An engine is sent only what was checked, and one caller's text cannot occupy every engine's renderer."""

import asyncio
import json
import time
from math import inf

import pytest

from lanternfall.api.prompt.workers import _Job
from lanternfall.protocol.serving import Render
from tests.api.rig import TENANTS, completion, eventually
from tests.engine.vllm.test_real_engine_paths import rig as rig
from tests.engine.vllm.test_rendering import CHAT, warm_up

URL = "http://10.0.0.1/secret"


def overhear(rig, loses=lambda ask: False):
    """Each pod that is asked to render, with the body. What it `loses` is like a body that takes very long."""
    asked = []
    for pod in rig.pods:

        def on_render(sender, ask, name=pod.io.me.name, handle=pod.handlers[Render]):
            asked.append((name, ask.body))
            if not loses(ask):
                handle(sender, ask)

        pod.handlers[Render] = on_render
    return asked


@pytest.fixture
def no_second_asks(monkeypatch):
    """For tests that count asks. On a busy machine a pod is slow, and then another is rightly asked as well."""
    monkeypatch.setattr("lanternfall.api.prompt.workers._FIRST_TIMEOUT_S", 20.0)


def saying(content):
    return CHAT | {"max_tokens": 2, "messages": [{"role": "user", "content": content}]}


@pytest.mark.usefixtures("no_second_asks")
async def test_keys_that_were_not_checked_never_reach_an_engine(rig):
    site = await rig.start()
    asked, picture = overhear(rig), {"uuid": "a", "image_url": {"url": URL}}
    call = {"id": "a", "type": "function", "function": {"name": "f", "arguments": "{}"}}

    def messages(more):
        return [
            {"role": "user", "content": [{"type": "text", "text": "Hello"} | more], "name": "ada"} | more,
            {"role": "assistant", "content": None, "tool_calls": [call | more]},
        ]

    body = CHAT | {"max_tokens": 2, "messages": messages(picture), "metadata": picture}
    assert (await site.http.post(f"{site.url}/tokenize", json=body)).status_code == 200
    assert (await site.run(body)).ending
    assert [json.loads(sent)["messages"] for _, sent in asked] == [messages({})] * 2
    assert URL not in repr((asked, rig.calls))


async def test_an_engines_tokenizer_remembers_no_word_of_any_tenant_even_after_a_restart(rig):
    del rig.engines[1]
    site, (engine,), (pod,) = await rig.start(), rig.engines, rig.pods
    for _ in range(2):
        bodies = [saying("a secret"), completion(2, prompt="a secret")] * 2
        assert all(heard.ending for heard in await asyncio.gather(*map(site.run, bodies)))
        assert not any("secret" in cache for cache in engine.word_caches)
        engine.word_caches, engine.started_s = [set(), set()], engine.started_s + 1
        await eventually(lambda: pod.engine._health._mark == engine.started_s)


async def test_among_tenants_a_text_takes_as_long_as_if_no_word_of_it_had_been_seen(rig):
    site, body = await rig.start(tenants=TENANTS[:2]), saying("a" * 150_000)
    await warm_up(rig)
    began_s = time.monotonic()
    (await site.open(body, path="/tokenize")).response.raise_for_status()
    assert time.monotonic() - began_s > 0.35


def tool(parameters):
    return [{"type": "function", "function": {"name": "f", "parameters": parameters}}]


async def test_a_field_that_is_passed_on_may_name_no_place(rig):
    site = await rig.start()
    asked = overhear(rig)
    for name, value in (
        ("newer_option", {"sources": [URL]}),
        ("newer_option", "/etc/passwd"),
        ("tools", tool({"properties": {"a": {"$ref": URL}}})),
        ("response_format", {"type": "json_schema", "json_schema": {"schema": {"$ref": "file:///a"}}}),
        ("structured_outputs", {"json": '{"\\u0024ref": "../a.json"}'}),
        ("structured_outputs", {"grammar": "%import .secret.A\nstart: A"}),
        ("structured_outputs", {"grammar": "%import.secret.A\nstart: A"}),
    ):
        response = (await site.open(CHAT | {name: value})).response
        assert (response.status_code, response.json()["error"]["param"]) == (400, name)
    assert not asked
    inward = tool({"$schema": URL, "description": URL, "properties": {"$ref": {"$ref": "#/$defs/a"}}})
    assert (await site.open(saying("Hi") | {"tools": inward})).response.status_code == 200


async def test_a_wish_for_no_watermark_reaches_the_engine(rig):
    site = await rig.start()
    await site.run(saying("Hi") | {"watermarking": False})
    assert rig.calls[-1].get("watermarking") is False


@pytest.mark.parametrize(("key", "size_bytes", "status"), [("none", 100_000, 413), ("ada", 600_000, 400)])
@pytest.mark.usefixtures("no_second_asks")
async def test_a_text_that_would_hold_an_engine_for_seconds_is_refused_here(rig, key, size_bytes, status):
    site = await rig.start()
    asked, headers = overhear(rig), {"Authorization": f"Bearer {key}"}
    for size, wanted in ((size_bytes, status), (60_000, 200)):
        body = {"prompt": "a1" * (size // 2)}
        assert (
            await site.http.post(f"{site.url}/tokenize", json=body, headers=headers)
        ).status_code == wanted
    assert len(asked) == 1


@pytest.mark.usefixtures("no_second_asks")
async def test_a_tenants_long_texts_leave_an_engine_free_for_the_others(rig):
    site = await rig.start()
    await warm_up(rig)
    site.api_server._keyring.account_named("ada").quota.cpu.set_share(0.5, 1)  # As if it had neighbours.
    asked = overhear(rig, loses=lambda ask: len(ask.body) > 10_000)
    long = saying("words " * 300_000)
    # Its deadline does not withdraw what an engine has begun.
    waiting = [asyncio.create_task(site.open(long, x_deadline_ms=ms)) for ms in ("2000", "60000", "60000")]
    await eventually(lambda: asked)
    await waiting[0]
    for _ in range(8):
        assert (await site.run(saying("Hello"))).ending
    (busy, _), *others = asked
    assert [pod != busy and len(body) < 10_000 for pod, body in others] == [True] * 8
    for each in waiting:
        each.cancel()


async def test_short_deadlines_buy_no_more_of_the_engines_time(rig):
    site = await rig.start()
    site.api_server._keyring.account_named("ada").quota.renders = renders = asyncio.Semaphore(1)
    overhear(rig, loses=lambda ask: True)
    assert (await site.open(saying("a " * 500_000), x_deadline_ms="1500")).response.status_code == 429
    assert renders.locked()
    await eventually(lambda: not renders.locked())


async def test_a_tenants_long_texts_leave_an_engine_free_whichever_schedulers_it_uses(rig):
    await rig.start()
    asked = overhear(rig, loses=lambda ask: True)
    waiting = []
    for site, pod in zip(rig.sites, rig.pods, strict=True):
        site.api_server._keyring.account_named("ada").quota.cpu.set_share(0.5, 1)  # As if it had neighbours.
        site.api_server._rendering._long_jobs = lambda others=set(rig.pods) - {pod}: [
            _Job(
                rig.sites[0].api_server.quotas.operator, other.io.me.name, True, inf
            )  # So that each prefers another pod.
            for other in others
        ]
        waiting.append(asyncio.create_task(site.open(saying("words " * 300_000))))
    await eventually(lambda: len(asked) >= len(waiting))
    for each in waiting:
        each.cancel()
    assert len({pod for pod, _ in asked}) < len(rig.pods)


@pytest.mark.parametrize(("tenants", "status"), [(1, 200), (2, 400)])
async def test_a_lone_engine_that_tenants_share_is_sent_no_text_that_is_far_over_its_window(
    rig, tenants, status
):
    del rig.engines[1]
    site = await rig.start(tenants=TENANTS[:tenants])
    assert (await site.open({"prompt": "words " * 40_000}, path="/tokenize")).response.status_code == status


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="An engine renders on one thread, and a text cannot be cut up."
)
async def test_a_fleet_of_one_engine_renders_a_short_text_while_it_has_a_long_one(rig):
    del rig.engines[1]
    site = await rig.start()
    async with rig.engines[0].renderer:  # As by another tenant's long text.
        assert (await site.open(saying("Hello"), x_deadline_ms="2000")).response.status_code == 200
