"""Our encoders give the ids that Hugging Face's does, and gain nothing from words that they have seen."""

import json
import statistics
import sys
import time
from random import Random
from string import ascii_lowercase

import pytest
import tokenizers
from hypothesis import given, settings
from hypothesis import strategies as st

from lanternfall.api.prompt import encoder, history
from lanternfall.api.prompt.automata import Unsupported, always_splits, compile_patterns
from lanternfall.api.prompt.encoder import ByteLevelEncoder, PacedEncoder, build_encoder
from lanternfall.native import FALLBACK_OF
from lanternfall.native.bpe import BytePairEncoder
from tests.api.rig import TOKENIZER

_SUFFIX = r"(?i:'s|'t|'re|'ve|'m|'ll|'d)"
_REST = r"\p{N}{1,3}| ?[^\s\p{L}\p{N}]+[\r\n]*|\s*[\r\n]+|\s+(?!\S)|\s+"
_LEAD, _UPPER, _LOWER = (
    r"[^\r\n\p{L}\p{N}]?",
    r"[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]",
    r"[\p{Ll}\p{Lm}\p{Lo}\p{M}]",
)
_BYTES = {"type": "ByteLevel", "add_prefix_space": False, "trim_offsets": True, "use_regex": False}
_BOS = {
    "type": "TemplateProcessing",
    "single": [{"SpecialToken": {"id": "s", "type_id": 0}}, {"Sequence": {"id": "A", "type_id": 0}}],
    "pair": [{"Sequence": {"id": "A", "type_id": 0}}, {"Sequence": {"id": "B", "type_id": 0}}],
    "special_tokens": {"s": {"id": "s", "ids": [0], "tokens": ["s"]}},
}


def splitting(*steps):
    return {"pre_tokenizer": {"type": "Sequence", "pretokenizers": list(steps)}}


def by(pattern):
    return {"type": "Split", "pattern": {"Regex": pattern}, "behavior": "Isolated", "invert": False}


STYLES = {
    "deepseek": {},
    "llama 3": splitting(by(rf"{_SUFFIX}|{_LEAD}\p{{L}}+|{_REST}"), _BYTES) | {"post_processor": _BOS},
    "qwen": splitting(by(rf"{_SUFFIX}|{_LEAD}\p{{L}}+|{_REST}"), _BYTES) | {"normalizer": {"type": "NFC"}},
    "cased words": splitting(
        by(f"{_LEAD}{_UPPER}*{_LOWER}+{_SUFFIX}?|{_LEAD}{_UPPER}+{_LOWER}*{_SUFFIX}?|{_REST}"), _BYTES
    ),
    "gpt-2": splitting({"type": "Digits", "individual_digits": True}, _BYTES | {"use_regex": True}),
}
PIECES = [
    " ",
    "  ",
    "\r\n",
    "the",
    "The",
    "'s",
    "'LL",
    "1234",
    "東京",
    "e\u0301",
    "\u0338",
    "aaaa",
    "e ",
    "<think>",
    "<",
]
PIECES += ["<｜User｜>", "<｜end▁of▁sentence｜>", " internationalization", "=" * 70]  # noqa: RUF001
CHARACTERS = st.characters(exclude_categories=("Cs", "Cn"))
TEXTS = st.lists(st.text(CHARACTERS, max_size=5) | st.sampled_from(PIECES)).map("".join)


def ids(packed):
    return memoryview(packed).cast("I").tolist()


def library_for(spec):
    added = [each | {"special": True} for each in spec["added_tokens"]]
    return tokenizers.Tokenizer.from_str(json.dumps(spec | {"added_tokens": added})).compile()


@pytest.mark.parametrize("style", STYLES)
def test_both_versions_give_the_ids_that_hugging_face_does(style, monkeypatch):
    spec = TOKENIZER._read() | STYLES[style]
    spec["model"]["ignore_merges"] = style == "llama 3"
    theirs, compiled = library_for(spec), ByteLevelEncoder(spec)
    monkeypatch.setattr(encoder, "BytePairEncoder", FALLBACK_OF.get(BytePairEncoder, BytePairEncoder))
    versions = compiled, ByteLevelEncoder(spec)
    assert always_splits(*compile_patterns(encoder._patterns(spec)), history.CUT)
    monkeypatch.setattr(history, "_PIECE_CHARACTERS", 1)
    monkeypatch.setattr(history, "_MIN_CHARACTERS", 0)

    @settings(max_examples=300, derandomize=True)
    @given(TEXTS, st.booleans())
    def check(text, adds):
        plain = theirs.encode(text, add_special_tokens=False, encode_special_tokens=True).ids
        whole = theirs.encode(text, add_special_tokens=adds).ids
        for ours in versions:
            assert ids(ours.encode(text, add_special_tokens=adds)) == whole
            assert [*map(ids, ours.encode_untrusted([text, ""]))] == [plain, []]
            assert ids(ours.encode(text, add_special_tokens=adds, scope=b"a")) == whole
            assert [*map(ids, ours.encode_untrusted([text, text], b"a"))] == [plain, plain]

    check()


def test_every_character_splits_words_as_it_does_for_hugging_face():
    theirs = library_for(TOKENIZER._read())
    for first in (*range(0, 0xD800, 2048), *range(0xE000, sys.maxunicode, 2048)):
        text = "".join(f"  {each}the 12{each}345!{each}.\n" for each in map(chr, range(first, first + 2048)))
        assert ids(TOKENIZER.encoder.encode(text)) == theirs.encode(text).ids, hex(first)


def test_every_word_of_the_vocabulary_is_merged_as_hugging_face_merges_it():
    theirs, words = library_for(TOKENIZER._read()), TOKENIZER.texts
    assert [ids(TOKENIZER.encoder.encode(word)) for word in words] == [
        theirs.encode(word).ids for word in words
    ]


@pytest.mark.parametrize(
    "pattern", ["a*", "a+?", "a++", r"\w", r"\bx", "(?<=a)b", "a(?!bc)", "(a", "a)", "(a*)+b", "."]
)
def test_syntax_that_the_tables_cannot_express_is_refused(pattern):
    with pytest.raises(Unsupported):
        compile_patterns([pattern])


def test_a_tokenizer_with_such_syntax_goes_to_hugging_face():
    spec, text = TOKENIZER._read() | splitting(by(r"\w+?"), _BYTES), "Hello, there"
    assert ids(build_encoder(spec).encode(text)) == library_for(spec).encode(text).ids


@pytest.mark.parametrize("kind", [ByteLevelEncoder, PacedEncoder])
def test_words_that_it_has_seen_are_not_much_quicker(kind):
    """The library's own cache makes them 10 to 20 times as quick."""
    encode, rng = kind(TOKENIZER._read()).encode, Random(1)

    def cpu_s(text):
        started_s = time.thread_time()
        encode(text)
        return time.thread_time() - started_s

    texts = ["".join(rng.choices(ascii_lowercase + "   ", k=20_000)) for _ in range(31)]
    assert statistics.median(cpu_s(text) / cpu_s(text) for text in texts) < 2.5


async def test_half_a_character_is_refused(site):
    reply = await site.http.post(f"{site.url}/tokenize", content=rb'{"prompt": "\ud800"}')
    assert reply.status_code == 400
