"""Byte-pair encoding that remembers nothing from one text to the next, so all tenants can share it."""

from array import array
from collections.abc import Iterator
from heapq import heappop, heappush

from lanternfall.native import compiled

# A table of moves has a row of uint16 for each state, and a column for each class of characters. State 0 is dead.
CLASSES = 256
START = 1
INSIDE = 254  # The class of a character's later bytes.
END = 255  # The class of the end of the text.
MATCHED = 0x8000  # Set in a move if the pattern matches the text before the character.
NO_TOKEN = 0xFFFFFF  # Every id is lower.


@compiled
class BytePairEncoder:
    def __init__(
        self,
        classes: bytes,
        tables: list[bytes],
        vocabulary: dict[bytes, int],
        merges: bytes,
        ignores_merges: bool,
    ) -> None:
        """`classes` is by code point. Each table splits the pieces that the one before it left.

        `merges` has three uint32 for each, best first: two tokens, and the token that they make. With
        `ignores_merges`, a word that is in the vocabulary is one token, whatever its bytes would merge into.
        """
        self._classes = classes
        self._tables = [memoryview(table).cast("H") for table in tables]
        self._vocabulary = vocabulary
        ids = array("I", merges)
        self._merges = {(ids[at], ids[at + 1]): (at, ids[at + 2]) for at in range(0, len(ids), 3)}
        self._ignores_merges = ignores_merges

    def encode(self, text: str) -> bytes:
        """Returns packed ids. A byte that has no token is left out."""
        words = [text]
        for table in self._tables:
            words = [piece for word in words for piece in self._split(word, table)]
        return array("I", [token for word in words for token in self._merge(word.encode())]).tobytes()

    def _split(self, text: str, table: memoryview) -> Iterator[str]:
        """Yields each match, and the text between matches."""
        classes = [*(self._classes[ord(character)] for character in text), END]
        done = start = 0
        while start < len(text):
            state, at, end = START, start, 0
            while state:
                is_match, state = divmod(table[state * CLASSES + classes[at]], MATCHED)
                end = at if is_match else end
                at += 1
            if end:
                yield from filter(None, (text[done:start], text[start:end]))
                done = end
            start = end or start + 1
        if done < len(text):
            yield text[done:]

    def _merge(self, word: bytes) -> list[int]:
        """Merges the best pair of neighbours, or the first of equals, until none can be merged."""
        if self._ignores_merges and word in self._vocabulary:
            return [self._vocabulary[word]]
        tokens = [self._vocabulary.get(bytes([byte]), NO_TOKEN) for byte in word]
        tokens = [NO_TOKEN, *(token for token in tokens if token != NO_TOKEN), NO_TOKEN]
        before, after = list(range(-1, len(tokens))), list(range(1, len(tokens) + 1))
        queue: list[tuple[int, int, int]] = []

        def offer(at: int) -> None:
            if merge := self._merges.get((tokens[at], tokens[after[at]])):
                heappush(queue, (merge[0], at, merge[1]))

        for at in range(len(tokens) - 1):
            offer(at)
        while queue:
            rank, at, merged = heappop(queue)
            if self._merges.get((tokens[at], tokens[after[at]])) == (rank, merged):
                tokens[at] = merged
                tokens[after[at]] = NO_TOKEN
                after[at] = after[after[at]]
                before[after[at]] = at
                offer(before[at])
                offer(at)
        return [token for token in tokens if token != NO_TOKEN]
