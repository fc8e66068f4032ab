"""Replies from a real model: any token may come, and a character may take several."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from lanternfall.api.characters import Characters
from tests.api.rig import TOKENIZER, completion

TEXT = "a 𓀀𓀁 b ꙮ 龘, end"
END_OF_SENTENCE = 1
SPELLED = [b"a", b"", b"\xe4", b"\xb8", b"\xad", b"\xb8\xad\xe4", b"x\xf0\x9f", b"\x98\x80", b"\xff"]
CHARACTERS = Characters(["a", ""], dict(enumerate(SPELLED[2:], start=2)))


@given(st.lists(st.lists(st.integers(0, len(SPELLED) - 1), max_size=4)))
def test_text_is_the_same_however_tokens_are_batched(batches):
    held, shown = [], ""
    for batch in batches:
        held += batch
        count = CHARACTERS.whole(held)
        shown, held = shown + CHARACTERS.text(held[:count]), held[count:]
    whole = b"".join(SPELLED[token] for batch in batches for token in batch).decode(errors="replace")
    assert shown + CHARACTERS.text(held) == whole


def test_endless_first_bytes_do_not_hold_a_stream_up():
    assert CHARACTERS.whole([2] * 50) == 49


@pytest.mark.parametrize(("stop", "shown"), [([], TEXT), (["ꙮ"], "a 𓀀𓀁 b "), (["𓀁x"], TEXT)])
async def test_a_door_never_parts_a_character(rig, stop, shown):
    site = await rig.start(stepping=True)
    tokens = memoryview(TOKENIZER.encoder.encode(TEXT)).cast("I").tolist()
    assert not TOKENIZER.characters.are_plain(tokens)
    heard = await site.open(completion(100, stop=stop))
    site.core.jobs[site.core.last].left = [*tokens, END_OF_SENTENCE]
    while site.core.jobs:
        site.core.emit(1)
    await heard.until()
    assert heard.text == shown
    assert heard.tokens == [*tokens, END_OF_SENTENCE][: len(heard.tokens)]
    assert all(TEXT.startswith(TOKENIZER.characters.text(heard.tokens[:count])) for _, count in heard.marks)
