"""The simulated engine's tokens: the state of every decoding stream, stepped together by `native.decoding`.

Tokens are made when they are sent, several steps at a time. Nothing here knows any prompt, and nothing
outside learns when a reply will stop until it does.
"""

import numpy as np

from lanternfall.native import decoding
from lanternfall.native.decoding import ATTEMPT, CONTEXT, OWNER, ROOM, Endings, Frames
from lanternfall.protocol.messages import Reply
from lanternfall.protocol.reference import MASK, Tokens, mix, stops_naturally, term
from lanternfall.protocol.request_arrays import grown
from lanternfall.protocol.request_token_rows import AT_LENGTH, GOES_ON, STOPPED


class DecodeBatch:
    def __init__(self, alphabet: Tokens) -> None:
        self._alphabet = np.ascontiguousarray(alphabet, np.uint32)
        self._table = np.zeros((0, decoding.COLUMNS), np.int64)
        self._replies: list[bytearray] = []  # By slot.
        self._free: list[int] = []

    def first_token(self, state: int, context_tokens: int, made: int, reply: Reply) -> tuple[int, int, int]:
        """One step for a stream that is joining: its token, whether that ends the reply, and its new state."""
        draw = mix(state)
        token = self._alphabet.item(draw % len(self._alphabet))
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
        signed_state = state - (state >> 63 << 64)
        self._table[slot] = (
            attempt,
            owner,
            context_tokens,
            len(made) // 4,
            *_ending_of(reply),
            step,
            0,
            signed_state,
        )
        self._replies[slot] += made
        return slot

    def remove(self, slot: int) -> None:
        self._table[slot, OWNER] = 0
        self._replies[slot].clear()
        self._free.append(slot)

    def reassign(self, slot: int, attempt: int, owner: int) -> None:
        self._table[slot, ATTEMPT], self._table[slot, OWNER] = attempt, owner

    def set_room(self, slot: int, context_tokens: int) -> None:
        self._table[slot, ROOM] = context_tokens

    def context_tokens(self, slot: int) -> int:
        return self._table.item(slot, CONTEXT)

    def reply(self, slot: int) -> bytes:
        return bytes(self._replies[slot])

    def short_of_room(self) -> list[int]:
        return decoding.short_of_room(self._table)

    def step_to(self, step: int) -> tuple[Frames, int, Endings]:
        return decoding.step_to(self._table, self._replies, self._alphabet, step)

    def step_some_to(self, slots: list[int], step: int) -> tuple[Frames, int, Endings]:
        table, replies = self._table[slots], [self._replies[slot] for slot in slots]
        frames, made_tokens, endings = decoding.step_to(table, replies, self._alphabet, step)
        self._table[slots] = table
        return frames, made_tokens, [(slots[index], end) for index, end in endings]

    def _grow(self) -> None:
        old = len(self._table)
        new = max(old + old // 2, 16)
        self._table = grown(self._table, new)
        self._replies += [bytearray() for _ in range(old, new)]
        self._free += range(new - 1, old - 1, -1)


def _ending_of(reply: Reply) -> tuple[int, int, bool]:
    """The reply's greatest length, how it ends there, and whether it may stop sooner."""
    if 0 < reply.sim_output_tokens < reply.max_tokens:
        return reply.sim_output_tokens, STOPPED, False
    return reply.max_tokens, AT_LENGTH, not (reply.ignore_eos or reply.sim_output_tokens)
