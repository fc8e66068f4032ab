import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from lanternfall.engine.simulated import kv_chunks
from lanternfall.engine.simulated.kv_chunks import ROW_BYTES, KvReceiver, cut
from lanternfall.protocol.reference import state_of
from lanternfall.protocol.tokens import LAYER_GROUPS
from tests.engine.simulated.test_kv_cache_manager import context
from tests.scheduler.rig import text

HASHES, ROWS = context("abcd")
LAYERS = [
    cut(ROWS[first * ROW_BYTES : (first + 2) * ROW_BYTES], HASHES, first, group)
    for first in (0, 2)
    for group in range(LAYER_GROUPS)
]


@settings(deadline=None)
@given(st.integers(1, 400), st.integers(1, 400))
def test_cache_made_in_two_goes_gives_the_reference_state(first, second):
    tokens = text(first + second)
    rows = kv_chunks.compute(tokens[:first].tobytes(), 0, b"")
    rows = kv_chunks.continued(rows, first, kv_chunks.compute(tokens[first:].tobytes(), first, rows))
    assert kv_chunks.state_from(rows) == state_of(tokens)


@pytest.mark.parametrize("group", range(LAYER_GROUPS))
def test_a_missing_layer_spoils_the_state(group):
    table = kv_chunks.as_table(ROWS).copy()
    table[-1, 1 + group] = 0
    assert kv_chunks.state_from(table.tobytes()) != kv_chunks.state_from(ROWS)


def test_blocks_out_of_place_spoil_the_state_though_their_sum_is_right():
    swapped = kv_chunks.as_table(ROWS)[np.array([0, 2, 1, 3])]
    assert kv_chunks.state_from(swapped.tobytes()) != kv_chunks.state_from(ROWS)


@given(st.permutations(LAYERS))
def test_layers_may_come_in_any_order_and_twice_but_must_all_come(layers):
    kv_receiver = KvReceiver(HASHES, 0, 4)
    assert all(kv_receiver.take(kv_chunk, 0.0) for kv_chunk in layers[1:] * 2)
    assert kv_receiver.rows_if_complete(4) is None
    assert kv_receiver.whole_rows() == ROWS[: layers[0].first_block * ROW_BYTES]
    assert kv_receiver.take(layers[0], 0.0)
    assert kv_receiver.rows_if_complete(4) == ROWS


def test_blocks_that_come_again_in_other_chunks_are_counted_once():
    kv_receiver = KvReceiver(HASHES, 0, 4)
    for kv_chunk in (cut(ROWS[: 3 * ROW_BYTES], HASHES, 0), *LAYERS[: LAYER_GROUPS + 1]):
        assert kv_receiver.take(kv_chunk, 0.0)
    assert kv_receiver.arrived_blocks == 3 + 1 / LAYER_GROUPS


SPOILT = {
    "a flipped bit": replace(LAYERS[0], data=b"\1" + LAYERS[0].data[1:]),
    "called another layer": replace(LAYERS[0], layer_group=1),
    "put at another block": replace(LAYERS[0], first_block=2),
    "of another prefix": cut(context("xb")[1], context("xb")[0], 0),
    "beyond the context": cut(context("abcde")[1], HASHES, 0),
}


@pytest.mark.parametrize("kv_chunk", SPOILT.values(), ids=SPOILT)
def test_a_kv_chunk_is_refused(kv_chunk):
    assert not KvReceiver(HASHES, 0, 4).take(kv_chunk, 0.0)
