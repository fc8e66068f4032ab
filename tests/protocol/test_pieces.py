from random import Random

import msgspec
import pytest

from lanternfall.config.cost_model import DEFAULT_CONTEXT_TOKENS
from lanternfall.protocol.pieces import OfferAssembler, OfferPiece, for_a_link, pieces_of
from lanternfall.protocol.serving import Offer, Render
from lanternfall.protocol.tokens import TOKEN_BYTES
from tests.scheduler.rig import Rig


def test_an_offer_whose_context_is_mostly_reply_crosses_a_link_in_pieces():
    rig, sent = Rig(), []
    rig.tamper = lambda sender, to, message: sent.append(message) or message
    rig.ask(110_000)
    rig.run_for(1)
    offer = next(each for each in sent if isinstance(each, Offer))
    offer.reply = msgspec.structs.replace(offer.reply, so_far=bytes(105_000 * TOKEN_BYTES))
    pieces, assembler = for_a_link(offer), OfferAssembler(float)
    assert max(len(msgspec.msgpack.encode(each)) for each in pieces) < DEFAULT_CONTEXT_TOKENS * TOKEN_BYTES
    assert [assembler.add("a", each) for each in pieces][-1] == offer


@pytest.mark.parametrize("size_bytes", [1, 2**18, 2**20 + 1, 33 * 2**20])
def test_images_come_whole_from_pieces_in_any_order_and_twice(size_bytes):
    ask, assembler = (
        Render(1, bytes(300_000), True, image_chat=Random(1).randbytes(size_bytes)),
        OfferAssembler(float),
    )
    sent = [msgspec.msgpack.encode(each) for each in pieces_of(ask, ask.id)]
    Random(2).shuffle(sent)
    *early, last = [
        assembler.add("a", msgspec.msgpack.decode(each, type=OfferPiece)) for each in sent[:1] + sent
    ]
    assert not any(early) and last == ask
