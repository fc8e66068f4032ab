"""Known issues of one scheduler's API."""

import asyncio
import json
import threading
from pathlib import Path
from types import SimpleNamespace

import pytest

from lanternfall.api.prompt.workers import INLINE_BODY_BYTES, TaskPool
from lanternfall.api.tenants.quotas import Quotas
from lanternfall.config.models import Model
from tests.api.rig import FLEET, completion, eventually, tenant
from tests.api.test_models import OLD
from tests.api.test_models import small as small
from tests.api.test_token_limits import asking, limit_headers, limited
from tests.known_issues import failing, known_issue

pytestmark = pytest.mark.virtual_time


@pytest.mark.parametrize("first", ["a", failing("▁a")])
async def test_a_prompt_of_ids_is_echoed_as_its_sentencepiece_tokenizer_decodes_it(site, small, first):
    """A Metaspace decoder that prepends a space to every text drops that of the first token."""
    await site.publish(models=(OLD, small))
    vocabulary = json.loads(Path(small.tokenizer).read_text())["model"]["vocab"]
    prompt = [vocabulary[first], vocabulary["▁b"]]
    body = completion(1, model="small", prompt=prompt)
    reply = (await site.run(body)).text
    assert (await site.run(body | {"echo": True})).text == "a b" + reply


@pytest.mark.parametrize("key", ["extra_body", failing("model_kwargs"), failing("ExtraBody")])
async def test_a_geography_under_another_key_is_not_ignored(site, key):
    answer = await site.run(completion(**{key: {"inference_geo": "asia"}}))
    assert (answer.response.status_code, site.core.last) == (400, None)


@known_issue
async def test_a_ttl_that_no_cache_keeps_to_is_not_ignored(site):
    block = {"type": "text", "text": "Hi", "cache_control": {"type": "ephemeral", "ttl": "5m"}}
    body = {"model": FLEET.model, "max_tokens": 1, "messages": [{"role": "user", "content": [block]}]}
    assert (await site.open(body, path="/v1/messages")).response.status_code == 400


@known_issue
async def test_a_stranger_cannot_tell_a_private_model_from_none(site):
    await site.publish(models=(OLD, Model(name="secret")), tenants=(tenant("ada", models=("secret",)),))
    right, wrong = [
        await site.http.post(f"{site.url}/tokenize", json={"model": name, "prompt": "a"})
        for name in ("secret", "secreu")
    ]
    assert right.status_code == wrong.status_code


@pytest.mark.parametrize("is_reset", [False, failing(True)])
async def test_an_unstreamed_call_counts_once_against_its_tenants_tokens(rig, is_reset):
    site, _ = await limited(rig, stepping=True, max_tokens_per_min=600)
    body = asking(1, 200, stream=False)
    heard = await (await site.open(body, x_resumable_whole="1")).until(lambda heard: heard.marks)
    site.core.emit(10)
    await asyncio.sleep(2)  # Running replies are charged each second.
    site.core.stepping = False
    if is_reset:
        await heard.response.aclose()
        await eventually(lambda: not site.core.jobs)
        heard = await site.open(body, x_resumable_whole="1", last_event_id=heard.marks[0][0])
    else:
        for _ in range(19):
            site.core.emit(10)
    assert (await heard.until()).events[-2]["usage"]["total_tokens"] == 201
    assert limit_headers(await site.run(asking(1)))[1] == str(600 - 201 - 1)


@pytest.mark.real_time
@pytest.mark.parametrize("tenants", [10, 200])
async def test_tenants_whose_work_is_done_keep_no_thread_each(tenants):
    quotas, pool = Quotas(), TaskPool()
    held, threads = [quotas.of(tenant(f"team-{n}")) for n in range(tenants)], set()
    for quota in held:
        connection = SimpleNamespace(quota=quota, closing=False, last_call=None)
        threads.add(await pool.work(connection, INLINE_BODY_BYTES + 1, threading.current_thread))
    assert sum(thread.is_alive() for thread in threads) <= 100
