"""What nodes tell each other of their tables stays small as the store ages, and hides no loss."""

import asyncio
import shutil
import signal
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.cluster.manifest import read_manifest
from lanternfall.cluster.store import disk, lone_disk, replicas, reports, summaries
from lanternfall.cluster.store.comparison import Comparison
from lanternfall.cluster.store.replicas import Limits, Reader, Replica, Run, Value, key_digest
from lanternfall.cluster.store.server import StoreSite
from lanternfall.cluster.store.summaries import abridged, summary_of
from lanternfall.runtime.store import Table
from tests.cluster.store import test_last_copies
from tests.cluster.store.test_replicas import TABLE, keys, write
from tests.cluster.store.test_store import patiently
from tools.audit.store.harm import HARMS

store = test_last_copies.store


def usage_after(writes: list[int]) -> Replica:
    """Takes the key of each revision."""
    keys = {key_digest(b"%d" % key): Value(seq) for seq, key in enumerate(writes, 1)}
    runs = [Run(seq, seq, 0, 0) for seq, _ in sorted(keys.values())]
    return Replica("usage", Limits(max_msgs_per_subject=1), last_seq=len(writes), runs=runs, keys=keys)


def as_told(theirs: Replica, mine: Replica) -> Replica:
    return abridged({"usage": theirs}, summary_of({"usage": mine}))["usage"]


@pytest.mark.parametrize("seed", range(60))
def test_an_abridged_table_shows_the_same_losses_as_a_whole_one(seed):
    random = Random(seed)
    writes = [random.randrange(n + 1) if random.random() < 0.002 else n // 3 for n in range(6000)]
    mine, theirs = (usage_after(writes[: random.randint(5500, 6000)]) for _ in range(2))
    for replica in (mine, theirs):
        for key in random.sample(list(replica.keys), random.choice([0, 0, 1, 5])):
            del replica.keys[key]
    told = as_told(theirs, mine)
    assert (mine.lacks_any(told), told.lacks_any(mine)) == (mine.lacks_any(theirs), theirs.lacks_any(mine))


def test_a_year_of_totals_costs_a_few_kilobytes_and_a_few_questions():
    writes = [n // 2 for n in range(2 * 1536 * 365)]
    mine, theirs = usage_after(writes[:-100]), usage_after(writes)
    summary, comparison = summary_of({"usage": mine}), Comparison(None, None, None, None)
    comparison._answers = [told := abridged({"usage": theirs}, summary)]
    assert len(msgspec.json.encode(summary)) < 10_000 and len(msgspec.msgpack.encode(told)) < 30_000
    assert len(comparison.doubtful_gaps(mine)) < 100


def test_a_node_that_has_lost_more_keys_than_an_answer_holds_is_found_out(monkeypatch):
    monkeypatch.setattr(summaries, "MAX_KEYS", 200)
    theirs = usage_after(list(range(2000)))
    mine = replace(theirs, keys=dict(list(theirs.keys.items())[1000:]))
    assert len((told := as_told(theirs, mine)).keys) == 200 and mine.lacks_any(told)


@pytest.mark.parametrize("seed", range(20))
def test_an_answer_that_is_cut_is_not_taken_to_lack_what_it_leaves_out(monkeypatch, seed):
    """Key 0 is written again and again, as a checkpoint is, so its latest revision is cut off."""
    monkeypatch.setattr(summaries, "MAX_KEYS", 200)
    writes = [n if n % 10 else 0 for n in range(3000)]
    mine, theirs = usage_after(writes[: Random(seed).randrange(1, 2500)]), usage_after(writes)
    told = as_told(theirs, mine)
    assert len(told.keys) == 200 and not told.lacks_any(mine) and not mine.lacks_any(told)


@pytest.mark.parametrize("seed", range(20))
def test_a_look_goes_through_only_the_recent_keys_and_misses_no_loss(tmp_path, monkeypatch, seed):
    """Keys are written and replaced, and files vanish, whether or not they have a key's latest value."""
    random, reader, before, whole_before = Random(seed), Reader(tmp_path), Replica(), Replica()
    for first in range(1, 400, 7):
        names = [f"k{random.randrange(n) if random.random() < 0.3 else n}" for n in range(first, first + 7)]
        files = write(tmp_path, keys(*names, start=first), TABLE, "usage")
        if random.random() < 0.2:
            random.choice(sorted(files.iterdir())).unlink()
        whole = Reader(tmp_path).read()["usage"]
        with monkeypatch.context() as patch:
            patch.setattr(replicas, "_RECENT_KEYS", 20)
            now = reader.read()["usage"]
        assert len(now.keys) <= 40 and now.merged().keys == whole.keys
        assert now.first_lost(before) == now.first_lost(whole_before) == whole.first_lost(whole_before)
        assert replace(as_told(now, before), read_at_ns=0) == replace(
            as_told(whole, whole_before), read_at_ns=0
        )
        before, whole_before = now, whole
    assert len(now.older_keys) > 100


@pytest.fixture
def noted_files(tmp_path, monkeypatch):
    """A table of ten files, on a disk that has been read once."""
    monkeypatch.setattr(replicas, "_NOTED_KEYS", 5)
    files = write(tmp_path, keys(*(f"k{n % 80}" for n in range(99))), TABLE, "usage")
    Reader(tmp_path).read()
    return files


def read_afresh(root):
    return replace(Reader(root).read()["usage"], read_at_ns=0)


def test_a_start_parses_only_a_tables_last_file(tmp_path, noted_files, monkeypatch):
    def records_in(content, parse=disk.records_in):
        sizes.append(len(content))
        return parse(content)

    sizes, last_bytes = [], (noted_files / "9.blk").stat().st_size
    with monkeypatch.context() as patch:
        patch.setattr(disk, "records_in", records_in)
        disk.mend_header_lengths(tmp_path)
        quick = read_afresh(tmp_path)
        assert not lone_disk._has_lost_keys(noted_files.parent, lone_disk.Expected({}, 99, key_count=80))
    assert sum(sizes) == 4 * last_bytes
    shutil.rmtree(tmp_path / "notes")
    assert quick == read_afresh(tmp_path)


@pytest.mark.parametrize("spoiled", ["jetstream/$G/streams/usage/msgs/3.blk", "notes/usage-3-v1"])
@pytest.mark.parametrize("harm", ["flipped", "cut short", "removed"])
def test_its_notes_hide_no_damage(tmp_path, noted_files, spoiled, harm):
    HARMS[harm](tmp_path / spoiled, (tmp_path / spoiled).stat().st_size // 2 + 40)
    has_lost = lone_disk._has_lost_keys(noted_files.parent, lone_disk.Expected({}, 99, key_count=80))
    assert has_lost == spoiled.endswith(".blk")
    quick = read_afresh(tmp_path)
    shutil.rmtree(tmp_path / "notes")
    assert quick == read_afresh(tmp_path)


@pytest.mark.live
async def test_a_keeper_lists_only_the_keys_that_the_asker_may_lack(store):
    async with store.at(0) as connection:
        table = Table(connection, "usage")
        for first in range(0, 512, 16):
            await asyncio.gather(*(patiently(table.put, f"k{n}", b"1") for n in range(first, first + 16)))
    addresses, secret = (
        read_manifest(store.cluster.path).stores,
        (store.cluster.state / "secret").read_bytes(),
    )
    site = StoreSite("", 0, addresses, (), "", 0, 0, store.disks[0], secret)
    with store.stopped(signal.SIGTERM, 1):
        summary = summary_of(Reader(store.disks[1]).read())
        report = await reports.ask(site, site.client_addresses[0], store.names[0], summary=summary)
    assert report.replicas["usage"].shared and len(report.replicas["usage"].keys) < 512
