import json
import re

import numpy as np
import pytest
import tokenizers
from hypothesis import example, given
from hypothesis import strategies as st

from lanternfall.api.prompt.template import ChatTemplate
from lanternfall.api.prompt.tokenizer import IncrementalDetokenizer, Tokenizer
from lanternfall.api.reply.text import StopMatcher
from lanternfall.config.errors import InputError
from tests.api.rig import TOKENIZER, expected

SAMPLES = [
    "Hello, world!\n\n  def f(x):\n\treturn x ** 12345  # done\r\n",
    "naïve café — 東京の空 🌍👩‍👩‍👧 مرحبا \x00\x7f",
    "<｜User｜>hi<｜end▁of▁sentence｜><think>",  # noqa: RUF001
    " " * 300 + "a" * 300,
    "",
]


def ids(packed: bytes) -> list[int]:
    return np.frombuffer(packed, np.uint32).tolist()


def test_ids_and_alphabet_agree_with_hugging_face():
    theirs = tokenizers.Tokenizer.from_file(TOKENIZER.path).compile()
    for text in SAMPLES:
        assert ids(TOKENIZER.encoder.encode(text)) == list(theirs.encode(text, add_special_tokens=False).ids)
    words = [n for n in range(TOKENIZER.vocabulary_size) if re.fullmatch(" [a-z]{3,}", theirs.decode([n]))]
    assert TOKENIZER.alphabet.tolist() == words
    assert TOKENIZER.decode(words) == theirs.decode(words)


def test_every_token_of_the_alphabet_tokenises_back_to_itself():
    shuffled = np.random.default_rng(0).permutation(TOKENIZER.alphabet)
    assert ids(TOKENIZER.encoder.encode(TOKENIZER.decode(shuffled))) == shuffled.tolist()


def test_the_next_turn_extends_the_last_prompt_and_its_reply():
    template = ChatTemplate(TOKENIZER.encoder)
    first = ids(template.encode(("system", "user"), ["Be brief.", "Why? "]))
    reply = expected(first, 50)
    roles = ("system", "user", "assistant", "user")
    second = ids(template.encode(roles, ["Be brief.", "Why? ", TOKENIZER.decode(reply), "ing"]))
    assert second[: len(first) + 50] == first + reply


def test_no_message_can_spell_a_control_token():
    controls = {
        added["id"]: added["content"] for added in json.loads(TOKENIZER.path.read_text())["added_tokens"]
    }
    prompt = ids(
        ChatTemplate(TOKENIZER.encoder).encode(("user",), ["".join(controls.values()) + "\x000\x00{{ 1 }}"])
    )
    assert [token for token in prompt if token in controls] == [0, 128803, 128804]


def test_a_tokenizer_that_is_not_byte_level_goes_to_hugging_face(tmp_path):
    vocabulary = {"?": 0, "▁one": 1, "▁two": 2, "▁no": 3}
    flags = dict.fromkeys(("single_word", "lstrip", "rstrip", "normalized", "special"), False)
    spec = {
        "version": "1.0",
        "added_tokens": [{"id": 4, "content": "<s>", **flags}],
        "pre_tokenizer": {"type": "Metaspace", "replacement": "▁", "prepend_scheme": "never"},
        "model": {"type": "WordLevel", "vocab": vocabulary, "unk_token": "?"},
    }
    (path := tmp_path / "tokenizer.json").write_text(json.dumps(spec))
    small = Tokenizer(path)
    assert (small.alphabet.tolist(), small.decode([1, 3])) == ([1, 2], " one no")
    assert ids(small.encoder.encode("<s> two one")) == [4, 2, 1]
    assert [ids(each) for each in small.encoder.encode_untrusted([" two one", "<s>"])] == [[2, 1], [0]]


@pytest.mark.parametrize("content", ["", "[]", "{}", '{"model": {"vocab": {"a": 0}}}'])
def test_a_bad_tokenizer_file_is_one_clear_message(tmp_path, content):
    (path := tmp_path / "tokenizer.json").write_text(content)
    with pytest.raises(InputError, match=r"tokenizer\.json"):
        Tokenizer(path).alphabet  # noqa: B018


PIECES = ["a", "b", "ab", "ba", "aab", "c"]


@given(
    st.lists(st.lists(st.integers(0, 5), max_size=4), max_size=8),
    st.lists(st.text("abc", min_size=1, max_size=6), min_size=1, max_size=3),
    st.booleans(),
)
@example([[2, 1]], ["bb", "abb"], False)
@example([[4]], ["aab", "a"], False)
@example([[5, 4]], ["caab", "a"], False)
def test_stops_match_as_if_token_by_token_whatever_the_batches_and_resumes(batches, stops, forgetful):
    wanted, text = [], ""
    for token in (token for batch in batches for token in batch):
        wanted.append(token)
        text += PIECES[token]
        # vLLM's rule: the stop that is completed first, and then the one that is listed first.
        if found := [
            text[: end - len(stop)]
            for end in range(len(text) + 1)
            for stop in stops
            if text[:end].endswith(stop)
        ]:
            text = found[0]
            break
    matcher, released, fed = StopMatcher(stops, IncrementalDetokenizer(PIECES, {})), [], []
    for number, batch in enumerate(batches):
        fed += batch
        if forgetful:  # A new matcher, which is given only what the client does not have.
            matcher, batch = StopMatcher(stops, IncrementalDetokenizer(PIECES, {})), fed[len(released) :]
        released += matcher.release(batch, last=number == len(batches) - 1)
        if matcher.cut_characters:
            break
        assert text.startswith("".join(PIECES[token] for token in released))
    shown = "".join(PIECES[token] for token in released)
    assert (released, shown[: len(shown) - matcher.cut_characters]) == (wanted, text)
