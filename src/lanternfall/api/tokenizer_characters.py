"""The text of a reply, when tokens need not hold whole characters.

A real model may spell one character with several tokens. Those are held back until the character is whole,
so every event is valid text by itself, and a resumed stream needs no memory of a half-read character. The
text is that of decoding the whole reply at once, however its tokens are batched. As in vLLM, text that ends in
U+FFFD counts as unfinished, and is left out if the reply ends there.
"""

import codecs
from collections.abc import Mapping, Sequence

_decoder = codecs.getincrementaldecoder("utf-8")


class IncrementalDetokenizer:
    def __init__(self, texts: Sequence[str], fragments: Mapping[int, bytes]) -> None:
        """`fragments` are the bytes of the tokens that are not valid UTF-8 alone."""
        self.texts, self.fragments = texts, fragments

    def are_plain(self, tokens: Sequence[int]) -> bool:
        return self.fragments.keys().isdisjoint(tokens)

    def text(self, tokens: Sequence[int]) -> str:
        if self.are_plain(tokens):
            return "".join(map(self.texts.__getitem__, tokens))
        return b"".join(map(self._bytes_of, tokens)).decode(errors="replace")

    def pieces(self, tokens: Sequence[int]) -> list[str]:
        """For each token, the characters that it completes."""
        if self.are_plain(tokens):
            return [self.texts[token] for token in tokens]
        decode = _decoder("replace").decode
        return [decode(self._bytes_of(token)) for token in tokens]

    def whole(self, tokens: Sequence[int]) -> int:
        """How many of the first tokens can be sent without parting a character."""
        if self.are_plain(tokens):
            return len(tokens)
        decoder, count, last = _decoder("replace"), 0, ""
        for index, spelled in enumerate(map(self._bytes_of, tokens)):
            last = decoder.decode(spelled)[-1:] or last
            if last != "\ufffd" and not decoder.getstate()[0]:
                count = index + 1
        return count

    def _bytes_of(self, token: int) -> bytes:
        return self.fragments.get(token) or self.texts[token].encode()
