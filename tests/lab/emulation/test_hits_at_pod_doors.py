"""A pod's own door reports the cache hit that its engine had, and not the one that its grant hoped for."""

from random import Random

import pytest

from lanternfall.config.loader import load_fleet
from lanternfall.engine.simulated.kv_chunks import ROW_BYTES
from lanternfall.protocol.node import ClusterConfig, Member, Node
from lanternfall.protocol.reference import STAND_IN_ALPHABET
from lanternfall.protocol.request import Request
from lanternfall.protocol.serving import Blocks, Granted, KvChunk, Offer, TokenFrame
from lanternfall.protocol.tokens import AT_LENGTH, pack_row
from lanternfall_lab.emulation.vllm_frontend import LocalScheduler
from lanternfall_lab.native.clock import Clock
from lanternfall_lab.sim.host import Host


class PodThatEvicts(Node):
    def on_message(self, sender, offer):
        if isinstance(offer, Offer):
            self.io.send(sender, Granted(offer.attempt, 0.0, 2, cached_tokens=128))
            frame = TokenFrame(pack_row(offer.attempt, 0, bytes(8), AT_LENGTH), cached_tokens=0)
            blocks = Blocks(offer.attempt, KvChunk(1, -1, bytes(ROW_BYTES), 0, cached_tokens=0), 0.0)
            self.io.send(sender, frame if offer.reply else blocks)


@pytest.mark.parametrize("max_tokens", [1, 2], ids=["a prefill", "a reply"])
async def test_a_corrected_hit_is_the_one_reported(max_tokens):
    host = Host(Member("pod", "decode", "here", 1), Clock(), None, Random(0))
    door = LocalScheduler(host, ClusterConfig(load_fleet("laptop"), b"", STAND_IN_ALPHABET), PodThatEvicts)
    request = Request("r", "default", bytes(4 * 200), b"", b"", max_tokens, 0.0, 60.0)
    steps = [step async for step in door.serve(request, None)]
    assert (len(steps[-1].tokens), steps[-1].cached_tokens) == (max_tokens, 0)
