"""Many long messages reach one pod together."""

from itertools import chain

import msgspec
import pytest

from lanternfall.protocol import pieces
from lanternfall.protocol.pieces import OfferAssembler, OfferPiece, pieces_of
from lanternfall.protocol.serving import Render


def taking_turns(numbers):
    asks = [Render(n, b"{}", True, image_chat=bytes(2**20)) for n in numbers]
    turns = chain.from_iterable(zip(*[pieces_of(ask, ask.id) for ask in asks], strict=True))
    return [msgspec.msgpack.decode(msgspec.msgpack.encode(each), type=OfferPiece) for each in turns]


def arrivals(assembler, sent):
    return [whole.id for piece in sent if (whole := assembler.add("a", piece))]


@pytest.mark.parametrize("chats", [16, 17, 100])
def test_chats_whose_images_take_turns_on_a_link_all_arrive(chats):
    assert arrivals(OfferAssembler(float), taking_turns(range(chats))) == list(range(chats))


def test_a_full_pod_drops_only_newcomers_and_has_room_again_once_offers_are_abandoned(monkeypatch):
    monkeypatch.setattr(pieces, "_MAX_UNFINISHED_BYTES", 5 * 2**20)
    now_s = 0.0
    assembler = OfferAssembler(lambda: now_s)
    assert arrivals(assembler, taking_turns(range(10))) == [0, 1, 2, 3]
    assert not arrivals(assembler, taking_turns([10]))
    now_s = assembler.drop_abandoned()
    assert assembler.drop_abandoned() is None
    assert arrivals(assembler, taking_turns(range(11, 15))) == [11, 12, 13, 14]
