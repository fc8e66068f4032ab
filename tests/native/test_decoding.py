from copy import deepcopy

import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from lanternfall.native.decoding import COLUMNS, OWNER, short_of_room, step_to
from tests.native.fallbacks import fallback_of

slow_short_of_room, slow_step_to = fallback_of(short_of_room), fallback_of(step_to)
ALPHABET = np.arange(7, 1008, dtype=np.uint32)


@st.composite
def streams(draw):
    def between(low, high):
        return draw(st.integers(low, high))

    context, made = between(1, 120_000), between(1, 50)
    reply = made, made + between(1, 300), between(1, 2), between(0, 1)
    room, state = context + between(0, 300), between(-(2**63), 2**63 - 1)
    return between(0, 2**63 - 1), between(0, 3), context, *reply, between(0, 20), room, state


@given(st.lists(streams(), max_size=12), st.integers(1, 60))
def test_batches_step_alike(streams, stride):
    table, replies = np.array(streams, np.int64).reshape(-1, COLUMNS), [bytearray() for _ in streams]
    slow_table, slow_replies = deepcopy((table, replies))
    for step in range(0, 30 * stride, stride):
        assert short_of_room(table) == slow_short_of_room(table)
        _, _, endings = answer = step_to(table, replies, ALPHABET, step)
        assert answer == slow_step_to(slow_table, slow_replies, ALPHABET, step)
        assert (table.tolist(), replies) == (slow_table.tolist(), slow_replies)
        for slot, _ in endings:
            table[slot, OWNER] = slow_table[slot, OWNER] = 0
