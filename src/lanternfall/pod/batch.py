"""The simulated engine's tokens: the state of every decoding stream, stepped together in numpy.

Tokens are made when they are sent, several steps at a time. Nothing here knows any prompt, and nothing
outside learns when a reply will stop until it does.
"""

import numpy as np
from numpy.typing import NDArray

from lanternfall.model import token_rows
from lanternfall.model.messages.serving import Reply
from lanternfall.model.reference import (
    MASK,
    NATURAL_STOP_ODDS,
    POSITION_STEP,
    POSITION_WORDS,
    Tokens,
    mix,
    mix_words,
    stops_naturally,
    term,
)
from lanternfall.model.token_log import TokenLog, grown
from lanternfall.model.token_rows import AT_LENGTH, GOES_ON, ROW_TOKENS, STOPPED, Rows

Slots = NDArray[np.int64]

# The columns of the table of counters.
_ATTEMPT, _OWNER, _CONTEXT, _MADE, _LAST, _ENDING, _NATURAL, _STEP, _ROOM = range(9)
_STEP_WORD = np.array(POSITION_STEP, np.uint64)
_MOST_STEPS_OWED = 3 * ROW_TOKENS  # A late timer is made up for; a long freeze is not.


class Batch:
    def __init__(self, alphabet: Tokens) -> None:
        self.log = TokenLog()
        self._alphabet = alphabet
        self._alphabet_words = alphabet.astype(np.uint64)
        self._size = np.array(len(alphabet), np.uint64)
        self._state = np.zeros(0, np.uint64)
        self._counters = np.zeros((0, 9), np.int64)  # An owner of 0 marks a free slot.
        self._free: list[int] = []

    def first_token(self, state: int, context_tokens: int, made: int, reply: Reply) -> tuple[int, int, int]:
        """One step for a stream that is joining: its token, whether that ends the reply, and its new state."""
        draw = mix(state)
        token = int(self._alphabet[draw % len(self._alphabet)])
        last, ending, natural = _ending_of(reply)
        end = ending if made + 1 >= last else STOPPED if natural and stops_naturally(draw) else GOES_ON
        return token, end, state + term(token, context_tokens) & MASK

    def add(
        self, attempt: int, owner: int, state: int, context_tokens: int, made: bytes, reply: Reply, step: int
    ) -> int:
        """Returns the stream's slot. It makes nothing more until it is given room."""
        if not self._free:
            self._grow()
        slot = self._free.pop()
        self._state[slot] = state
        self._counters[slot] = (attempt, owner, context_tokens, len(made) // 4, *_ending_of(reply), step, 0)
        self.log.append(slot, made)
        return slot

    def remove(self, slot: int) -> None:
        self._counters[slot, _OWNER] = 0
        self.log.clear(slot)
        self._free.append(slot)

    def reassign(self, slot: int, attempt: int, owner: int) -> None:
        self._counters[slot, _ATTEMPT], self._counters[slot, _OWNER] = attempt, owner

    def set_room(self, slot: int, context_tokens: int) -> None:
        self._counters[slot, _ROOM] = context_tokens

    def context_tokens(self, slot: int) -> int:
        return int(self._counters[slot, _CONTEXT])

    def short_of_room(self) -> list[int]:
        """Streams that could run out of reserved memory within one row."""
        table = self._counters
        wanted = np.minimum(table[:, _LAST] - table[:, _MADE], ROW_TOKENS)
        short = (table[:, _ROOM] - table[:, _CONTEXT] < wanted) & (table[:, _OWNER] != 0)
        slots: list[int] = short.nonzero()[0].tolist()
        return slots

    def step_to(self, step: int) -> tuple[Slots, NDArray[np.int64], Rows]:
        """Runs every stream up to that step. Gives the slots, owners and rows of those that moved, by owner."""
        table = self._counters
        owed = np.minimum(step - table[:, _STEP], table[:, _ROOM] - table[:, _CONTEXT])
        slots = ((owed > 0) & (table[:, _OWNER] != 0)).nonzero()[0]
        slots = slots[table[slots, _OWNER].astype(np.uint16).argsort(kind="stable")]
        rows = np.zeros((len(slots), token_rows.ROW_WORDS), np.uint32)
        table = table.take(slots, axis=0)
        if not len(slots):
            return slots, table[:, _OWNER], rows
        left = table[:, _LAST] - table[:, _MADE]
        counts = np.minimum(np.minimum(owed[slots], ROW_TOKENS), left)
        counts, stopped = self._generate(slots, table, counts, rows)
        rows[:, : token_rows.POSITION].view(np.int64)[:, 0] = table[:, _ATTEMPT]
        rows[:, token_rows.POSITION] = table[:, _MADE]
        rows[:, token_rows.COUNT] = counts
        rows[:, token_rows.END] = np.where(counts == left, table[:, _ENDING], stopped * STOPPED)
        table[:, _CONTEXT] += counts
        table[:, _MADE] += counts
        table[:, _STEP] = np.maximum(table[:, _STEP] + counts, step - _MOST_STEPS_OWED)
        self._counters[slots] = table
        self.log.append_rows(slots, rows)
        return slots, table[:, _OWNER], rows

    def _generate(
        self, slots: Slots, table: NDArray[np.int64], counts: NDArray[np.int64], rows: Rows
    ) -> tuple[NDArray[np.int64], NDArray[np.bool_]]:
        """Fills in the tokens. Returns the counts, cut short where a reply stopped naturally, and where."""
        natural = table[:, _NATURAL] != 0
        any_natural, stopped = natural.any(), np.zeros(len(slots), np.bool_)
        state, position = self._state[slots], POSITION_WORDS[table[:, _CONTEXT]]
        for column in range(int(counts.max())):
            draw = mix_words(state)
            tokens = self._alphabet_words.take((draw - draw // self._size * self._size).view(np.int64))
            rows[:, token_rows.TOKENS + column] = tokens
            live = counts > column
            tokens += position
            np.add(state, mix_words(tokens), out=state, where=live)
            position += _STEP_WORD
            if any_natural:
                stops = ((draw >> 32) % NATURAL_STOP_ODDS == 0) & natural & live
                counts[stops] = column + 1
                stopped |= stops
        self._state[slots] = state
        return counts, stopped

    def _grow(self) -> None:
        old = len(self._state)
        new = max(old + old // 2, 16)
        self._state, self._counters = grown(self._state, new), grown(self._counters, new)
        self.log.grow(new)
        self._free += range(new - 1, old - 1, -1)


def _ending_of(reply: Reply) -> tuple[int, int, bool]:
    """The reply's greatest length, how it ends there, and whether it may stop sooner."""
    if 0 < reply.sim_output_tokens < reply.max_tokens:
        return reply.sim_output_tokens, STOPPED, False
    return reply.max_tokens, AT_LENGTH, not (reply.ignore_eos or reply.sim_output_tokens)
