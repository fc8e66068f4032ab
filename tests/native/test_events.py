from array import array
from types import SimpleNamespace

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from lanternfall.native.events import (
    HOLE,
    KEY_BYTES,
    NUMBER,
    SseEncoder,
    digest_of,
    due_for_check,
    write_rows,
)
from lanternfall.protocol.tokens import ROW_TOKENS, ROW_WORDS, pack_row, unpack_rows
from tests.native.fallbacks import fallback_of

WORD = st.integers(0, 2**32 - 1)
LONG = st.integers(0, 2**64 - 1)
TIME_S = st.floats(0, 1e9)
PATTERN = st.lists(st.lists(st.binary(max_size=150), max_size=3).map(NUMBER.join), max_size=5).map(HOLE.join)
KEY = st.binary(min_size=KEY_BYTES, max_size=KEY_BYTES) | st.just(b"")
SSE_ENCODER = st.tuples(st.integers(0, 2**31), LONG, LONG, TIME_S, KEY, PATTERN)


def transport(write, is_closing=False):
    return SimpleNamespace(write=write, is_closing=lambda: is_closing)


def make(kind, position, digest, digest_key, deadline_s, key, pattern):
    sse_encoder = kind(position, digest, digest_key, deadline_s)
    sse_encoder.key, sse_encoder.pattern = key, pattern
    sse_encoder.texts = [b"a"]
    return sse_encoder


@given(SSE_ENCODER, st.lists(WORD, max_size=600), st.binary(max_size=5000), st.integers(0, 255), TIME_S)
def test_an_event_is_its_fallbacks(facts, tokens, text, end, now_s):
    def outcome(kind):
        sse_encoder = make(kind, *facts)
        return (
            sse_encoder.event(array("I", tokens), text, end, now_s),
            sse_encoder.position,
            sse_encoder.digest,
            sse_encoder.written_s,
            sse_encoder.number,
        )

    assert outcome(SseEncoder) == outcome(fallback_of(SseEncoder))


@given(st.lists(WORD, max_size=600), st.integers(0, 600), LONG)
def test_a_digest_is_its_fallbacks_however_the_tokens_are_grouped(tokens, cut, key):
    head, tail = array("I", tokens[:cut]).tobytes(), array("I", tokens[cut:]).tobytes()
    assert digest_of(tail, key, digest_of(head, key)) == fallback_of(digest_of)(head + tail, key)


ROW = st.tuples(
    st.integers(0, 3) | WORD,
    st.integers(0, ROW_TOKENS) | WORD,
    st.sampled_from([0, 0, 0, 1, 2**32 - 1]),
    st.lists(st.integers(0, 3), min_size=ROW_TOKENS, max_size=ROW_TOKENS),
).map(lambda row: [row[0], 1, 0, row[1], row[2], *row[3]])


@given(
    st.lists(st.tuples(SSE_ENCODER, st.sampled_from([False, True, None])), max_size=4),
    st.lists(ROW, max_size=8),
    st.lists(st.binary(max_size=900), min_size=3, max_size=4),
    st.sampled_from([[], [None]]),
    TIME_S,
)
def test_rows_are_written_as_by_the_fallback(sse_encoders, rows, texts, fragment, now_s):
    def outcome(kind, write):
        own, written = {slot: make(kind, *facts) for slot, (facts, _) in enumerate(sse_encoders)}, []
        for slot, (_, is_closing) in enumerate(sse_encoders):
            own[slot].transport = None if is_closing is None else transport(written.append, is_closing)
            own[slot].texts = texts + fragment
        result = write(own, np.array(rows, np.uint32).reshape(-1, ROW_WORDS), now_s)
        return (
            result,
            written,
            [
                (
                    sse_encoder.position,
                    sse_encoder.digest,
                    sse_encoder.written_s,
                    sse_encoder.uncounted_tokens,
                )
                for sse_encoder in own.values()
            ],
        )

    assert outcome(SseEncoder, write_rows) == outcome(fallback_of(SseEncoder), fallback_of(write_rows))


def test_tokens_for_a_connection_that_is_closing_do_not_count_as_sent():
    sse_encoder = make(SseEncoder, 0, 0, 0, 9.0, bytes(KEY_BYTES), HOLE)
    sse_encoder.transport = transport(pytest.fail, is_closing=True)
    assert write_rows({0: sse_encoder}, unpack_rows(pack_row(0, 0, bytes(4), 0)), 0.0) == [(0, [0], 0)]
    assert sse_encoder.position == 0


def test_a_write_may_close_every_stream():
    sse_encoders = {slot: make(SseEncoder, 0, 0, 0, 9.0, bytes(KEY_BYTES), HOLE) for slot in range(3)}
    every = list(sse_encoders.values())
    for slot in sse_encoders:
        sse_encoders[slot].transport = transport(lambda chunk: sse_encoders.clear())
    rows = unpack_rows(b"".join(pack_row(slot, 0, bytes(4), 0) for slot in range(3)))
    assert write_rows(sse_encoders, rows, 0.0) == []
    assert [each.position for each in every] == [1, 0, 0]


def test_streams_that_are_quiet_or_due_are_found_as_by_the_fallback():
    times = [(3.0, 0.5, 9.0), (1.0, 0.5, 9.0), (1.0, 1.0, 9.0), (3.0, 0.5, 1.0)]
    sse_encoders = {SseEncoder(0, 0, 0, 9.0): number for number in range(len(times))}
    for each, number in sse_encoders.items():
        each.written_s, each.quiet_s, each.check_s = times[number]
    for find in due_for_check, fallback_of(due_for_check):
        assert [sse_encoders[each] for each in find(sse_encoders, 2.0)] == [1, 3]


def test_a_writes_exception_is_the_callers():
    sse_encoder = make(SseEncoder, 0, 0, 0, 9.0, bytes(KEY_BYTES), HOLE)
    sse_encoder.transport = transport(lambda chunk: 1 / 0)
    with pytest.raises(ZeroDivisionError):
        write_rows({0: sse_encoder}, unpack_rows(pack_row(0, 0, bytes(4), 0)), 0.0)
