"""Skimming must never change what a client saw, however the stream is cut up or damaged."""

from dataclasses import astuple
from unittest.mock import Mock, patch

from hypothesis import given
from hypothesis import strategies as st

from lanternfall_lab.loadgen import connection
from lanternfall_lab.loadgen.history import Attempt
from lanternfall_lab.native.skimming import skim
from tests.native.fallbacks import fallback_of

HEAD = b'data: {"id":"req-1","choices":[{"index":0,"delta":{"content":"'
TAIL = b'],"finish_reason":null}]}\n\n'
STATUS = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"


def chunk(body):
    return b"%x\r\n%b\r\n" % (len(body), body)


def event(ids, text=b" word", tail=TAIL):
    said = b'%b"},"token_ids":[%b' % (text * len(ids), b",".join(b"%d" % each for each in ids))
    return b"id: after-%d\n%b%b%b" % (sum(ids), HEAD, said, tail)


USUAL = st.lists(st.integers(1, 200_000), min_size=1, max_size=5).map(event)
ODD = st.sampled_from(
    [
        b": keep-alive\n",
        b"data: [DONE]\n\n",
        event([0]),
        event([10**9]),
        event([]),
        event([5], b"\\u00e9"),
        event([5], tail=b'],"finish_reason":"stop"}]}\n\n'),
        event([5], tail=b'],"token_ids":[5]}]}\n\n'),
    ]
)


@st.composite
def streams(draw):
    reads = [bytearray(chunk(body)) for body in draw(st.lists(USUAL | ODD, max_size=12))]
    for _ in range(draw(st.integers(0, 3)) if reads else 0):
        index = draw(st.integers(0, len(reads) - 1))
        read = reads[index]
        at = draw(st.integers(0, len(read)))
        match draw(st.sampled_from(["cut", "join", "damage"])):
            case "cut":
                reads[index : index + 1] = read[:at], read[at:]
            case "join":
                reads[index : index + 2] = [bytearray().join(reads[index : index + 2])]
            case _:
                read[at : at + 1] = draw(st.sampled_from([b"", b"0", b"7", b",", b"\n", b'"', b"a", b"\xff"]))
    return [bytes(read) for read in reads if read]


def seen(reads):
    transcript, client = connection.ReplyTranscript([Attempt("", 0.0)]), connection.SseConnection()
    client.connection_made(Mock())
    with patch.object(connection, "monotonic", iter(range(1000)).__next__):
        client.ask(b"", b"", transcript, Mock())
        for data in [STATUS, chunk(event([1])), *reads, b"0\r\n\r\n"]:
            client.data_received(data)
    client.abort()
    transcript.texts = "".join(transcript.texts)
    return astuple(transcript)


@given(streams())
def test_reads_are_skimmed_as_by_the_fallback(reads):
    timed = [(float(n), data) for n, data in enumerate(reads)]
    for first in range(len(reads) + 1):
        assert skim(timed, first, HEAD, TAIL) == fallback_of(skim)(timed, first, HEAD, TAIL)


@given(streams())
def test_a_client_sees_what_the_full_parsers_would(reads):
    with patch.object(connection, "_shape_in", lambda _: None):
        in_full = seen(reads)
    assert seen(reads) == in_full


def test_usual_events_are_not_decoded_one_by_one():
    with patch.object(connection, "_decode_chunk", Mock(wraps=connection._decode_chunk)) as decode:
        (attempt,), *_ = seen([chunk(event([n])) for n in range(2, 50)])
    assert (attempt.tokens, decode.call_count) == (list(range(1, 50)), 2)
