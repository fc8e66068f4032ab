"""A restore whose sources have the usage table, but lack some of the verdicts that it had counted."""

import zlib

import pytest

from lanternfall.cluster.store.archive import parquet
from lanternfall.cluster.store.archive.shelf import Shelf, Span
from lanternfall.cluster.store.restore import restore
from lanternfall.cluster.store.sources import find_sources
from lanternfall.records.facts import pack
from lanternfall.records.jetstream import stream_configs
from lanternfall.records.log import Kind
from lanternfall.records.settler import Checkpoint
from lanternfall.runtime.archive import Message
from lanternfall.runtime.store import table_config
from tests.records.rig import Rig, ended, opened, request


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Only its verdict says that a request was counted."
)
async def test_a_request_whose_verdict_was_lost_is_not_billed_again():
    rig = Rig()
    await rig.ship(ended(request(0)), opened(request(1)))
    await rig.settle()
    (lost,) = rig.store.pages.pop((Kind.VERDICTS, 0))
    log = rig.store.partitions[0]
    log[log.index(lost)] = lost._replace(kind=Kind.GAP, body=b"")
    await rig.settle()
    assert [row.requests for row in await rig.usage()] == [1]


@pytest.mark.parametrize(("was_counted", "requests", "in_doubt"), [(True, 2, 1), (False, 1, 0)])
async def test_a_request_that_may_be_billed_again_is_in_doubt(was_counted, requests, in_doubt):
    rig = Rig()
    await rig.ship(ended(request(0)), opened(request(1)))
    await (rig.settle() if was_counted else rig.runner().run_round())
    (lost,) = rig.store.pages.pop((Kind.VERDICTS, 0))
    rig.store.partitions[0][-1] = lost._replace(kind=Kind.GAP, body=b"")
    rig.store.lost_from = (lost.sequence,)
    await rig.settle()
    assert [(row.requests, row.requests_in_doubt) for row in await rig.usage()] == [(requests, in_doubt)]
    await rig.ship(ended(request(1)), ended(request(2)))
    await rig.settle()
    assert [rig.verdicts()[request(n).id].is_in_doubt for n in (1, 2)] == [was_counted, False]


def test_a_restore_lists_the_end_of_a_log_that_only_the_usage_table_has_seen(tmp_path):
    configs = {
        each["name"]: {"max_bytes": -1} | each for each in [*stream_configs(), table_config("control")]
    }
    checkpoint = zlib.compress(pack(Checkpoint(through=9)))
    for subject, body in {"control.a": b"", "usage.checkpoint.0": checkpoint, "records-0.f.0": b""}.items():
        stream = subject.partition(".")[0]
        content = parquet.encode([Message(1, 1, subject, b"", body)], configs[stream])
        Shelf(tmp_path / "backup/id" / stream).add(Span(1, 1), content)
    (tmp_path / "new").mkdir()
    sources = find_sources(str(tmp_path / "backup"), pytest.fail)
    *_, log = restore(sources, tmp_path / "new", first_wins=False, warn=pytest.fail)
    assert (log.stream, log.gaps) == ("records-0", [(2, 9)])
