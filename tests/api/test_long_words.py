"""A prompt of very long words is refused without being tokenised whole, and only if it does not fit."""

from random import Random

import pytest

from lanternfall.api.prompt.long_words import check_long_words, has_more_tokens
from lanternfall.api.prompt.tokenizer import load_tokenizer
from lanternfall.protocol.tokens import TOKEN_BYTES

KEY = {"Authorization": "Bearer ada"}
WORD = "".join(Random(1).choices("ACGT", k=100_003)) * 35


def chat(text):
    return {"messages": [{"role": "user", "content": text}], "max_tokens": 1}


@pytest.fixture
def lengths(monkeypatch):
    """Of the texts that are tokenised."""
    encoder = load_tokenizer().encoder
    seen, encode = [], encoder._encode_plain
    monkeypatch.setattr(
        encoder, "_encode_plain", lambda text, scope: seen.append(len(text)) or encode(text, scope)
    )
    return seen


@pytest.mark.parametrize(
    ("path", "body"),
    [
        ("/v1/completions", {"prompt": WORD}),
        ("/v1/chat/completions", chat(WORD)),
        ("/v1/chat/completions", chat("Hi") | {"tools": [{"type": "function", "function": {"name": WORD}}]}),
        ("/v1/messages", chat(WORD)),
        ("/v1/responses", {"input": WORD}),
        ("/tokenize", {"prompt": WORD}),
    ],
    ids=["completion", "chat", "tool", "message", "response", "tokenize"],
)
async def test_a_word_far_beyond_the_window_is_refused_from_a_part_of_it(site, lengths, path, body):
    answer = await site.http.post(site.url + path, json=body, headers=KEY)
    assert (answer.status_code, answer.json()["error"]["code"]) == (400, "context_length_exceeded")
    assert 0 < sum(lengths) < len(WORD) / 2


def test_nor_is_it_tokenised_whole_before_an_engine_is_asked_to_render_it(lengths):
    assert has_more_tokens(load_tokenizer().encoder, WORD, 512_000) and 0 < sum(lengths) < len(WORD) / 2


async def test_such_a_word_may_still_be_counted_or_truncated(site):
    body = {"prompt": WORD[:400_000]}
    assert (await site.http.post(f"{site.url}/tokenize", json=body, headers=KEY)).json()["count"] > 128_000
    body |= {"truncate_prompt_tokens": 10, "max_tokens": 1}
    answer = await site.http.post(f"{site.url}/v1/completions", json=body, headers=KEY)
    assert answer.json()["usage"]["prompt_tokens"] == 10


async def test_the_error_for_prose_keeps_its_exact_count(site):
    answer = await site.http.post(
        f"{site.url}/v1/completions", json={"prompt": " the" * 300_000}, headers=KEY
    )
    assert "too long: 300000 tokens" in answer.text


@pytest.mark.parametrize(
    "unit", [WORD, "a", " ", "=-", "\n", "1234567", "international", "的一是不", "😀"], ids=len
)
def test_a_text_that_just_fits_passes(unit):
    encoder = load_tokenizer().encoder
    text = (unit * (1 + 300_000 // len(unit)))[3:300_000]
    assert check_long_words(encoder, [text], len(encoder.encode(text)) // TOKEN_BYTES) is None
