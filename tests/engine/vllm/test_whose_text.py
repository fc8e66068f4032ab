"""A scheduler makes a reply's text only where it is sure to be the engine's. Otherwise the engine makes it."""

import json
from pathlib import Path
from typing import Any

import pytest

from lanternfall.api.prompt.tokenizer import IncrementalDetokenizer, Tokenizer
from lanternfall.api.reply.text import StopMatcher
from tests.api.rig import TOKENIZER
from tests.engine.vllm.agents import added_up
from tests.engine.vllm.test_real_engine_paths import rig as rig

BYTE_LEVEL = {"type": "ByteLevel"}
GEMMA = [{"type": "Replace", "pattern": {"String": "▁"}, "content": " "}, {"type": "ByteFallback"}]
END, USER = {"content": "<end>", "special": True}, {"content": "<User>", "special": False}
LEAD, REST = (
    next(t for t, b in TOKENIZER.detokenizer.fragments.items() if b == x) for x in (b"\xc3", b"\xa9")
)


def folder(path: Path, added: tuple[Any, ...] = (END, USER), **parts: Any) -> Tokenizer:
    """`parts` are those of `tokenizer.json`, or the files beside it."""
    spec = {
        "model": {"type": "BPE", "vocab": {"a": 0, "Ġone": 1}},
        "decoder": parts.pop("decoder", BYTE_LEVEL),
        "normalizer": parts.pop("normalizer", None),
        "added_tokens": [{"id": token, **each} for token, each in enumerate(added, start=2)],
    }
    for name, content in (parts | {"tokenizer": spec}).items():
        (path / f"{name}.json").write_text(json.dumps(content))
    return Tokenizer(path / "tokenizer.json")


OURS: dict[str, dict[str, Any]] = {
    "byte level": {},
    "in a sequence": {"decoder": {"type": "Sequence", "decoders": [BYTE_LEVEL]}},
    "files that agree": {
        "tokenizer_config": {"eos_token": "<end>", "added_tokens_decoder": {"2": END, "3": USER}},
        "special_tokens_map": {"eos_token": END, "unk_token": "<not in the vocabulary>"},
        "added_tokens": {"<end>": 2},
    },
    "a normalizer that changes nothing": {
        "normalizer": {"type": "NFC"},
        "added": [USER | {"normalized": True}],
    },
}
THE_ENGINES: dict[str, dict[str, Any]] = {
    "byte fallback": {"decoder": {"type": "Sequence", "decoders": GEMMA}},
    "metaspace": {"decoder": {"type": "Metaspace"}},
    "word pieces": {"decoder": {"type": "WordPiece"}},
    "no decoder": {"decoder": None},
    "a further step": {"decoder": {"type": "Sequence", "decoders": [BYTE_LEVEL, {"type": "Strip"}]}},
    "a normalized token": {"normalizer": {"type": "Lowercase"}, "added": [USER | {"normalized": True}]},
    "an EOS that is not flagged": {"tokenizer_config": {"eos_token": "<User>"}},
    "a word named as special": {"special_tokens_map": {"additional_special_tokens": ["a"]}},
    "another flag": {"tokenizer_config": {"added_tokens_decoder": {"2": END, "3": USER | {"special": True}}}},
    "a token that only another file has": {"added_tokens": {"<new>": 4}},
    "two EOS tokens": {
        "tokenizer_config": {"eos_token": "<end>"},
        "special_tokens_map": {"eos_token": "<x>"},
    },
}


@pytest.mark.parametrize("case", OURS | THE_ENGINES)
def test_only_what_can_be_decoded_exactly_is_decoded_here(tmp_path, case):
    assert folder(tmp_path, **(OURS | THE_ENGINES)[case]).decodes_exactly == (case in OURS)


def test_added_tokens_go_through_the_decoder(tmp_path):
    added = tuple({"content": content} for content in ("ĠĠ", "Ġ x", "<€é>"))
    assert folder(tmp_path, added).detokenizer.pieces([2, 3, 4]) == ["  ", "Ġ x", "<€é>"]


def test_the_tokenizers_own_eos_ends_a_reply_too(tmp_path):
    files = {"tokenizer_config": {"eos_token": "<end>"}, "generation_config": {"eos_token_id": 3}}
    assert folder(tmp_path, **files).stop_tokens == {2: None, 3: 3}


def test_as_in_vllm_no_stop_string_is_seen_in_text_that_ends_inside_a_character():
    matcher = StopMatcher(["x"], IncrementalDetokenizer([], {0: b"x\xc3", 1: b"\xa9"}))
    assert (matcher.release([0], last=False), matcher.matched) == ([], None)
    assert (matcher.release([1], last=False), matcher.cut_characters) == ([0, 1], 2)


@pytest.mark.parametrize(
    ("prompt", "is_exact", "is_passed_through"),
    [
        ([5000, 6000], True, False),
        ([5000, LEAD, REST], True, False),
        ([5000, LEAD], True, True),
        ([5000, LEAD, 1, 1, 1, 1, 1], True, True),
        ([5000, 6000], False, True),
    ],
)
async def test_the_engine_makes_the_text_that_a_scheduler_cannot(
    rig, monkeypatch, prompt, is_exact, is_passed_through
):
    monkeypatch.setattr(Tokenizer, "decodes_exactly", property(lambda _: is_exact), raising=False)
    site = await rig.start()
    heard = await site.run({"prompt": prompt, "max_tokens": 3, "stream": True, "stop": "never"})
    assert heard.text
    assert any("stop" in call for call in rig.calls) == is_passed_through


async def test_a_kept_reply_is_cut_at_the_stop_string_in_its_last_token(rig, monkeypatch):
    site = await rig.start()
    body = {"prompt": [5000, 6000], "max_tokens": 40, "stream": True, "seed": 1, "return_token_ids": True}
    plain = await site.run(body)
    body["stop"] = TOKENIZER.texts[plain.tokens[9]][1:]
    whole = await site.run(body, x_deadline_ms="4000")
    monkeypatch.setattr(site.core, "submit", lambda _: None)
    # Shortly before it would give up, a resume that no pod has served looks for a kept reply.
    late = await site.run(body, last_event_id=whole.marks[0][0])
    assert late.text and whole.text.endswith(late.text)
    assert added_up(late.events)[0]["stop_reason"] == body["stop"]
