"""A bucket has lost some usage totals, and the new disk has no room for the verdicts that they were made of."""

import asyncio
import zlib
from collections import Counter
from datetime import UTC, datetime
from functools import partial
from itertools import count
from random import Random
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.cluster.store import read_ahead, restored_log, seed
from lanternfall.cluster.store.archive import holdings, parquet
from lanternfall.cluster.store.archive.shelf import Span
from lanternfall.cluster.store.recount import LogCopy, Recount
from lanternfall.cluster.store.restored_usage import UsageRestore
from lanternfall.cluster.store.sources import Part
from lanternfall.protocol.node import StoreEntry
from lanternfall.records.checkpoint import Checkpoint
from lanternfall.records.facts import pack
from lanternfall.records.jetstream import spares_subject
from lanternfall.records.log import Kind
from lanternfall.records.marks import FOREVER_MS
from lanternfall.records.spares import Spares
from lanternfall.records.usage import Query, add_usage, export_usage, key_of
from lanternfall.records.verdicts import Verdict
from lanternfall.runtime.archive import Message, release_subject
from lanternfall_lab.emulation.memory_log import MemoryLog, MemoryStore, MemoryTable
from tests.cluster.store.archive import test_restoring_a_bucket
from tests.cluster.store.archive.test_restoring_a_bucket import CONFIGS
from tests.records.rig import NOON_MS, Rig, ended, request
from tests.records.test_corrections import refund

bucket, disk = test_restoring_a_bucket.bucket, test_restoring_a_bucket.disk

LOG, LAST, COUNTED = "records-0", 40, 35
REPEATS = {12: 3, 31: 4}  # Two entries repeat earlier verdicts.
APART_MS = 80_000  # Between entries. All lie in one hour.
FIRSTS = [n for n in range(1, COUNTED + 1) if n not in REPEATS]


def verdict(n):
    n = REPEATS.get(n, n)
    tenant = "ada" if n % 2 else "bob"
    usage = {"prompt_tokens": n, "cached_tokens": 0, "completion_tokens": 1}
    return Verdict(
        id=f"req-{n}", arrived_ms=n * APART_MS, tenant=tenant, model="m", status="completed", **usage
    )


def log_file(first, last, garbled=0):
    messages = []
    for n in range(first, last + 1):
        body = zlib.compress(pack([verdict(n)]))
        body = body[:-1] if n == garbled else body
        messages.append(Message(n, n * APART_MS * 10**6, f"{LOG}.{Kind.VERDICTS}.0", b"", body))
    return {f"id/{LOG}/{Span(first, last).name}": parquet.encode(messages, CONFIGS[LOG])}


def totals_of(numbers):
    store = MemoryStore()
    asyncio.run(add_usage(MemoryTable(store), 0, [(n, verdict(n)) for n in numbers], numbers[-1]))
    return {f"usage.{key}": entry.value for key, entry in store.table.items() if key.startswith("totals")}


def fill(bucket, surviving, checkpoint=True):
    """The usage table's first file is missing. The log's files overlap, as those of two nodes do."""
    usage = totals_of(surviving) | {"usage.days.0": b"1"}
    usage |= {"usage.checkpoint.0": zlib.compress(pack(Checkpoint(through=COUNTED)))} if checkpoint else {}
    tables = {"control": (1, {release_subject(LOG): b"%d" % (COUNTED + 1)}), "usage": (2, usage)}
    lasts = {LOG: LAST}
    for table, (first, keys) in tables.items():
        messages = [
            Message(n, n, subject, b"", body) for n, (subject, body) in enumerate(keys.items(), first)
        ]
        lasts[table] = messages[-1].seq
        bucket.objects[f"id/{table}/{Span(first, lasts[table]).name}"] = parquet.encode(
            messages, CONFIGS[table], []
        )
    for first, last in ((1, 10), (1, 15), (11, 20), (21, 30), (31, 40)):
        bucket.objects.update(log_file(first, last))
    for other in ("records-1", "records-2", "records-3"):
        lasts[other], mark = 1, Message(1, 1, f"{other}.{Kind.MARKS}.0", b"", zlib.compress(b""))
        bucket.objects[f"id/{other}/{Span(1, 1).name}"] = parquet.encode([mark], CONFIGS[other])
    expected = {name: holdings.Expected(CONFIGS[name], last) for name, last in lasts.items()}
    bucket.objects["id/manifest"] = holdings.pack(expected)


def export(disk):
    store = MemoryStore()
    for key in msgspec.msgpack.decode((disk.path / "seed").read_bytes(), type=seed.Seed).keys:
        store.table[key.subject.removeprefix("usage.")] = StoreEntry(key.body, 1)
    return asyncio.run(export_usage(MemoryTable(store), Query()))


def billed(disk):
    return {row.tenant: row.prompt_tokens for row in export(disk).data}


def owed(numbers):
    return dict(sum((Counter({verdict(n).tenant: n}) for n in numbers), Counter()))


ADAS = [n for n in FIRSTS if n % 2]


@pytest.mark.parametrize(
    "surviving", [ADAS, FIRSTS[:7], FIRSTS], ids=["one is gone", "both are old", "whole"]
)
def test_each_request_that_was_left_in_the_bucket_is_in_the_totals_once(bucket, disk, surviving):
    fill(bucket, surviving)
    disk.resize(1000)
    said = disk.restore()
    assert "Left in the sources: numbers 1 to 35" in said and "lack" not in said
    assert billed(disk) == owed(FIRSTS) and "usage.checkpoint.0" in disk.subjects()
    assert not export(disk).holes


@pytest.mark.parametrize("fate", ["denied", "deleted"])
def test_verdicts_that_cannot_be_read_are_reported(bucket, disk, fate):
    fill(bucket, ADAS)
    if fate == "denied":
        bucket.statuses[f"id/{LOG}/{Span(21, 30).name}"] = 403
    else:
        del bucket.objects[f"id/{LOG}/{Span(21, 30).name}"]
    disk.resize(1000)
    assert "may lack the requests that were settled in numbers 21 to 30 " in disk.restore()
    assert billed(disk) == owed([n for n in FIRSTS if n % 2 or not 21 <= n <= 30])


@pytest.mark.parametrize("fate", ["denied", "garbled"])
def test_another_nodes_file_makes_up_for_a_bad_one(bucket, disk, fate):
    fill(bucket, ADAS)
    if fate == "denied":
        bucket.statuses[f"id/{LOG}/{Span(1, 10).name}"] = 403
    else:
        bucket.objects.update(log_file(1, 10, garbled=6) | log_file(1, 15, garbled=8))
    disk.resize(1000)
    assert "lack" not in disk.restore()
    assert billed(disk) == owed(FIRSTS)


def test_a_repeat_of_a_verdict_that_no_source_has_is_not_added_to_a_total_that_has_it(bucket, disk):
    fill(bucket, FIRSTS[:11])
    for last in (10, 15):
        del bucket.objects[f"id/{LOG}/{Span(1, last).name}"]
    disk.resize(1000)
    disk.restore()
    assert billed(disk) == owed(FIRSTS)


def test_without_a_checkpoint_every_verdict_is_counted(bucket, disk):
    fill(bucket, ADAS, checkpoint=False)
    disk.resize(1000)
    disk.restore()
    assert billed(disk) == owed([n for n in range(1, LAST + 1) if n not in REPEATS])


def is_in_a_hole(disk, n):
    arrived = datetime.fromtimestamp(verdict(n).arrived_ms / 1000, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    return any(each.since <= arrived <= each.until for each in export(disk).holes)


@pytest.mark.parametrize("has_room", [True, False])
@pytest.mark.parametrize("files", [[(21, 30)], [(1, 10), (1, 15)]], ids=["in the middle", "expired"])
def test_totals_that_cannot_be_made_up_show_a_hole(bucket, disk, files, has_room):
    fill(bucket, ADAS)
    for each in files:
        del bucket.objects[f"id/{LOG}/{Span(*each).name}"]
    disk.resize(10**9 if has_room else 1000)
    disk.restore()
    assert all(is_in_a_hole(disk, n) for n in range(files[0][0], files[0][1] + 1))
    assert not is_in_a_hole(disk, COUNTED)


def test_a_log_that_is_restored_empty_shows_a_hole(bucket, disk):
    """As from a backup that is older than the first mark, by which a settler would date the loss."""
    fill(bucket, FIRSTS)
    manifest = holdings.unpack(bucket.objects["id/manifest"], holdings.Manifest)
    del manifest["records-1"], bucket.objects[f"id/records-1/{Span(1, 1).name}"]
    bucket.objects["id/manifest"] = holdings.pack(manifest)
    disk.restore()
    assert is_in_a_hole(disk, COUNTED)


@pytest.mark.parametrize("draw", range(40))
def test_lost_totals_are_made_up_from_their_own_time(draw):
    """An entry comes every ten minutes. Some requests stay open for hours, and some verdicts are repeated."""
    random, store = Random(draw), MemoryStore()
    firsts, messages, keys, fetched = list[Verdict](), list[Message](), dict[str, Message](), set[int]()
    for n in range(1, 300):
        at_ms = 600_000 * n
        if is_repeat := firsts and random.random() < 0.1:
            its = random.choice(firsts[-30:])
        else:
            arrived_ms = max(at_ms - random.choice([1, 1, 1, 4 * 3600_000]), 0)
            its = replace(verdict(1), id=f"req-{n}", arrived_ms=arrived_ms, tenant=random.choice("abc"))
        subject = f"{LOG}.{Kind.VERDICTS}.{its.arrived_ms // 3600_000}"
        messages.append(Message(n, at_ms * 10**6, subject, b"", zlib.compress(pack([its]))))
        if not is_repeat:
            firsts.append(its)
            asyncio.run(add_usage(MemoryTable(store), 0, [(n, its)], n))
            key = key_of(its, 0)
            keys[key] = Message(n, at_ms * 10**6, key, b"", store.table[key].value)
    after_ms = 600_000 * random.randrange(300)
    lost = after_ms, after_ms + 3600_000
    surviving = {key: each for key, each in keys.items() if not lost[0] < each.at_ns // 10**6 < lost[1]}
    parts = [
        Part("", each.seq, each.seq, 1, bytes, lambda _, each=each: fetched.add(each.seq) or [each])
        for each in messages
    ]
    recount = Recount(0, LogCopy(parts, 1, 1, []), surviving)
    made_up = recount.run(lost, 299, FOREVER_MS)

    def rows(values):
        store.table |= {key: StoreEntry(value, 1) for key, value in values.items()}
        return asyncio.run(export_usage(MemoryTable(store), Query())).data

    assert made_up.keys() & keys.keys() == keys.keys() - surviving.keys() and not recount.unread
    assert rows({}) == rows(made_up) and len(fetched) < 100


@pytest.mark.parametrize("failing_read", [0, 1])
def test_a_file_that_fails_only_one_of_the_recounts_reads_is_reported(failing_read):
    reads = count()

    def part(first, last):
        def parse(content):
            if first == 21 and next(reads) == failing_read:
                raise parquet.Unreadable("503")
            return holdings.read_file(Span(first, last), content.result()).messages

        (content,) = log_file(first, last).values()
        return Part("", first, last, len(content), lambda: content, parse)

    recount = Recount(0, LogCopy([part(1, 20), part(21, 30)], 1, 0, []), {})
    recount.run((0, FOREVER_MS), 30, FOREVER_MS)
    assert [each[:2] for each in recount.unread] == [(21, 30)]


def test_a_recount_tries_few_files_in_cold_storage_and_counts_all_that_follow(monkeypatch):
    def parse(n, _):
        if n <= 500:
            raise parquet.Unreadable("403")
        return [Message(n, 0, f"{LOG}.{Kind.VERDICTS}.0", b"", zlib.compress(pack([verdict(n)])))]

    monkeypatch.setattr(restored_log, "MAX_UNUSABLE", 3)
    monkeypatch.setattr(read_ahead, "MAX_FILES", 2)
    fetched = set()
    parts = [Part("", n, n, 1, partial(fetched.add, n), partial(parse, n)) for n in range(1, 521)]
    recount = Recount(0, LogCopy(parts, 1, 0, []), {})
    assert prompt_tokens_in(recount.run((0, FOREVER_MS), 520, FOREVER_MS)) == owed(range(501, 521))
    assert [each[:2] for each in recount.unread] == [(1, 500)] and len(fetched) <= 20 + 2 * 4


def prompt_tokens_in(values):
    (store := MemoryStore()).table |= {key: StoreEntry(value, 1) for key, value in values.items()}
    rows = asyncio.run(export_usage(MemoryTable(store), Query())).data
    return {row.tenant: row.prompt_tokens for row in rows}


@pytest.mark.timeout(600)
def test_a_repeat_is_known_after_millions_of_other_verdicts():
    """Those between are refusals, which cost least to count."""
    refusal = replace(verdict(1), is_refused=True)
    others = pack([replace(refusal, id=f"@@{n}") for n in range(420_000)])
    bodies = [pack([verdict(1)]), *(others.replace(b"@@", b"%d-" % n) for n in range(10))]
    bodies.append(pack([verdict(1), verdict(3)]))
    parts = [
        Part("", n, n, 1, bytes, lambda _, message=message: [message])
        for n, body in enumerate(bodies, 1)
        for message in [Message(n, 0, f"{LOG}.{Kind.VERDICTS}.0", b"", zlib.compress(body, 1))]
    ]
    made_up = Recount(0, LogCopy(parts, 1, 0, []), {}).run((0, FOREVER_MS), len(parts), FOREVER_MS)
    assert prompt_tokens_in(made_up) == owed([1, 3])


@pytest.mark.parametrize("lost_s", [(0, 20), (9000, 9020)], ids=["the first keys", "the last keys"])
def test_lost_corrections_and_lasting_holes_are_put_back_from_the_log(lost_s):
    store, messages, keys = MemoryStore(), [], {}
    for n, at_s in enumerate((10, 9010), 1):
        earlier = store.table.copy()
        spares = Spares([refund(n, 5000, 1000 * at_s)], [(n * 1000, n * 1000 + 1)])
        asyncio.run(asyncio.run(spares.save(MemoryTable(store))).append(MemoryLog(store), 0))
        for last, _, _, body in store.partitions[0][len(messages) :]:
            messages.append(Message(last, at_s * 10**9, spares_subject(0), b"", zlib.compress(body)))
        counted = [(last, replace(verdict(n), arrived_ms=1000 * at_s))]
        asyncio.run(add_usage(MemoryTable(store), 0, counted, last))
        for key, entry in store.table.items() - earlier.items():
            keys[key] = Message(n, at_s * 10**9, key, b"", entry.value)
    before = asyncio.run(export_usage(MemoryTable(store), Query()))
    surviving = {key: each for key, each in keys.items() if not lost_s[0] < each.at_ns // 10**9 < lost_s[1]}
    parts = [Part("", each.seq, each.seq, 1, bytes, lambda _, each=each: [each]) for each in messages]
    made_up = Recount(0, LogCopy(parts, 1, 1, []), surviving).run((1000 * lost_s[0], 1000 * lost_s[1]), 1, 0)
    store.table.clear()
    for key, value in ({key: each.body for key, each in surviving.items()} | made_up).items():
        store.table[key] = StoreEntry(value, 1)
    after = asyncio.run(export_usage(MemoryTable(store), Query()))
    assert (len(after.corrections), after.corrections, after.holes) == (2, before.corrections, before.holes)


@pytest.mark.parametrize("late_days", [1, 20])
async def test_the_hole_of_lost_verdicts_reaches_back_to_the_latest_records_that_a_settler_has_had(late_days):
    rig, settled_ms = Rig(), NOON_MS + late_days * 24 * 3600_000
    await rig.mark(settled_ms)
    await rig.ship(ended(request()))
    await rig.settle()
    saved = Message(1, settled_ms * 10**6, "", b"", rig.store.table["checkpoint.0"].value)
    restore = UsageRestore({"usage.checkpoint.0": saved}, 0, pytest.fail)
    restore._now_ms = settled_ms
    restore.mend(0, SimpleNamespace(count=0, last=0), None, None)
    assert [after_ms < NOON_MS for after_ms, _ in restore.holes] == [True]
