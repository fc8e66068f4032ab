"""A restore's sources have lost some of the chunks in which a settler remembers the calls that it has billed."""

import zlib
from collections import Counter
from itertools import product

import pytest
from msgspec.structs import replace

from lanternfall.cluster.store import restored_calls
from lanternfall.cluster.store.recount import LogCopy
from lanternfall.cluster.store.restored_log import Restored
from lanternfall.cluster.store.restored_usage import UsageRestore
from lanternfall.cluster.store.sources import Part
from lanternfall.protocol.node import StoreEntry
from lanternfall.records import waivers
from lanternfall.records.checkpoint import Checkpoint
from lanternfall.records.facts import pack
from lanternfall.records.log import Kind
from lanternfall.runtime.archive import Message
from tests.records.rig import DEADLINE_MS, NOON_MS, Rig, ended, request

CALLS, IN_A_CHUNK = 43, 8


def restore(rig, lost, kinds):
    messages = [
        Message(each.sequence, 0, f"records-0.{each.kind}.0", b"", zlib.compress(each.body))
        for each in rig.store.partitions[0]
        if each.kind in kinds
    ]
    parts = [Part("", each.seq, each.seq, 1, bytes, lambda _, each=each: [each]) for each in messages]
    for number in lost:
        del rig.store.table[f"calls.0.{number}"]
    keys = {f"usage.{key}": Message(1, 0, "", b"", each.value) for key, each in rig.store.table.items()}
    usage = UsageRestore(keys, 0, (warnings := []).append)
    usage.mend(0, Restored("records-0", is_table=False, count=1), lambda: LogCopy(parts, 1, 1, []), None)
    assert [each.partition(" of the lists of calls")[0] for each in warnings] == (
        [f"no source has {len(lost)}"] if lost else []
    )
    for subject, key in usage.new_keys().items():
        rig.store.table[subject.removeprefix("usage.")] = StoreEntry(key.body, 1)


NO_RECORD = pytest.mark.xfail(strict=True, raises=AssertionError, reason="Nothing names those calls.")
LOSSES = [
    *product([[], [0], [2], [4], [1, 3], range(5)], [[Kind.VERDICTS], [Kind.FACTS], list(Kind)]),
    pytest.param([0], [Kind.MARKS], marks=NO_RECORD),
]


@pytest.mark.parametrize(("lost", "surviving"), LOSSES, ids=str)
async def test_a_call_whose_chunk_was_lost_is_not_billed_again(monkeypatch, lost, surviving):
    for module in (waivers, restored_calls):
        monkeypatch.setattr(module, "CHUNK_BYTES", IN_A_CHUNK * waivers.KEY_BYTES)
    monkeypatch.setattr(restored_calls, "_FILES_AT_ONCE", 2)
    rig, at_ms = Rig(), NOON_MS

    async def complete(numbers):
        nonlocal at_ms
        at_ms += DEADLINE_MS - NOON_MS + 60_000
        page = 4 * (at_ms - NOON_MS) // 1000
        facts = [ended(request(n, page, at_ms), call=b"call-%03d" % n) for n in numbers]
        await rig.ship(*(replace(each, tenant=f"t{n}") for n, each in zip(numbers, facts, strict=True)))
        await rig.mark(at_ms + DEADLINE_MS - NOON_MS + 30_000)
        await rig.settle()

    for first in range(0, CALLS, 5):
        await complete(range(first, min(first + 5, CALLS)))
    restore(rig, lost, surviving)
    await complete(range(CALLS + 1))  # A further try of each, and one new call.
    verdicts = rig.verdicts().values()
    assert len(verdicts) == 2 * CALLS + 1
    assert Counter(each.tenant for each in verdicts if not each.is_waived) == {
        f"t{n}": 1 for n in range(CALLS + 1)
    }


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_lost_list_of_unfinished_calls_is_told_of(is_lost):
    values = {"checkpoint.0": zlib.compress(pack(Checkpoint(carrier_chunks=(0, 1))))}
    values |= {} if is_lost else {"carriers.0.0": pack((0, b""))}
    keys = {f"usage.{key}": Message(1, 0, "", b"", value) for key, value in values.items()}
    log, warnings = Restored("records-0", is_table=False, count=1), []
    UsageRestore(keys, 0, warnings.append).mend(0, log, pytest.fail, None)
    assert ["lists of unfinished calls" in each for each in warnings] == [True] * is_lost
