"""A turn tokenises little but its new text, and gains nothing from another cache domain's or salt's."""

from random import Random

import pytest

from lanternfall.api.prompt.automata import always_splits, compile_patterns
from lanternfall.api.prompt.history import CUT, TokenHistory
from tests.api.rig import TOKENIZER

WORDS = Random(0).choices(TOKENIZER.alphabet.tolist(), k=20_000)
TEXT = TOKENIZER.decode(WORDS)


class Counting:
    characters = 0

    def __call__(self, text):
        self.characters += len(text)
        return TOKENIZER.encoder.encode(text)


@pytest.mark.parametrize(
    ("first", "second", "is_shared"), [(b"a", b"a", True), (b"a", b"b", False), (b"", b"", False)]
)
def test_only_its_own_scope_saves_a_turn_any_work(first, second, is_shared):
    history, turn = TokenHistory(counting := Counting(), may_cut=True), TEXT + "ing, and so on"
    history.encode(TEXT, first)
    counting.characters = 0
    assert history.encode(turn, second) == TOKENIZER.encoder.encode(turn)
    assert counting.characters < 5000 if is_shared else counting.characters == len(turn)


def test_it_stays_within_its_size_and_keeps_what_is_used():
    history = TokenHistory(counting := Counting(), may_cut=True, max_bytes=30_000)
    for number in range(100):
        history.encode(TEXT[:2000], b"\xff")
        history.encode(TEXT[:9000], bytes([number]))
        assert history.size_bytes <= 30_000
    assert counting.characters == 2000 + 100 * 9000


@pytest.mark.parametrize(
    "patterns", [[], [r"\p{N}+"], [r"[a-z ]+"], [r"[a-z]+ ?|\s+"], [r"[a-z]+(?! )|\s+"], [r"e x", r"\s+"]]
)
def test_no_text_is_cut_where_a_word_could_span_the_cut_or_depend_on_it(patterns):
    assert not always_splits(*compile_patterns(patterns), CUT)
