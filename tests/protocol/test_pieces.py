import msgspec

from lanternfall.config.cost_model import DEFAULT_CONTEXT_TOKENS
from lanternfall.protocol.pieces import OfferAssembler, for_a_link
from lanternfall.protocol.serving import Offer
from lanternfall.protocol.tokens import TOKEN_BYTES
from tests.scheduler.rig import Rig


def test_an_offer_whose_context_is_mostly_reply_crosses_a_link_in_pieces():
    rig, sent = Rig(), []
    rig.tamper = lambda sender, to, message: sent.append(message) or message
    rig.ask(110_000)
    rig.run_for(1)
    offer = next(each for each in sent if isinstance(each, Offer))
    offer.reply = msgspec.structs.replace(offer.reply, so_far=bytes(105_000 * TOKEN_BYTES))
    pieces, assembler = for_a_link(offer), OfferAssembler()
    assert max(len(msgspec.msgpack.encode(each)) for each in pieces) < DEFAULT_CONTEXT_TOKENS * TOKEN_BYTES
    assert [assembler.add("a", each) for each in pieces][-1] == offer
