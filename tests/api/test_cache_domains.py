"""No domain's text may pass through anything that remembers another's. Timing it would be flaky, so we watch."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from lanternfall.api.prompt.tokenizer import Fastokens, HuggingFace
from lanternfall.api.tenants.quotas import UNAUTHENTICATED
from tests.api.rig import FLEET, TOKENIZER

TEXT = " zyzzyva qoph"
CHAT = {"messages": [{"role": "system", "content": TEXT}, {"role": "assistant", "content": TEXT}]}
CALLS = {
    "chat": ("/v1/chat/completions", CHAT | {"max_tokens": 1}),
    "completion": ("/v1/completions", {"prompt": TEXT, "max_tokens": 1}),
    "tokenize a chat": ("/tokenize", CHAT),
    "tokenize a prompt": ("/tokenize", {"prompt": TEXT}),
}


@pytest.fixture
def send(site, monkeypatch):
    """Makes a call, and gives the one engine that it used and all that the engine was asked to read."""
    readings = []
    for kind in (Fastokens, HuggingFace):

        def watched(self, texts, *how, encode=kind._encode):
            readings.append((id(self.engine), texts))
            return encode(self, texts, *how)

        monkeypatch.setattr(kind, "_encode", watched)

    async def send(call, key):
        (path, body), headers = CALLS[call], {"Authorization": f"Bearer {key}"} if key else {}
        readings.clear()
        (await site.http.post(site.url + path, json=body, headers=headers)).raise_for_status()
        (engine,) = {engine for engine, _ in readings}
        return engine, [texts for _, texts in readings]

    return send


async def test_each_domain_has_one_engine_on_every_route_and_no_other_domain_has_it(send):
    engines = {}
    for key in ("ada", "bob", "twin-1", "twin-2"):
        (engines[key],) = {(await send(call, key))[0] for call in CALLS}
    (unauthenticated,) = {
        (await send(call, key))[0] for call in CALLS if "tokenize" in call for key in ("", "bad")
    }
    assert engines["twin-1"] == engines["twin-2"]
    assert len({engines["ada"], engines["bob"], engines["twin-1"], unauthenticated}) == 4


async def test_a_layout_that_one_domain_has_used_is_still_new_to_the_next(send):
    _, first = await send("chat", "ada")
    _, again = await send("chat", "ada")
    _, other = await send("chat", "bob")
    assert len(again) < len(first)
    assert other == first


@pytest.fixture(scope="module")
def encoders():
    return TOKENIZER.encoders_for(FLEET)


def test_the_heaviest_domain_has_the_fastest_engine_and_the_first_wins_a_tie(encoders):
    assert isinstance(encoders["domain ada"], Fastokens)
    assert isinstance(
        TOKENIZER.encoders_for(replace(FLEET, tenants=FLEET.tenants[:2]))["tenant ada"], Fastokens
    )


def test_other_threads_use_neither_fastokens_nor_another_domains_engine(encoders, monkeypatch):
    def watched(self, *how, encode=HuggingFace._encode):
        used.add(self)
        return encode(self, *how)

    heaviest, used = encoders["domain ada"], set()
    ids = heaviest.encode(TEXT)
    monkeypatch.delattr(heaviest, "engine")
    monkeypatch.setattr(HuggingFace, "_encode", watched)
    with ThreadPoolExecutor(1) as thread:
        assert thread.submit(heaviest.encode, TEXT).result() == ids
        assert thread.submit(heaviest.encode_untrusted, [TEXT]).result() == [ids]
    assert used and used.isdisjoint(encoders.values())


PIECES = [" ", "\r\n", "the", "'s", "1234", "東京", "<think>", "<｜User｜>"]  # noqa: RUF001


@given(st.lists(st.text(max_size=5) | st.sampled_from(PIECES)).map("".join))
def test_tokenize_without_a_key_gives_the_ids_that_a_tenant_gets(encoders, text):
    tenants, unauthenticated = encoders["domain ada"], encoders[UNAUTHENTICATED]
    assert tenants.encode(text) == unauthenticated.encode(text)
    assert tenants.encode_untrusted([text, ""]) == unauthenticated.encode_untrusted([text, ""])


@pytest.mark.parametrize("key", ["twin-1", "bob"])
async def test_half_a_character_is_refused_whichever_engine_would_read_it(site, key):
    headers = {"Authorization": f"Bearer {key}"}
    reply = await site.http.post(f"{site.url}/tokenize", content=rb'{"prompt": "\ud800"}', headers=headers)
    assert reply.status_code == 400


@pytest.mark.xfail(
    strict=True, reason="Neither library can turn its word cache off, and an instance takes 10 MB"
)
async def test_two_salts_share_no_engine(send, monkeypatch):
    for salt in "ab":
        monkeypatch.setitem(CALLS, salt, ("/v1/completions", CALLS["completion"][1] | {"cache_salt": salt}))
    assert (await send("a", "ada"))[0] != (await send("b", "ada"))[0]
