"""Ways to find the cell that should serve a request. Each ranks the cells, and counts its messages."""

from collections import Counter
from dataclasses import dataclass
from random import Random
from typing import Protocol

from lanternfall.config.cost_model import Profile
from lanternfall.protocol.request import Request
from lanternfall.protocol.tokens import BLOCK_TOKENS, HASH_BYTES, TOKEN_BYTES
from lanternfall.scheduler.state.pods import PodState

_DECODE_LANE_S = 0.1  # What a reply is taken to cost, beside its prefill.
_FETCH_SHARE = 0.25  # Fetching a prefix from another cell is priced at this share of computing it.
_BLUR = 0.3  # Costs are blurred by this share, so that all schedulers do not choose the same cell at once.
_HASHED_BLOCKS = 16
_ANCHORS = 3
_DIRECTORY_LASTS_S = 600.0


@dataclass(frozen=True)
class Answer:
    """What a cell knows of a prompt: its longest cached prefix, and the pod that holds it."""

    blocks: int = 0
    holder: PodState | None = None


class Cell(Protocol):
    def answer(self, request: Request) -> Answer: ...

    def occupancy(self) -> float: ...


@dataclass(frozen=True)
class Choice:
    cells: list[int]  # Best first. The others take the request if the first has no room.
    source: Answer  # The longest prefix that any cell named.
    round_trips: int


class Finder:
    """Knows only each cell's room, so it is the floor for the others."""

    def __init__(self, profile: Profile, rng: Random, *, fetches: bool) -> None:
        self.fetches = fetches
        self.messages: Counter[str] = Counter()
        self._profile = profile
        self._rng = rng

    def choose(self, request: Request, cells: list[Cell], now_s: float) -> Choice:
        return self._rank(request, cells, [], round_trips=0)

    def note_placed(self, request: Request, cell: int, now_s: float) -> None:
        """Hears which cell has been given the request."""

    def _rank(self, request: Request, cells: list[Cell], asked: list[int], round_trips: int) -> Choice:
        """Asks some cells for their prefix, and ranks all by lane time, at a price that rises with occupancy."""
        answers = {number: cells[number].answer(request) for number in asked}
        self.messages["ask"] += 2 * len(asked)
        source = max(answers.values(), key=lambda answer: answer.blocks, default=Answer())
        least_s = self._work_s(request, source.blocks)

        def cost(number: int) -> float:
            work_s = self._work_s(request, answers.get(number, Answer()).blocks)
            if self.fetches:
                work_s = least_s + _FETCH_SHARE * (work_s - least_s)
            price = (1 + cells[number].occupancy()) * (1 + _BLUR * self._rng.random())
            return (work_s + _DECODE_LANE_S) * price

        return Choice(sorted(range(len(cells)), key=cost), source if self.fetches else Answer(), round_trips)

    def _work_s(self, request: Request, cached_blocks: int) -> float:
        cached_tokens = cached_blocks * BLOCK_TOKENS
        return self._profile.work_s(len(request.tokens) // TOKEN_BYTES - cached_tokens, cached_tokens)


class PrefixHash(Finder):
    """Hashes the first 2,048 tokens. A request goes elsewhere only if that cell has no room."""

    def choose(self, request: Request, cells: list[Cell], now_s: float) -> Choice:
        home = self._key(request) % len(cells)
        others = [cell for cell in super().choose(request, cells, now_s).cells if cell != home]
        return Choice([home, *others], Answer(), round_trips=0)

    def _key(self, request: Request) -> int:
        key = request.hashes[: _HASHED_BLOCKS * HASH_BYTES][-HASH_BYTES:]
        return int.from_bytes(key, "little") if key else self._rng.getrandbits(32)


class ConversationHash(PrefixHash):
    """Hashes a conversation's true identity, which only the simulator knows, and so is the best case for a hash."""

    def __init__(self, profile: Profile, rng: Random, *, fetches: bool) -> None:
        super().__init__(profile, rng, fetches=fetches)
        self._keys: dict[object, int] = {}

    def _key(self, request: Request) -> int:
        return self._keys.setdefault(request.client.call.arrival.conversation, self._rng.getrandbits(32))


class AskAll(Finder):
    def choose(self, request: Request, cells: list[Cell], now_s: float) -> Choice:
        return self._rank(request, cells, list(range(len(cells))), round_trips=1)


class Directory(Finder):
    """Looks up which cells lately served the prompt's last anchors, and asks those and the emptiest.

    An anchor is the hash of a block at one of a few fixed depths. Each belongs to the shard that its value names,
    so a conversation's next turn finds the last one's entries with a few messages, however many shards there are.
    """

    def __init__(self, profile: Profile, rng: Random, *, fetches: bool) -> None:
        super().__init__(profile, rng, fetches=fetches)
        self._entries: dict[bytes, tuple[int, float]] = {}  # By anchor: a cell, and when it was written.

    def choose(self, request: Request, cells: list[Cell], now_s: float) -> Choice:
        anchors = _anchors(request.hashes)
        self.messages["directory"] += 2 * len(anchors)
        entries = [self._entries[anchor] for anchor in anchors if anchor in self._entries]
        named = [cell for cell, at_s in entries if now_s - at_s < _DIRECTORY_LASTS_S]
        roomiest = super().choose(request, cells, now_s).cells[0]
        return self._rank(request, cells, list(dict.fromkeys([*named[-2:], roomiest])), round_trips=2)

    def note_placed(self, request: Request, cell: int, now_s: float) -> None:
        for anchor in _anchors(request.hashes):
            self.messages["directory"] += 1
            self._entries[anchor] = cell, now_s


def _anchors(hashes: bytes) -> list[bytes]:
    """The hashes of the last few blocks whose depths are powers of two."""
    depths = [2**power for power in range((len(hashes) // HASH_BYTES).bit_length())]
    return [hashes[(depth - 1) * HASH_BYTES : depth * HASH_BYTES] for depth in depths[-_ANCHORS:]]
