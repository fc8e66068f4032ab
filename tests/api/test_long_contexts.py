"""A body's limits follow the largest window, and its text counts only by its size."""

import gzip
import json

import httpx2
import pytest
from hypothesis import given
from hypothesis import strategies as st

from lanternfall.api.errors import ApiError
from lanternfall.api.options import sizes
from lanternfall.api.options.body import read_fields
from lanternfall.api.options.fields import read_options
from lanternfall.client import AsyncResumingTransport
from lanternfall.client.requests import MAX_BODY_BYTES
from lanternfall.config.cost_model import MAX_CONTEXT_TOKENS
from lanternfall.config.models import Model
from tests.api.rig import FLEET
from tests.api.test_front import PATIENT
from tests.api.test_front import start_front as start_front

KEY = {"Authorization": "Bearer ada"}
FIVE_MIB = json.dumps({"prompt": "Hi", "max_tokens": 1, "user": "a" * 5 * 2**20}).encode()


@pytest.mark.parametrize("way", ["direct", "gzip", "front", "client"])
async def test_a_large_body_is_taken_once_a_model_has_the_window_for_it(site, start_front, way):
    url = (await start_front(site.url)).url if way == "front" else site.url
    content, headers = (
        (gzip.compress(FIVE_MIB), {"Content-Encoding": "gzip"}) if way == "gzip" else (FIVE_MIB, {})
    )
    transport = AsyncResumingTransport([url], PATIENT) if way == "client" else None
    async with httpx2.AsyncClient(transport=transport, timeout=30, trust_env=False) as http:
        refused = await http.post(f"{url}/v1/completions", content=content, headers=KEY | headers)
        assert (refused.status_code, "prompt is too long" in refused.text) == (413, True)
        await site.publish(models=(Model(name=FLEET.model), Model(name="long", max_context_tokens=2**19)))
        assert (await http.post(f"{url}/v1/completions", content=content, headers=KEY | headers)).is_success
    assert (
        await site.http.post(f"{site.url}/tokenize", content=FIVE_MIB)
    ).status_code == 413  # It has no key.


def test_the_client_refuses_only_what_no_fleet_takes():
    assert sizes.max_body_bytes(MAX_CONTEXT_TOKENS) <= sizes.IMAGES_BYTES == MAX_BODY_BYTES


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16"])
@pytest.mark.parametrize("unit", ['{"a":[1]},', "9" * 40, '\\"[', "\u2222["], ids=ascii)
def test_nothing_inside_a_string_counts(unit, encoding):
    text = unit * (1_800_000 // len(unit))
    assert read_fields(json.dumps({"prompt": text}, ensure_ascii=False).encode(encoding)) == {"prompt": text}


def test_the_largest_window_can_be_filled_with_token_ids_or_with_an_agents_history():
    assert read_fields(json.dumps({"prompt": [150_000] * MAX_CONTEXT_TOKENS}).encode())
    history = json.dumps({"messages": [{"a": "b", "c": "d"}] * 100_000}).encode()
    assert read_fields(history, MAX_CONTEXT_TOKENS)
    with pytest.raises(ApiError, match="colons"):
        read_fields(history, 128_000)


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16", "utf-32-be"])
@pytest.mark.parametrize("before", ["\\", '"', "\u2200"], ids=ascii)
@pytest.mark.parametrize(("value", "count"), [("[]", 300_000), ("0", 1_200_000), ('""', 600_000)])
def test_structure_cannot_hide_behind_a_string(value, count, before, encoding):
    body = f'{{"user": {json.dumps(before, ensure_ascii=False)}, "metadata": [{",".join([value] * count)}]}}'
    with pytest.raises(ApiError, match="Outside its text"):
        read_fields(body.encode(encoding), MAX_CONTEXT_TOKENS)


def test_nor_in_the_arguments_of_many_calls():
    call = {"id": "a", "function": {"name": "f", "arguments": json.dumps({"a": [[]] * 100_000})}}
    with pytest.raises(ApiError, match="Outside its text"):
        read_options({"messages": [{"role": "assistant", "tool_calls": [call] * 3}]}, 2**21)


@given(st.lists(st.text('\\"[a', max_size=6), max_size=6), st.integers(1, 9))
def test_a_slice_may_end_anywhere(texts, slice_bytes):
    counts = sizes._Structure(100)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(sizes, "_SLICE_BYTES", slice_bytes)
        counts.add(json.dumps([[text] for text in texts]).encode())
    assert (counts.brackets, counts.quotes) == (1 + len(texts), 2 * len(texts))
