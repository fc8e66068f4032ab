"""Finds a run's warm turns, from nothing but what its clients sent and got.

A turn is warm if its prompt begins with all the whole blocks of an earlier prompt to the same model, whose
reply was good and ended at most a minute before. Another process or machine may have sent that earlier prompt. So
each load generator keeps a small `TurnLog`, and the logs are joined once, when the run is scored.
See journal/finding-warm-turns.md.
"""

import struct
from collections.abc import Sequence
from hashlib import sha256
from math import ceil
from typing import NamedTuple

import numpy as np
from msgspec import Struct, field
from numpy.typing import NDArray

from lanternfall.config.cost_model import Profile
from lanternfall.native.mixing import sum_of_terms
from lanternfall.protocol.reference import MASK
from lanternfall.protocol.tokens import TOKEN_BYTES
from lanternfall_lab.limits import WARM_BLOCK_TOKENS, WARM_FOR_S, warm_ttft_limit_s

Prefix = tuple[int, int]  # A length in tokens, and a fingerprint of those tokens and the model.

_WARM_FOR_MS = round(WARM_FOR_S * 1000)
_REMEMBERED_MS = 90_000
_NO_FIRST_TOKEN = -1

# Each kind of row, as it is written and as it is read. Times are milliseconds from the start of the run.
_TURN, _TURNS = struct.Struct("<IiB"), np.dtype([("sent", "<u4"), ("ttft", "<i4"), ("prefixes", "u1")])
_PREFIX, _PREFIXES = struct.Struct("<Q?"), np.dtype([("fingerprint", "<u8"), ("would_be_prompt", "?")])
_ENDING, _ENDINGS = struct.Struct("<QI"), np.dtype([("fingerprint", "<u8"), ("ended", "<u4")])


def prefixes_of(pieces: Sequence[bytes | memoryview], model: str) -> list[Prefix]:
    """Returns the prefixes of a prompt that could be all the whole blocks of another, shortest first.

    `pieces` are its passages, replies and template frames, in order. Two prompts part where a piece ends, so only
    the last block boundary in each piece matters. The last prefix is all of this prompt's own whole blocks.
    """
    prompt = b"".join(pieces)
    fingerprint = int.from_bytes(sha256(model.encode()).digest()[:8], "little")
    prefixes = []
    end_bytes = 0
    covered = 0
    for piece in pieces:
        end_bytes += len(piece) if isinstance(piece, bytes) else piece.nbytes
        tokens = end_bytes // (TOKEN_BYTES * WARM_BLOCK_TOKENS) * WARM_BLOCK_TOKENS
        if tokens > covered:
            fingerprint += sum_of_terms(prompt[covered * TOKEN_BYTES : tokens * TOKEN_BYTES], covered)
            prefixes.append((tokens, fingerprint & MASK))
            covered = tokens
    return prefixes


class TurnLog(Struct):
    """Packed rows. The logs of several generators add up by being laid end to end."""

    turns: bytearray = field(default_factory=bytearray)  # Those after the warm-up.
    prefixes: bytearray = field(default_factory=bytearray)  # Of each of those turns, longest first.
    endings: bytearray = field(default_factory=bytearray)  # Of good replies, in the warm-up too.

    def add(self, other: "TurnLog") -> None:
        self.turns += other.turns
        self.prefixes += other.prefixes
        self.endings += other.endings


class TurnLogger:
    """Writes one generator's log."""

    def __init__(self, log: TurnLog, measure_from_s: float) -> None:
        self._log = log
        self._measure_from_s = measure_from_s
        # The latest endings that this generator saw, by fingerprint. They only keep the log short: a prefix that
        # is known to be warm makes all shorter ones irrelevant.
        self._recent: dict[int, int] = {}
        self._older: dict[int, int] = {}
        self._forgets_ms = _REMEMBERED_MS

    def note(
        self,
        profile: Profile,
        prefixes: Sequence[Prefix],
        prompt_tokens: int,
        sent_s: float,
        ttft_s: float | None,
        good_after_s: float | None,
    ) -> None:
        """Logs a turn that is over. `good_after_s` is how long its reply took, if that was good."""
        if not prefixes:
            return
        sent_ms = int(sent_s * 1000)
        if sent_s >= self._measure_from_s:
            count = 0
            for tokens, fingerprint in reversed(prefixes):
                limit_s = warm_ttft_limit_s(profile, prompt_tokens, tokens)
                self._log.prefixes += _PREFIX.pack(fingerprint, ttft_s is not None and ttft_s <= limit_s)
                count += 1
                ended_ms = self._recent.get(fingerprint) or self._older.get(fingerprint)
                if ended_ms and 0 <= sent_ms - ended_ms <= _WARM_FOR_MS:
                    break
            ttft_ms = _NO_FIRST_TOKEN if ttft_s is None else ceil(ttft_s * 1000)
            self._log.turns += _TURN.pack(sent_ms, ttft_ms, count)
        if good_after_s is not None:
            self._note_ending(prefixes[-1][1], ceil((sent_s + good_after_s) * 1000))

    def _note_ending(self, fingerprint: int, ended_ms: int) -> None:
        self._log.endings += _ENDING.pack(fingerprint, ended_ms)
        if ended_ms > self._forgets_ms:
            self._older = self._recent
            self._recent = {}
            self._forgets_ms = ended_ms + _REMEMBERED_MS
        self._recent[fingerprint] = ended_ms


class WarmTurns(NamedTuple):
    offered: int
    prompt: int
    ttft_ms: dict[int, int]  # Counts, of those that got a first token.


def find_warm_turns(log: TurnLog) -> WarmTurns:
    """Joins each turn to the endings before it. A turn is judged by the longest of its prefixes that is warm."""
    turns = np.frombuffer(log.turns, _TURNS)
    prefixes = np.frombuffer(log.prefixes, _PREFIXES)
    owners = np.repeat(np.arange(len(turns), dtype=np.uint32), turns["prefixes"])
    warm = _warm_rows(prefixes["fingerprint"], turns["sent"][owners], np.frombuffer(log.endings, _ENDINGS))
    warm_turns, longest = np.unique(owners[warm], return_index=True)
    ttft_ms = turns["ttft"][warm_turns]
    values, counts = np.unique(ttft_ms[ttft_ms != _NO_FIRST_TOKEN], return_counts=True)
    prompt = int(prefixes["would_be_prompt"][warm[longest]].sum())
    return WarmTurns(len(warm_turns), prompt, dict(zip(values.tolist(), counts.tolist(), strict=True)))


def _warm_rows(
    fingerprints: NDArray[np.uint64], sent_ms: NDArray[np.uint32], endings: NDArray[np.void]
) -> NDArray[np.intp]:
    """Returns, in order, the rows whose fingerprint has an ending in the minute before they were sent."""
    if not len(endings):
        return np.empty(0, np.intp)
    known, ranks = np.unique(endings["fingerprint"], return_inverse=True)
    moments = np.sort(ranks << 32 | endings["ended"])  # By fingerprint, and then by time.
    rows = np.argsort(fingerprints)  # Searching in order is faster, since it stays in the CPU's cache.
    wanted = fingerprints[rows]
    ranks = np.minimum(np.searchsorted(known, wanted), len(known) - 1)
    is_known = known[ranks] == wanted
    rows = rows[is_known]
    sent = ranks[is_known] << 32 | sent_ms[rows]
    has_ending = np.searchsorted(moments, sent - _WARM_FOR_MS) < np.searchsorted(moments, sent, "right")
    return np.sort(rows[has_ending])
