"""What a second `up` keeps of the models and aliases that were published under the first."""

from itertools import count

import msgspec
from msgspec.structs import replace

from lanternfall.config.aliases import model_for
from lanternfall.config.models import Model
from lanternfall.config.settings import Settings
from tests.cluster.test_following_settings import FLEET, TableOfUp, lay_out, start_up


async def test_starting_again_moves_only_the_conversations_that_new_weights_must(tmp_path):
    async def models_after_start(written_at_ms, **weights):
        fleet = replace(FLEET, models=tuple(Model(name=name) for name in "abc"), aliases={"chat": weights})
        await start_up(tmp_path, table, written_at_ms, lay_out(fleet, ["host"], count(10_000).__next__))
        splits = msgspec.msgpack.decode(table.entry.value, type=Settings).catalog.alias_splits
        return "".join(model_for(b"%d" % n, weights, splits.get("chat")) for n in range(200))

    table = TableOfUp()
    first = await models_after_start(50, a=1.0, b=1.0)
    for written_at_ms in (5000, 9000):
        assert await models_after_start(written_at_ms, a=1.0, c=1.0) == first.replace("b", "c")
