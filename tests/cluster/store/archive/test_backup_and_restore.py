"""A restore gives back every message under its number, and every key, and says what it could not."""

import os
import shutil
import threading
import time
import zlib
from email.utils import formatdate
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit

import pytest

from lanternfall.cluster.store import seed
from lanternfall.cluster.store.archive import shelf
from lanternfall.cluster.store.archive.mirror import Mirror
from lanternfall.cluster.store.archive.places import open_place
from lanternfall.cluster.store.backup import Incomplete, back_up
from lanternfall.cluster.store.restore import restore
from lanternfall.cluster.store.sources import find_sources
from lanternfall.config.errors import InputError
from lanternfall.runtime.archive import LogReader
from lanternfall.runtime.store import StoreConnection, Table, ask_store_id, table_config
from tests.cluster.store.archive.conftest import make_room

pytestmark = pytest.mark.live


def merge(target, *urls, first_wins=False):
    """Returns the log's result, and the warnings."""
    warnings = []
    sources = [source for url in urls for source in find_sources(str(url), warnings.append)]
    target.mkdir(exist_ok=True)
    results = restore(sources, target, first_wins=first_wins, warn=warnings.append)
    return next(each for each in results if each.stream == "log"), warnings


async def restored(start_rig, *urls):
    """Founds a store on those sources, as a node does, and starts its archivers."""
    rig = await start_rig("new")
    merge(disk := rig.disk_of(0), *urls)
    alone = StoreConnection([rig._address], b"secret", 1)
    async with alone.kept():
        await seed.plant(alone, disk)
    seed.finish(disk)
    rig.store_id = await ask_store_id(rig.connection)
    shelf.rename_if_present(disk, shelf.RESTORED, rig.store_id)
    for rank in range(3):
        await rig.start(rank)
    return rig


async def check_log(new, written):
    batch = await LogReader(new.connection, "log").read_all()
    assert {each.seq: (each.subject, each.body) for each in batch.messages} == written | new.written
    assert batch.lost == [(max(written) + 1, (await new.live.state()).config["first_seq"] - 1)]


async def test_a_backup_restores_into_a_new_store(rig, start_rig, tmp_path):
    await rig.create(table_config("members"))
    await Table(rig.connection, "members").put("a node that has left", b"its address")
    await Table(rig.connection, "control").put("settings", b"old")
    await rig.overflow()
    first = await back_up(rig.connection, place := open_place(str(tmp_path / "backup")))
    await rig.append(3)
    revision = await Table(rig.connection, "control").put("settings", b"new")
    assert (await back_up(rig.connection, place)).size_bytes < first.size_bytes / 10

    new = await restored(start_rig, tmp_path / "backup")
    assert new.store_id != rig.store_id
    entry = await Table(new.connection, "control").get("settings")
    assert entry.value == b"new" and entry.revision > revision
    assert await Table(new.connection, "members").keys() == []
    await new.append(3)
    await check_log(new, rig.written)
    await new.flush_all()
    await new.stop(0)  # The others have fetched what only its disk was given.
    await check_log(new, rig.written)


async def test_a_killed_nodes_disk_adds_what_no_archive_had(rig, start_rig):
    await Table(rig.connection, "control").put("settings", b"old")
    await rig.overflow()
    await rig.append(7)
    await Table(rig.connection, "control").put("settings", b"new")
    rig.server.kill()
    rig.server.wait()
    new = await restored(start_rig, rig.disk_of(1), rig.disk)
    await check_log(new, rig.written)
    assert (await Table(new.connection, "control").get("settings")).value == b"new"


@pytest.mark.parametrize("lacks", ["a configuration", "the control table"])
async def test_a_half_made_copy_restores_whichever_streams_it_had_reached(rig, start_rig, lacks):
    await rig.create(table_config("members"))
    await rig.append(7)
    rig.server.kill()
    rig.server.wait()
    streams = rig.disk / "jetstream/$G/streams"
    if lacks == "a configuration":  # The node was killed as it made that stream.
        (streams / "members/meta.inf").rename(streams / "members/meta.inf.tmp")
    else:
        shutil.rmtree(streams / "control")
        with pytest.raises(InputError, match="no source has the table"):
            merge(rig.folder / "refused", rig.disk)
    (rig.disk / "sealed").write_bytes(b"learning")
    new = await restored(start_rig, rig.disk)
    await check_log(new, rig.written)
    assert await Table(new.connection, "control").put("settings", b"new")


async def test_a_stream_that_a_half_made_copy_had_yet_to_open_takes_writes(rig, start_rig):
    await rig.create(table_config("members") | {"subjects": ["unopened.members"]})
    await rig.append(1)
    rig.server.kill()
    rig.server.wait()
    new = await restored(start_rig, rig.disk)
    assert await Table(new.connection, "members").put("someone", b"joined")


async def test_data_that_was_set_aside_is_read_only_if_it_is_named(rig, tmp_path):
    await rig.append(5)
    await Table(rig.connection, "control").put("settings", b"value")
    await rig.flush_all()
    await rig.append(2)
    rig.server.kill()
    rig.server.wait()
    aside = (rig.disk / "jetstream").rename(rig.disk_of(0) / "damaged-1")
    result, warnings = merge(tmp_path / "new", rig.disk_of(0))
    assert result.count == 5 and str(aside) in warnings[0]
    assert merge(tmp_path / "new", rig.disk_of(0), aside)[0].count == 7


async def test_gaps_are_reported_and_another_source_fills_them(rig, tmp_path):
    await rig.overflow()
    await Table(rig.connection, "control").put("settings", b"value")
    await rig.flush_all()
    files = rig.archives[0].shelf("log")
    damaged = files.files[2]
    files.path(damaged).write_bytes(files.path(damaged).read_bytes()[:-20])
    result, warnings = merge(tmp_path / "new", rig.disk_of(0))
    assert result.gaps == [(damaged.first, damaged.last)] and damaged.name in warnings[0]
    result, _ = merge(tmp_path / "new", rig.disk_of(0), rig.disk_of(1))
    assert result.gaps == [] and result.count == len(rig.written)


@pytest.mark.parametrize(("is_same_id", "why"), [(True, "different messages"), (False, "different stores")])
async def test_sources_that_disagree_are_refused_unless_the_first_wins(
    rig, start_rig, tmp_path, is_same_id, why
):
    other = await start_rig("other")
    await other.found()
    other.store_id = rig.store_id if is_same_id else "another"
    for each, count in ((rig, 5), (other, 9)):
        await each.append(count)
        await Table(each.connection, "control").put("settings", b"value")
        await (each.archivers.get(0) or await each.start(0)).flush()
    with pytest.raises(InputError, match=why):
        merge(tmp_path / "new", rig.disk_of(0), other.disk_of(0))
    assert not seed.is_present(tmp_path / "new")
    result, warnings = merge(tmp_path / "new", rig.disk_of(0), other.disk_of(0), first_wins=True)
    assert result.count == 5 and "left out" in warnings[0]


async def test_a_backup_that_lacks_what_an_absent_node_may_have_fails(rig, tmp_path):
    await rig.overflow()
    for rank in range(3):
        await rig.stop(rank)
    shutil.rmtree(rig.disk_of(0))
    await rig.start(0)
    with pytest.raises(Incomplete, match="a node that is away"):
        await back_up(rig.connection, open_place(str(tmp_path / "backup")), patience_s=1)


async def test_a_backup_that_fails_for_want_of_room_says_so(rig, tmp_path, monkeypatch):
    await rig.append(5)
    full = shutil.disk_usage(tmp_path)._replace(free=2**20)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: full)
    with pytest.raises(Incomplete, match=r"the archive of node . cannot be written.*room"):
        await back_up(rig.connection, open_place(str(tmp_path / "backup")), patience_s=1)


async def test_bad_input_is_refused_before_anything_is_written(rig, tmp_path):
    await rig.append(1)
    (tmp_path / "empty").mkdir()
    (tmp_path / "up/disks").mkdir(parents=True)
    for target, source, why in (
        (tmp_path / "new", tmp_path / "absent", "no such directory"),
        (tmp_path / "new", tmp_path / "empty", "holds no archive"),
        (tmp_path / "new", "ftp://127.0.0.1/backup", "must be a directory, or a bucket"),
        (rig.disk, rig.disk, "has a store's data"),
        (tmp_path / "up", rig.disk, "disks/store-0"),
    ):
        with pytest.raises(InputError, match=why):
            merge(target, source)
        assert not seed.is_present(target)


async def test_a_damaged_file_is_mended_before_it_is_mirrored(rig, tmp_path):
    await rig.stop(0)
    archiver = await rig.start(0, mirror=partial(Mirror, url=str(tmp_path / "mirror")))
    await Table(rig.connection, "control").put("settings", b"value")
    await rig.append(5)
    await archiver.flush()
    files = rig.archives[0].shelf("log")
    files.path(files.files[0]).write_bytes(b"rot")
    with pytest.raises(OSError, match="damaged"):
        await make_room(archiver)
    await archiver.flush()
    await make_room(archiver)
    result, warnings = merge(tmp_path / "new", tmp_path / "mirror")
    assert result.count == 5 and not warnings


def tag_of(content):
    return f'"{zlib.crc32(content):x}"'


class MockBucket(BaseHTTPRequestHandler):
    """As much of S3 as obstore uses here."""

    def do_PUT(self):
        content = self.rfile.read(int(self.headers["Content-Length"]))
        if self.server.swallows:
            self.server.swallows -= 1
            self.rfile.read(1)  # Until the client hangs up.
            return
        time.sleep(self.server.delay_s)
        if not self.server.is_refusing:
            self.server.objects[self._key()] = content
        self._answer(403 if self.server.is_refusing else 200)

    def do_POST(self):
        """A bulk delete."""
        keys = [part.partition("</Key>")[0] for part in self._body().split("<Key>")[1:]]
        for key in keys:
            self.server.objects.pop(key, None)
        deleted = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys)
        self._answer(200, f"<DeleteResult>{deleted}</DeleteResult>".encode())

    def do_GET(self):
        if self._key():
            self.server.downloads.append(self._key())
            self.server.before_download(self._key())
            if status := self.server.statuses.get(self._key()):
                return self._answer(status)
            return self._answer(200, self.server.objects[self._key()])
        query = parse_qs(urlsplit(self.path).query)
        prefix = query.get("prefix", [""])[0]
        found = {key: each for key, each in sorted(self.server.objects.items()) if key.startswith(prefix)}
        found = {key: each for key, each in found.items() if key > query.get("start-after", [""])[0]}
        deeper = {key for key in found if "delimiter" in query and "/" in key.removeprefix(prefix)}
        folders = {key[: key.index("/", len(prefix)) + 1] for key in deeper}
        rows = "".join(f"<CommonPrefixes><Prefix>{each}</Prefix></CommonPrefixes>" for each in folders)
        rows += "".join(
            f"<Contents><Key>{key}</Key><Size>{len(content)}</Size><ETag>{tag_of(content)}</ETag>"
            "<LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
            for key, content in found.items()
            if key not in deeper
        )
        return self._answer(200, f"<ListBucketResult>{rows}</ListBucketResult>".encode())

    def log_message(self, *_):
        pass

    def _body(self):
        return self.rfile.read(int(self.headers["Content-Length"])).decode()

    def _key(self):
        return unquote(urlsplit(self.path).path).removeprefix("/bucket").lstrip("/")

    def _answer(self, status, content=b""):
        self.send_response(status)
        for header in (
            ("Content-Length", len(content)),
            ("ETag", tag_of(self.server.objects.get(self._key(), b""))),
            ("Last-Modified", formatdate(usegmt=True)),
        ):
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(content)


@pytest.fixture
def bucket(monkeypatch):
    """With an endpoint and a key of its own, so that obstore looks nowhere else for either."""
    with ThreadingHTTPServer(("127.0.0.1", 0), MockBucket) as server:
        server.objects, server.is_refusing, server.downloads, server.delay_s = {}, False, [], 0
        server.swallows, server.statuses, server.before_download = 0, {}, lambda key: None
        server.socket.listen(256)  # A restore opens many connections at once.
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            monkeypatch.delenv(name)
        settings = {
            "ENDPOINT": f"http://127.0.0.1:{server.server_port}",
            "ALLOW_HTTP": "true",
            "REGION": "mock",
        }
        for name, value in (settings | {"ACCESS_KEY_ID": "dummy", "SECRET_ACCESS_KEY": "dummy"}).items():
            monkeypatch.setenv(f"AWS_{name}", value)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


async def test_nodes_share_a_bucket_from_which_the_store_is_restored(rig, start_rig, bucket):
    url = "s3://bucket/prod"
    for rank in (0, 1):
        await rig.stop(rank)
        await rig.start(rank, mirror=partial(Mirror, url=url))
    for value in (b"first", b"second", b"third"):
        for rank in (0, 1):  # At different moments, so that their files overlap.
            await rig.append(20)
            await Table(rig.connection, "control").put("settings", value)
            await rig.archivers[rank].flush()
            await make_room(rig.archivers[rank])
    assert sum("/control/" in key for key in bucket.objects) == 2
    await rig.append(1)
    await rig.flush_all()
    bucket.is_refusing = True
    with pytest.raises(OSError):
        await make_room(rig.archivers[0])
    bucket.is_refusing = False
    await make_room(rig.archivers[0])
    new = await restored(start_rig, url)
    await check_log(new, rig.written)
    assert (await Table(new.connection, "control").get("settings")).value == b"third"
