"""A peer's mistake costs an attempt, and never a token or the process."""

import pytest
from msgspec.structs import replace

from lanternfall.protocol.serving import Granted, Offer
from tests.scheduler.rig import Rig

MISTAKES = {
    "a grant of no blocks": (Granted, {"supplies_blocks": 0}),
    "a grant of too few": (Granted, {"supplies_blocks": 3}),
    "tokens ahead without their cache": (Granted, {"ahead": bytes(8), "ahead_cache": b"x"}),
    "an offer short of tokens": (Offer, {"tokens": bytes(4)}),
    "an offer short of hashes": (Offer, {"hashes": b""}),
}


@pytest.mark.parametrize(("kind", "changes"), MISTAKES.values(), ids=MISTAKES)
def test_the_request_is_served_exactly_after(kind, changes):
    rig = Rig(prefill=1, decode=1, lanes=1)
    rig.ask(10, 200)
    rig.run_for(0.5)
    rig.tamper = lambda _, __, message: replace(message, **changes) if isinstance(message, kind) else message
    client = rig.ask(3000, flex=True)
    rig.run_for(0.001)
    rig.tamper = lambda _, __, message: message
    rig.finish()
    assert client.outcome == "length"
    assert client.placements[0].offers > 1
