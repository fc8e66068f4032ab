from contextlib import suppress
from itertools import pairwise

import pytest
from hypothesis import given
from hypothesis import strategies as st

from lanternfall.runtime.connection import FrameReader, ProtocolError, frame, padded


def read(reader: FrameReader, pieces: list[bytes]) -> list[bytes]:
    return [bytes(body) for piece in pieces for body in reader.feed(piece)]


def test_frames_arrive_whole_a_byte_at_a_time():
    stream = frame(b"one") + frame(b"") + padded(frame(b"three"), 100) + frame(b"x" * 300)
    assert read(FrameReader(), [bytes([byte]) for byte in stream]) == [b"one", b"", b"three", b"x" * 300]


@given(st.lists(st.tuples(st.binary(max_size=40), st.integers(0, 80))), st.lists(st.integers(0, 600)))
def test_where_the_reads_fall_makes_no_difference(messages, cuts):
    stream = b"".join(padded(frame(body), size) for body, size in messages)
    pieces = [stream[a:b] for a, b in pairwise([0, *sorted(cuts), len(stream) + 600])]
    assert read(FrameReader(), pieces) == [body for body, _ in messages]


def test_a_padded_message_is_not_heard_until_all_that_it_stands_for_has_come():
    stream, reader = padded(frame(b"cache"), 5000), FrameReader()
    assert len(stream) == 5000
    assert read(reader, [stream[:-1]]) == []
    assert read(reader, [stream[-1:]]) == [b"cache"]


def test_an_oversized_frame_is_refused_from_its_header_alone():
    with pytest.raises(ProtocolError):
        read(FrameReader(max_frame_bytes=10), [frame(bytes(11))[:4]])


@given(st.lists(st.binary(max_size=30)))
def test_noise_yields_only_bounded_frames_or_a_protocol_error(pieces):
    with suppress(ProtocolError):
        assert all(len(body) <= 16 for body in read(FrameReader(max_frame_bytes=16), pieces))
