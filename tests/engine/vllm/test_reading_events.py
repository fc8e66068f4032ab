"""An engine's events are read alike, wherever the network cuts them."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from aiohttp import StreamReader
from aiohttp.http_exceptions import LineTooLong

from lanternfall.engine.vllm.wire import answers_in

EVENT = b'data: {"choices":[{"token_ids":[%d]}]}'
STREAM = EVENT % 1 + b"\n\n: comment\n" + EVENT % 2 + b"\r\n\r\n" + EVENT % 3


async def tokens_in(stream, piece_bytes):
    content = StreamReader(Mock(), limit=1000, loop=asyncio.get_running_loop())

    async def read():
        events = answers_in(SimpleNamespace(content=content))
        return [answer.choices[0].token_ids[0] async for answer, *_ in events]

    reading = asyncio.create_task(read())
    for start in range(0, len(stream), piece_bytes):
        content.feed_data(stream[start : start + piece_bytes])
        await asyncio.sleep(0)
    content.feed_eof()
    return await reading


@pytest.mark.parametrize("ending", [b"", b"\n\ndata: [DONE]\n\n"])
def test_each_event_is_read_once_and_in_order(ending):
    for piece_bytes in range(1, len(STREAM + ending) + 1):
        assert asyncio.run(tokens_in(STREAM + ending, piece_bytes)) == [1, 2, 3]


def test_an_endless_line_is_given_up():
    with pytest.raises(LineTooLong):
        asyncio.run(tokens_in(b"data: {" + b" " * 5000, 100))
