"""A scheduler takes up other tenants while it serves."""

import asyncio
import json
import threading

import pytest
from msgspec.structs import replace

from lanternfall.api.models import load_offering
from lanternfall.api.prompt.workers import INLINE_BODY_BYTES
from tests.api.rig import FLEET, TENANTS, completion, eventually, expected, tenant


def with_tenants(*changed, without=()):
    kept = {each.name: each for each in (*TENANTS, *changed) if each.name not in without}
    return replace(FLEET, tenants=tuple(kept.values()))


async def test_a_removed_tenants_stream_ends_well_but_it_can_start_no_other(rig):
    site = await rig.start(stepping=True)
    running = await site.open(completion(5), "bob")
    site.core.reconfigure(with_tenants(without=["bob"]))
    assert (await site.open(completion(5), "bob")).response.status_code == 401
    site.core.emit(7)
    assert (await running.until()).tokens == expected([1, 2, 3], 5)
    assert not site.api_server.quotas.prompt_bytes.used


async def test_a_key_is_revoked_without_waiting_for_new_models_to_load(rig, monkeypatch):
    site, may_load = await rig.start(), threading.Event()
    monkeypatch.setattr(
        "lanternfall.api.server.load_offering", lambda *args: may_load.wait() and load_offering(*args)
    )
    fleet = replace(with_tenants(without=["bob"]), aliases={"chat": {"lanternfall": 1.0}})
    change = asyncio.create_task(site.api_server.offer_models_of(fleet))
    try:
        await asyncio.sleep(0)
        statuses = [(await site.open(completion(5), key)).response.status_code for key in ("ada", "bob")]
        assert statuses == [200, 401] and not change.done()
    finally:
        may_load.set()
    await change


async def test_a_new_tenant_gets_a_cache_domain_of_its_own(rig):
    site = await rig.start()
    site.core.reconfigure(with_tenants(tenant("new")))
    roots = set()
    for key in ("ada", "new"):
        heard = await site.run({"messages": [{"role": "user", "content": "Hello"}], "stream": True}, key)
        assert heard.ending in ("stop", "length")
        roots.add(site.core.last.root)
    assert len(roots) == 2


async def test_limits_count_the_streams_that_were_open_and_a_lifted_one_lets_waiting_resumes_go(rig):
    site = await rig.start(stepping=True)
    first = await site.open(completion(), "bob")
    site.core.emit(3)
    event_id = (await first.until(lambda heard: heard.tokens)).marks[-1][0]
    await first.response.aclose()
    await eventually(lambda: not site.core.jobs)
    other = await site.open(completion(), "bob")
    site.core.reconfigure(with_tenants(tenant("bob", max_streams=1)))
    assert (await site.open(completion(), "bob")).response.status_code == 429
    resumed = await site.open(completion(), "bob", Last_Event_ID=event_id)
    assert resumed.response.status_code == other.response.status_code == 200 and len(site.core.jobs) == 1
    site.core.reconfigure(with_tenants(tenant("bob")))
    assert len(site.core.jobs) == 2


@pytest.mark.parametrize("waits_for", ["its body", "the request before it", "its thread"])
async def test_a_request_that_was_waiting_when_its_key_was_revoked_is_refused(rig, monkeypatch, waits_for):
    site, revoked = await rig.start(stepping=True), threading.Event()
    reader, writer = await asyncio.open_connection("127.0.0.1", int(site.url.rpartition(":")[2]))
    body = json.dumps(completion(5)).encode() + b" " * INLINE_BODY_BYTES * (waits_for == "its thread")
    head = b"POST /v1/completions HTTP/1.1\r\nAuthorization: Bearer bob\r\nContent-Length: %d\r\n\r\n" % len(
        body
    )
    if waits_for == "its thread":
        parse = site.api_server._preprocessor.parse
        monkeypatch.setattr(
            site.api_server._preprocessor, "parse", lambda *facts: revoked.wait(30) and parse(*facts)
        )
    writer.write({"its body": head + body[:1], "its thread": head + body}.get(waits_for, 2 * (head + body)))
    await eventually(lambda: site.api_server.quotas.buffered_bytes.used)
    await eventually(lambda: all(request.client.accepted for request in site.core.jobs))
    site.core.reconfigure(with_tenants(replace(tenant("new key"), name="bob")))
    revoked.set()
    if waits_for == "its body":
        writer.write(body[1:])
    elif waits_for == "the request before it":
        site.core.emit(7)
        await reader.readuntil(b"[DONE]\n\n\r\n0\r\n\r\n")
    assert await reader.readline() == b"HTTP/1.1 401 Unauthorized\r\n" and not site.core.jobs
    writer.close()


async def test_a_request_that_waits_at_admission_is_refused_if_its_own_key_is_revoked(site):
    submit, waiting = site.core.submit, []
    site.core.submit = waiting.append
    revoked, kept = (asyncio.create_task(site.open(completion(5), key)) for key in ("bob", "ada"))
    await eventually(lambda: len(waiting) == 2)
    site.core.reconfigure(with_tenants(replace(tenant("new key"), name="bob")))
    for request in [request for request in waiting if request.client]:
        submit(request)
    assert ((await revoked).response.status_code, (await kept).response.status_code) == (401, 200)
