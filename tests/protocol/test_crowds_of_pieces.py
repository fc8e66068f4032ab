"""Many long messages reach one pod together."""

from itertools import chain

import msgspec
import pytest

from lanternfall.protocol.pieces import OfferAssembler, OfferPiece, pieces_of
from lanternfall.protocol.serving import Render
from tests.known_issues import failing


@pytest.mark.parametrize("chats", [16, failing(17)])
def test_chats_whose_images_take_turns_on_a_link_all_arrive(chats):
    asks, assembler = (
        [Render(n, b"{}", True, image_chat=bytes(2**20)) for n in range(chats)],
        OfferAssembler(),
    )
    turns = chain.from_iterable(zip(*[pieces_of(ask, ask.id) for ask in asks], strict=True))
    pieces = (msgspec.msgpack.decode(msgspec.msgpack.encode(each), type=OfferPiece) for each in turns)
    assert [whole.id for piece in pieces if (whole := assembler.add("a", piece))] == list(range(chats))
