"""A bucket outgrows any disk, and its old files rot, expire or go cold. A restore takes what matters first."""

import shutil
import threading
import zlib
from random import Random

import msgspec
import pytest

from lanternfall.cli import stored
from lanternfall.cluster.store import merging, read_ahead, restored_log, seed
from lanternfall.cluster.store.archive import holdings, parquet
from lanternfall.cluster.store.archive.options import ArchiveOptions
from lanternfall.cluster.store.archive.shelf import Kind, Shelf, Span
from lanternfall.cluster.store.restore import restore
from lanternfall.cluster.store.sources import find_sources
from lanternfall.cluster.store.streams import stream_configs
from lanternfall.config.errors import InputError, NotDone
from lanternfall.records.checkpoint import Checkpoint, OpenPage
from lanternfall.records.facts import pack
from lanternfall.runtime.archive import Message, release_subject
from tests.cluster.live import eventually
from tests.cluster.store.archive import test_backup_and_restore
from tests.migrations.frozen_state import FrozenState

bucket = test_backup_and_restore.bucket

LOGS = ("records-0", "records-1")
CONFIGS = {each["name"]: {"max_bytes": -1} | each for each in stream_configs()}
LAST, UNSETTLED = 200, 171  # Each log has twenty files of ten messages.
OLD = f"id/records-0/{Span(51, 60).name}"
NEEDED = f"id/records-0/{Span(181, 190).name}"
TOTAL = zlib.compress(pack([1, 0, {}]))
OLD_TOTAL = f"id/usage/{Span(1, 1).name}"


def file_of(stream, first, last, config=None, version=0):
    messages = [
        Message(n, n * 10**9, f"{stream}.f.0", b"", zlib.compress(Random(n + version).randbytes(10_000)))
        for n in range(first, last + 1)
    ]
    return parquet.encode(messages, config or CONFIGS[stream])


def fill(bucket, released=UNSETTLED, checkpoint=None, tenants=None):
    tables = {
        "control": {"control.key": b"hash", **{release_subject(log): b"%d" % released for log in LOGS}},
        "usage": {"usage.totals.7.0.0.0": TOTAL, "usage.totals.8.0.0.0": TOTAL},
    }
    if tenants:
        tables["tenants"] = tenants
    if checkpoint:
        tables["usage"]["usage.checkpoint.0"] = zlib.compress(pack(checkpoint))
    for table, keys in tables.items():
        for n, (subject, body) in enumerate(keys.items(), 1):
            content = parquet.encode([Message(n, n, subject, b"", body)], CONFIGS[table], [])
            bucket.objects[f"id/{table}/{Span(n, n).name}"] = content
    for log in LOGS:
        for n in range(1, LAST, 10):
            bucket.objects[f"id/{log}/{Span(n, n + 9).name}"] = file_of(log, n, n + 9)
    lasts = {table: len(keys) for table, keys in tables.items()} | dict.fromkeys(LOGS, LAST)
    manifest = {name: holdings.Expected(CONFIGS[name], last) for name, last in lasts.items()}
    bucket.objects["id/manifest"] = holdings.pack(manifest)


class Disk:
    def __init__(self, path, monkeypatch, capsys):
        self.path, self._monkeypatch, self._capsys = path, monkeypatch, capsys

    def resize(self, total_bytes, free_bytes=None):
        usage = shutil.disk_usage("/")._replace(total=total_bytes, free=free_bytes or total_bytes)
        self._monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)

    def restore(self, **options):
        stored.restore(["s3://bucket"], self.path, **options)
        return "".join(self._capsys.readouterr())

    def fail_to_restore(self):
        with pytest.raises(NotDone) as failure:
            self.restore()
        return "".join([*self._capsys.readouterr(), str(failure.value)])

    def shelf(self, log="records-0"):
        return Shelf(self.path / "archive/restoring" / log)

    def numbers(self, log="records-0"):
        shelf = self.shelf(log)
        return [
            each.seq for span in shelf.files for each in holdings.read_file(span, shelf.path(span)).messages
        ]

    def subjects(self):
        keys = msgspec.msgpack.decode((self.path / "seed").read_bytes(), type=seed.Seed).keys
        return {each.subject for each in keys}


@pytest.fixture
def disk(tmp_path, monkeypatch, capsys):
    return Disk(tmp_path / "new", monkeypatch, capsys)


@pytest.mark.parametrize(("total", "free"), [(8_000_000, None), (10**12, 4_000_000)])
def test_the_newest_settled_records_fill_the_room_and_the_rest_is_named(bucket, disk, total, free):
    fill(bucket)
    disk.resize(total, free)
    said = disk.restore()
    assert {"control.key", "usage.totals.7.0.0.0"} <= disk.subjects()
    assert 1_900_000 < sum(disk.shelf(log).size_bytes for log in LOGS) < 2_020_000
    for log in LOGS:
        first = disk.numbers(log)[0]
        assert disk.numbers(log) == list(range(first, LAST + 1)) and 90 < first < 110
        assert disk.shelf(log).spans[0] == Span(1, first - 1, Kind.DROPPED)
        assert f"Left in the sources: numbers 1 to {first - 1}, from before 1970-01-01 00:01:" in said
    assert "No source" not in said


def test_an_archive_that_is_to_be_larger_gets_more(bucket, disk):
    fill(bucket)
    disk.resize(10_000_000)
    assert "Left in" not in disk.restore(archive_gib=1)
    assert disk.numbers() == list(range(1, LAST + 1))


KEPT = {
    "what is not released": (UNSETTLED, None, UNSETTLED),
    "what an older checkpoint has not read": (UNSETTLED, Checkpoint(through=120), 121),
    "a page that is open": (UNSETTLED, Checkpoint(through=190, open_pages={0: OpenPage(95, 0)}), 95),
    "one message, by which the drop is dated": (LAST + 1, None, LAST),
}


@pytest.mark.parametrize(("released", "checkpoint", "first"), KEPT.values(), ids=KEPT)
def test_a_disk_with_no_room_for_history_gets(bucket, disk, released, checkpoint, first):
    fill(bucket, released, checkpoint)
    disk.resize(1000)
    disk.restore()
    assert disk.numbers() == list(range(first, LAST + 1))


def test_a_disk_that_cannot_hold_the_unsettled_records_is_left_empty(bucket, disk, monkeypatch):
    def add_until_full(shelf, span, content=b"", add=Shelf.add):
        add(shelf, span, content)
        raise OSError(28, "No space left on device")

    fill(bucket)
    monkeypatch.setattr(Shelf, "add", add_until_full)
    assert "must hold the tables and unsettled records" in disk.fail_to_restore()
    assert not list(disk.path.rglob("*.parquet"))
    with pytest.raises(InputError, match="did not finish"):
        seed.require_no_unfinished_restore(disk.path)


def spoil(bucket, key, how, monkeypatch):
    content, span = bucket.objects[key], Span.named(key.rpartition("/")[2])
    match how:
        case int():
            bucket.statuses[key] = how
        case "missing":
            del bucket.objects[key]
        case "of a later format":
            with monkeypatch.context() as later:
                later.setattr(parquet, "FORMAT_VERSION", 2)
                bucket.objects[key] = file_of("records-0", *span.range)
        case _:
            bucket.objects[key] = {
                "empty": b"",
                "truncated": content[:-9],
                "corrupt": content[:40] + bytes(20) + content[60:],
                "a web page": b"<html></html>",
                "misnamed": file_of("records-0", 3, 4),
                "of another log": file_of("records-2", *span.range),
                "of another store": file_of(
                    "records-0", *span.range, CONFIGS["records-0"] | {"first_seq": 7}
                ),
            }[how]


# A bucket answers 404 for a file that has just expired, and 403 or 409 for one that is denied or in cold storage.
FAULTS = [403, 404, 409, "missing", "empty", "truncated", "corrupt", "a web page", "misnamed"]
FAULTS += ["of a later format", "of another log", "of another store"]


@pytest.mark.parametrize("how", [*FAULTS, 400, 503])
def test_an_unusable_file_of_settled_records_costs_only_those(bucket, disk, monkeypatch, how):
    fill(bucket)
    spoil(bucket, OLD, how, monkeypatch)
    said = disk.restore()
    assert disk.numbers() == [n for n in range(1, LAST + 1) if not 51 <= n <= 60]
    assert Span(51, 60, Kind.LOST) in disk.shelf()
    assert "No source has numbers 51 to 60. They were settled" in said and "could not be fetched" not in said


@pytest.mark.parametrize("how", FAULTS)
def test_an_unusable_file_of_needed_records_is_reported(bucket, disk, monkeypatch, how):
    fill(bucket)
    for key in (NEEDED, OLD_TOTAL):
        spoil(bucket, key, how, monkeypatch)
    said = disk.fail_to_restore() if (is_refused := how in (403, 409)) else disk.restore()
    assert len(disk.numbers()) == LAST - 10 and {"control.key", "usage.totals.8.0.0.0"} <= disk.subjects()
    assert "No source has numbers 181 to 190. Their requests may not have been settled" in said
    assert "No source has numbers 1 to 1. A key that was last written then is missing" in said
    assert said.count("could not be fetched") == (3 if is_refused else 0)  # For each file, and in the error.


@pytest.mark.parametrize("how", FAULTS)
@pytest.mark.parametrize("number", [1, 3], ids=["oldest", "newest"])
def test_a_restore_that_cannot_read_a_file_of_keys_fails(bucket, disk, monkeypatch, number, how):
    fill(bucket)
    spoil(bucket, f"id/control/{Span(number, number).name}", how, monkeypatch)
    said = disk.fail_to_restore()
    assert f"No source has numbers {number} to {number}." in said and "revoked" in said
    assert disk.numbers() == list(range(1, LAST + 1))


@pytest.mark.parametrize("status", [403, 409, 503])
@pytest.mark.parametrize("key", [NEEDED, OLD_TOTAL])
def test_a_bucket_that_fails_for_a_needed_file_fails_the_command_though_the_rest_is_restored(
    bucket, disk, key, status
):
    fill(bucket)
    bucket.statuses[key] = status
    said = disk.fail_to_restore()
    assert "Run this again" in said and said.count("are there but could not be fetched (1)") == 1
    assert "control.key" in disk.subjects()


def test_a_needed_file_is_not_missed_if_another_node_uploaded_its_messages(bucket, disk):
    fill(bucket)
    bucket.statuses[NEEDED] = 503
    bucket.objects[f"id/records-0/{Span(175, 195).name}"] = file_of("records-0", 175, 195)
    assert "No source" not in disk.restore()
    assert disk.numbers() == list(range(1, LAST + 1))


def test_a_store_does_not_restore_itself_without_a_needed_file_that_its_bucket_has(
    bucket, tmp_path, monkeypatch
):
    fill(bucket)
    bucket.statuses[NEEDED] = 403
    monkeypatch.setattr(merging.disk, "store_id", lambda _: "id")
    with pytest.raises(InputError, match="could not be fetched"):
        merging._fetch_and_merge(merging._Order(str(tmp_path), [], b"", ArchiveOptions("s3://bucket")))


STRAYS = [
    "logs//today",
    "id//x",
    "id/records-0//x",
    "id/records-0/../x",
    "other/a\tb",
    "other/manifest",
    f"copies/records-0/{Span(1, 10).name}",
    f"copies/id/quarantine/{Span(1, 10).name}",
    f"id/quarantine/{Span(1, 10).name}",
    f"id/records-0/old/{Span(1, 10).name}",
    f"id/records-0/{Span(9, 3).name}",
    f"id/records-0/{Span(1, 10**20 - 1).name}",
    f"id/records-0/{Span(900, 909).name}",
]


@pytest.mark.parametrize("key", STRAYS)
def test_a_foreign_object_changes_nothing(bucket, disk, key):
    fill(bucket)
    bucket.objects[key] = file_of("records-0", 900, 909, CONFIGS["records-0"] | {"first_seq": 900})
    assert "No source" not in disk.restore()
    assert disk.numbers() == list(range(1, LAST + 1)) and "control.key" in disk.subjects()


@pytest.mark.parametrize("status", [403, 404])
def test_with_no_manifest_all_is_restored_but_the_keys_are_in_doubt(bucket, disk, status):
    fill(bucket)
    bucket.statuses["id/manifest"] = status
    del bucket.objects[f"id/control/{Span(3, 3).name}"]
    assert (
        "lacks its manifest or that table's files, and may have lost its last writes to `control`"
        in disk.fail_to_restore()
    )
    assert disk.numbers() == list(range(1, LAST + 1)) and "control.key" in disk.subjects()


@pytest.mark.parametrize(
    ("lost", "is_in_doubt"),
    [
        ([f"id/control/{Span(3, 3).name}"], False),
        ([], True),
        ([f"id/control/{Span(3, 3).name}", f"other/id/records-0/{Span(191, 200).name}"], True),
    ],
    ids=["it is older", "it is as far", "it is further in a log"],
)
def test_a_backup_with_no_manifest_casts_no_doubt_if_a_sound_one_is_later(bucket, disk, lost, is_in_doubt):
    fill(bucket)
    manifest = holdings.unpack(bucket.objects.pop("id/manifest"), holdings.Manifest)
    manifest["records-0"].last -= 10 * (len(lost) > 1)
    bucket.objects |= {f"other/{key}": content for key, content in bucket.objects.items()}
    bucket.objects["other/id/manifest"] = holdings.pack(manifest)
    for key in lost:
        del bucket.objects[key]
    assert ("lacks its manifest" in disk.fail_to_restore()) if is_in_doubt else disk.restore()
    assert release_subject(LOGS[-1]) in disk.subjects()


def test_a_restore_that_lacks_a_write_to_the_tenants_fails(bucket, disk):
    fill(bucket, tenants={"tenants.ada": b"added", "tenants.bob": b"revoked"})
    del bucket.objects[f"id/tenants/{Span(2, 2).name}"]
    assert "some writes to `tenants`" in disk.fail_to_restore()
    assert "tenants.ada" in disk.subjects()


def test_history_ends_where_two_old_files_disagree(bucket, disk):
    fill(bucket)
    bucket.objects[f"id/records-0/{Span(45, 55).name}"] = file_of("records-0", 45, 55, version=1000)
    assert "Left in the sources: numbers 1 to 55" in disk.restore()
    assert disk.numbers() == list(range(56, LAST + 1))


@pytest.mark.parametrize("checkpoint", [None, Checkpoint(through=UNSETTLED - 1)], ids=["recount", "none"])
def test_files_in_cold_storage_are_not_all_tried(bucket, disk, monkeypatch, checkpoint):
    monkeypatch.setattr(restored_log, "MAX_UNUSABLE", 3)
    monkeypatch.setattr(read_ahead, "MAX_FILES", 2)
    fill(bucket, checkpoint=checkpoint)
    bucket.statuses = {f"id/records-0/{Span(n, n + 9).name}": 403 for n in range(1, 150, 10)}
    said = disk.restore()
    assert "Left in the sources: numbers 1 to 150" in said and "No source" not in said
    assert disk.shelf().spans[0] == Span(1, 150, Kind.DROPPED)
    assert len(bucket.statuses.keys() & set(bucket.downloads)) <= 4


@pytest.mark.parametrize(("stream", "files"), [("records-0", 3), ("control", 3)])
def test_files_are_fetched_together(bucket, disk, stream, files):
    def await_the_others(key):
        if key in newest:
            together.wait(30)

    fill(bucket)
    newest, together = (
        sorted(key for key in bucket.objects if f"/{stream}/" in key)[-files:],
        threading.Barrier(files),
    )
    bucket.before_download = await_the_others
    assert "No source" not in disk.restore() and not together.broken


def test_only_so_many_bytes_are_fetched_ahead():
    asked = []
    files = (asked.append(n) or n for n in range(100))
    for n, content in read_ahead.read_ahead(files, lambda _: read_ahead.MAX_BYTES // 4, bytes):
        assert content.result() == bytes(n) and len(asked) <= n + 4
    assert len(asked) == 100


@pytest.mark.live
@pytest.mark.timeout(900)
def test_requests_that_were_left_expire_and_are_billed_once_though_recorders_have_them(tmp_path, monkeypatch):
    monkeypatch.setattr("lanternfall.cluster.store.restore.lock", lambda *_: None)  # It lasts until exit.
    frozen = FrozenState("130ed6e0-up-stopped", tmp_path)
    for each in frozen.disks:
        shutil.rmtree(each)
    (target := frozen.state / "disks/store-0").mkdir()
    sources = find_sources(str(tmp_path / "backup"), pytest.fail)
    assert any(
        each.left for each in restore(sources, target, first_wins=False, warn=pytest.fail, max_bytes=1)
    )
    with frozen.running():
        frozen.check_usage()
        for request in frozen.requests:

            def look_up(request=request):
                response = frozen.get(f"/v1/requests/{request['id']}", request["tenant"])
                return response.status_code != 503 and response.json()

            assert eventually(look_up, within_s=60)["error"]["code"] == "request_expired"
        frozen.check_usage()
        frozen.check_keys_and_settings()
