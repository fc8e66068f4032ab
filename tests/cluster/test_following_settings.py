"""A revoked key stays revoked, whatever becomes of the store, a disk or the fleet file."""

import asyncio
import errno
from contextlib import asynccontextmanager
from hashlib import sha256
from itertools import count
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.cluster import manifest
from lanternfall.cluster.local.layout import Layout, Setup, lay_out
from lanternfall.cluster.manifest import BootstrapConfig
from lanternfall.cluster.settings import confirmation, follower
from lanternfall.cluster.settings.fleet_file import FleetFile
from lanternfall.cluster.settings.follower import SettingsFollower
from lanternfall.cluster.settings.order import marked_as_restored
from lanternfall.config.catalog import catalog_of
from lanternfall.config.loader import load_fleet, with_models
from lanternfall.config.quotas import LinkQuotas
from lanternfall.config.settings import FileVersion, Settings, SettingsStatus, digest
from lanternfall.link.pacer import FRAMING_BYTES
from lanternfall.protocol.node import Member, Node, StoreEntry
from lanternfall.protocol.reference import STAND_IN_ALPHABET
from lanternfall.runtime.cores import Cores
from lanternfall.runtime.store import StoreAway
from lanternfall.runtime.tls import key_for
from tests.api.rig import tenant
from tests.runtime.test_rpc import until

SECRET = b"secret"
FLEET = replace(load_fleet("laptop"), tenants=(tenant("first"), tenant("leaked")))
ALONE = Layout(FLEET, (), (), (), {})
SMALLEST_BURST_BYTES = min(LinkQuotas(FLEET, link).sender_quota("link").burst_bytes for link in FLEET.links)
UNDER_UP = lay_out(FLEET, ["host"], count(10_000).__next__)


def digest_of(key: str) -> str:
    return sha256(key.encode()).hexdigest()


def settings(serial: int, *keys: str, basis: str = "", **more) -> bytes:
    return msgspec.msgpack.encode(Settings(serial, basis, tuple(map(tenant, keys)), FLEET.objectives, **more))


class FakeTable:
    def __init__(self, value: bytes = b"", revision: int = 0, is_away: bool = False) -> None:
        self.entry, self.is_away = StoreEntry(value, revision), is_away
        self.connection = SimpleNamespace(count=1)

    async def get_newer(self, key, revision):
        if self.is_away:
            raise StoreAway
        return self.entry if self.entry.revision > revision else None

    async def put(self, key, value, *, revision):
        if revision == self.entry.revision:
            self.entry = StoreEntry(value, revision + 1)
            return self.entry.revision
        return 0

    def restore(self, value: bytes, revision: int) -> None:
        self.entry = StoreEntry(value, revision)
        self.connection.count += 1


class Follower:
    """A node that hears only its `peers`, over links that carry no large message."""

    def __init__(
        self,
        state,
        table,
        name="node",
        role="scheduler",
        layout=ALONE,
        serial=1,
        peers=(),
        secret=SECRET,
        **more,
    ) -> None:
        setup = Setup(layout, secret, STAND_IN_ALPHABET, Cores(), state, 0, settings_serial=serial, **more)
        self.name, self.is_outdated, self.peers = name, False, {peer.name: peer for peer in peers}
        for peer in peers:
            peer.peers[name] = self
        me = Member(name, role, "us-east", 1)
        self.core = Node(SimpleNamespace(me=me, send=self._send, broadcast=self._broadcast), setup.config)
        self.settings = SettingsFollower(setup, self.core, table, None, lambda: list(self.peers), self._stop)

    def takes(self, key: str) -> bool:
        return any(digest_of(key) in each.key_sha256 for each in self.core.config.fleet.tenants)

    @asynccontextmanager
    async def following(self):
        task = asyncio.create_task(self.settings.follow())
        yield self
        task.cancel()
        await asyncio.wait([task])

    def _send(self, to, message):
        if len(msgspec.msgpack.encode(message)) + FRAMING_BYTES <= SMALLEST_BURST_BYTES:
            asyncio.get_running_loop().call_soon(self.peers[to].core.on_message, self.name, message)

    def _broadcast(self, names, message):
        for name in names:
            self._send(name, message)

    def _stop(self):
        self.is_outdated = True


@pytest.fixture(autouse=True)
def _hurried(monkeypatch):
    for name in "_POLL_S", "_ANSWER_S", "_RETRY_SAVING_S":
        monkeypatch.setattr(follower, name, 0.01)


async def test_nodes_that_are_cut_off_from_the_store_hear_of_a_revocation_from_any_peer(tmp_path):
    well = Follower(tmp_path, FakeTable(settings(2, "first"), 5), "well", "decode")
    pod = Follower(tmp_path, FakeTable(is_away=True), "pod", "decode", peers=[well])
    on_a_stale_replica = Follower(tmp_path, FakeTable(settings(1, "first", "leaked"), 4), peers=[pod])
    async with well.following(), pod.following(), on_a_stale_replica.following():
        await until(lambda: not on_a_stale_replica.takes("leaked"))
    assert on_a_stale_replica.takes("first")


async def test_only_a_scheduler_that_outlived_a_restore_vouches_that_no_publication_was_lost(tmp_path):
    table = FakeTable(content := settings(2, "first", history=(7,)), 5)
    await (survivor := Follower(tmp_path, table)).settings.catch_up()
    table.restore(marked_as_restored(content), 1)
    await Follower(tmp_path, table, "new").settings.catch_up()
    assert table.entry.value != content
    await survivor.settings.catch_up()
    assert table.entry.value == content


async def test_a_node_outlives_a_new_stores_other_meaning_for_its_second_model(tmp_path):
    def meaning(digest):
        return replace(catalog_of(with_models(FLEET, 2)), model_digests={"model-1": digest})

    table = FakeTable(settings(2, "first", history=(1,), catalog=meaning("old")), 5)
    await (node := Follower(tmp_path, table)).settings.catch_up()
    table.restore(settings(3, "first", history=(2,), catalog=meaning("new")), 1)
    await node.settings.catch_up()
    assert not node.is_outdated


async def test_a_pod_on_a_stale_replica_hears_of_a_revocation_from_a_scheduler(tmp_path):
    pod = Follower(tmp_path, FakeTable(settings(1, "first", "leaked"), 4), "pod", "decode")
    scheduler = Follower(tmp_path, FakeTable(settings(2, "first"), 5), peers=[pod])
    async with scheduler.following(), pod.following():
        await until(lambda: not pod.takes("leaked"))


async def test_a_list_of_tenants_that_no_message_can_hold_is_passed_on_all_the_same(tmp_path):
    content = settings(2, "first", *(f"team-{number}" for number in range(7000)))
    assert len(content) > 2 * SMALLEST_BURST_BYTES
    gates = [Follower(tmp_path, FakeTable(content, 5), name, "link") for name in ("one", "other")]
    cut_off = Follower(tmp_path, FakeTable(is_away=True), peers=gates)
    async with gates[0].following(), gates[1].following(), cut_off.following():
        await until(lambda: not cut_off.takes("leaked"))
    assert cut_off.takes("team-6999")


async def test_a_pod_is_not_sent_a_long_list_of_tenants_and_misleads_no_scheduler(tmp_path):
    content = settings(2, "first", *(f"team-{number}" for number in range(1000)), history=(1,))
    scheduler = Follower(tmp_path, FakeTable(content, 5))
    pod = Follower(tmp_path, FakeTable(is_away=True), "pod", "decode", peers=[scheduler])
    async with scheduler.following(), pod.following():
        await until(lambda: pod.settings.status() == SettingsStatus(2))
    assert len(pod.settings.content()) < 1000
    cut_off = Follower(tmp_path, FakeTable(is_away=True), "cut-off", peers=[pod])
    cut_off.settings.ask_peers()
    await cut_off.settings.hear_peers_out()
    assert cut_off.settings.status().serial == 1 and cut_off.takes("first")


async def test_settings_that_a_disk_kept_from_another_cluster_are_neither_used_nor_passed_on(tmp_path):
    trial = Follower(tmp_path, FakeTable(settings(9, "tester"), 5), secret=b"of a trial")
    async with trial.following():
        await until(lambda: trial.settings.status() == SettingsStatus(9))
    node = Follower(tmp_path, table := FakeTable(published := settings(2, "first"), 5))
    await node.settings.load_copy()
    await node.settings.catch_up()
    assert node.takes("first") and not node.takes("tester") and table.entry.value == published


async def test_publish_waits_for_a_node_that_is_busy_taking_its_settings_up(tmp_path, monkeypatch):
    async def build(fleet):
        began.set()
        await is_built.wait()

    async def status_of(*_):
        if next(polls) == 1:
            is_built.set()
        return node.settings.status()

    node, is_built, polls = Follower(tmp_path, FakeTable(settings(2, "first"), 5)), asyncio.Event(), count()
    began = asyncio.Event()
    node.settings._reconfigure_api = build
    monkeypatch.setattr(confirmation, "_AWAIT_NODES_S", 0)
    monkeypatch.setattr(confirmation, "status_of", status_of)
    publication = confirmation.Publication(2, [], [Member("node", "scheduler", "us-east", 1, url="url")], [])
    async with node.following():
        await began.wait()
        await confirmation.await_nodes(publication, manifest.StoreAccess([], SECRET, None))
    assert publication.in_force_on == 1


async def test_a_publication_is_taken_up_after_the_store_has_gone_back_to_lower_revisions(tmp_path):
    node = Follower(tmp_path, table := FakeTable(settings(2, "first", "leaked"), 900))
    await node.settings.catch_up()
    table.restore(settings(3, "first"), 20)
    await node.settings.catch_up()
    assert not node.takes("leaked")


@pytest.mark.parametrize(
    "backup", [(settings(2, "first", "leaked"), 20), (b"", 0)], ids=["restored", "empty"]
)
async def test_a_store_that_has_lost_a_revocation_is_given_it_again(backup, tmp_path):
    node = Follower(tmp_path, table := FakeTable(settings(3, "first"), 900))
    await node.settings.catch_up()
    table.restore(*backup)
    await node.settings.catch_up()
    newcomer = Follower(tmp_path, table, "newcomer")
    await newcomer.settings.catch_up()
    assert not node.takes("leaked") and not newcomer.takes("leaked")


async def test_settings_that_came_without_the_store_are_stored_at_the_next_poll(tmp_path):
    node = Follower(tmp_path, table := FakeTable(settings(2, "first", "leaked"), 5))
    await node.settings.catch_up()
    node.settings.hear(handed := settings(3, "first"))
    await node.settings.hear_peers_out()
    await node.settings.catch_up()
    assert table.entry.value == handed


def test_a_node_keeps_its_copy_of_the_fleet_if_the_store_has_an_older_one(tmp_path, monkeypatch):
    def fetch(stored_serial, secret=SECRET):
        async def read(*_):
            return msgspec.msgpack.encode(BootstrapConfig(ALONE, b"", stored_serial))

        monkeypatch.setattr(manifest, "retry_in_store", read)
        return manifest.fetch(manifest.StoreAccess(["store:1"], secret, None), tmp_path / "copy").serial

    assert [fetch(5), fetch(4), fetch(4), fetch(6)] == [5, 5, 5, 6]
    assert fetch(3, b"of another cluster") == 3


async def test_settings_that_a_disk_refused_are_saved_once_it_has_room(tmp_path):
    node = Follower(tmp_path, FakeTable(settings(2, "first"), 5))
    (obstacle := tmp_path / "settings/.node.draft").mkdir()
    async with node.following():
        await until(lambda: not node.takes("leaked"))
        await asyncio.sleep(0.05)
        assert not node.settings.status().is_saved
        obstacle.rmdir()
        await until(lambda: node.settings.status().is_saved)
    restarted = Follower(tmp_path, FakeTable(is_away=True))
    await restarted.settings.load_copy()
    assert restarted.takes("first") and not restarted.takes("leaked")


@pytest.mark.parametrize("trouble", ["full", "damaged"])
async def test_a_node_whose_disk_lacks_a_revocation_waits_after_a_restart_until_it_hears_it(
    trouble, tmp_path
):
    node = Follower(tmp_path, FakeTable(published := settings(3, "first"), 5))
    if trouble == "full":
        (tmp_path / "settings/.node.draft").mkdir()
    async with node.following():
        await until(lambda: not node.takes("leaked"))
        await until(lambda: any(tmp_path.glob("settings/.node.had-*-3")))
        # The copy is written after the mark, by a thread that would otherwise undo the damage.
        await until(lambda: trouble == "full" or node.settings.status().is_saved)
    (tmp_path / "settings/node").write_bytes(b"\xc1 damaged")
    restarted = Follower(tmp_path, table := FakeTable(settings(2, "first", "leaked"), 4))
    await restarted.settings.load_copy()
    waiting = asyncio.create_task(restarted.settings.until_current())
    await until(lambda: restarted.settings.status().serial == 2)
    assert not (await asyncio.wait([waiting], timeout=0.1))[0]
    table.restore(published, 5)
    await asyncio.wait_for(waiting, 30)
    assert restarted.takes("first") and not restarted.takes("leaked")


async def test_a_disk_that_can_make_no_new_file_still_shows_that_it_missed_the_first_publication(
    tmp_path, monkeypatch
):
    def refuse(*_, **__):
        raise OSError(errno.ENOSPC, "No space left on device")

    async with Follower(tmp_path, table := FakeTable(), layout=UNDER_UP).following() as node:
        await until(lambda: node.settings.status().is_saved)
        monkeypatch.setattr(Path, "touch", refuse)
        monkeypatch.setattr(follower, "write_atomically", lambda *_, **__: refuse(tried.append(True)))
        tried = []
        table.restore(settings(2, "first", basis=UNDER_UP.settings_basis), 5)
        await until(lambda: tried)
    restarted = Follower(tmp_path, FakeTable(is_away=True), layout=UNDER_UP)
    await restarted.settings.load_copy()
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(restarted.settings.until_current(), 0.1)


async def test_a_node_waits_for_nobody_if_its_copy_is_current_or_another_cluster_used_its_disk(tmp_path):
    async with Follower(tmp_path, FakeTable(settings(2, "first"), 5)).following() as node:
        await until(lambda: node.settings.status() == SettingsStatus(2))
    for secret, layout in (SECRET, ALONE), (b"of another cluster", ALONE), (SECRET, UNDER_UP):
        restarted = Follower(tmp_path, FakeTable(is_away=True), secret=secret, layout=layout, serial=0)
        await restarted.settings.load_copy()
        await asyncio.wait_for(restarted.settings.until_current(), 30)


STORED = {  # Beside settings of serial 90 and history (1, 2), with the keys "first", "leaked" and "new".
    "an earlier publication, from a backup": (50, (1,), True),
    "one of 0.2.0": (50, (), True),
    "a later one by a clock that is behind, after a restore": (60, (1, 3), False),
    "the same after the store was wiped": (60, (3,), False),
    "one that happens to have the same serial": (90, (1, 3), False),
}


@pytest.mark.parametrize(("serial", "history", "is_older"), STORED.values(), ids=STORED)
async def test_of_two_publications_that_nothing_orders_neither_revives_a_key(
    serial, history, is_older, tmp_path
):
    forgotten = settings(90, "first", "leaked", "new", history=(1, 2))
    table = FakeTable(settings(serial, "first", "early", history=history), 5)
    returning = Follower(tmp_path, FakeTable(forgotten, 4), "returning")
    await returning.settings.catch_up()
    returning.settings._table = table
    table.connection.count += 1
    await returning.settings.catch_up()
    newcomer = Follower(tmp_path, table, "newcomer")
    await newcomer.settings.catch_up()
    for node in returning, newcomer:
        assert [node.takes(key) for key in ("first", "leaked", "early")] == [True, is_older, False]


async def test_a_peer_with_a_forgotten_publication_revives_no_key_even_for_a_moment(tmp_path):
    async def watch(fleet):
        keys.update(key for each in fleet.tenants for key in each.key_sha256)

    revoking = Settings(60, "", (tenant("first", has_cluster_key=False),), FLEET.objectives, history=(3,))
    pod = Follower(tmp_path, FakeTable(settings(90, "first", "leaked", history=(2,)), 4), "pod", "decode")
    node, keys = Follower(tmp_path, FakeTable(msgspec.msgpack.encode(revoking), 5), peers=[pod]), set()
    node.settings._reconfigure_api = watch
    await node.settings.catch_up()
    async with pod.following(), node.following():
        await until(lambda: node.settings.status().serial > 90 and not pod.takes("leaked"))
    assert keys == {digest_of("first")}


async def test_a_node_that_is_long_cut_off_from_the_store_takes_no_later_publication_for_a_rival(tmp_path):
    node = Follower(tmp_path, FakeTable(settings(2, "first", history=(1,)), 5))
    await node.settings.catch_up()
    for serial in 3, 4:  # Each remembers only the one before.
        await node.settings._take(settings(serial, "first", "new", history=(serial - 2, serial - 1)))
    assert node.takes("new")


async def test_nor_one_that_a_peer_has_read_first_in_a_store_that_was_wiped(tmp_path):
    node = Follower(tmp_path, table := FakeTable(settings(2, "first", history=(1,)), 5))
    await node.settings.catch_up()
    table.restore(published := settings(3, "new", history=(2,)), 1)
    await node.settings._take(published)
    assert node.takes("new") and not node.takes("first")


async def test_a_node_that_starts_on_the_published_fleet_learns_what_that_follows(tmp_path):
    node = Follower(tmp_path, table := FakeTable(settings(90, "first", "leaked", history=(2,)), 5), serial=90)
    await node.settings.catch_up()
    table.restore(settings(60, "first", history=(3,)), 1)
    await node.settings.catch_up()
    assert not node.takes("leaked")


async def test_a_damaged_copy_is_not_passed_on_and_one_without_a_checksum_is_still_read(tmp_path):
    async def serial_after_restart():
        restarted = Follower(tmp_path, FakeTable(is_away=True))
        await restarted.settings.load_copy()
        return restarted.settings.status().serial

    async with Follower(tmp_path, FakeTable(content := settings(2, "first"), 5)).following() as node:
        await until(lambda: node.settings.status() == SettingsStatus(2))
    copy = tmp_path / "settings/node"
    copy.write_bytes(copy.read_bytes().replace(b"serial\x02", b"serial\x42"))
    assert await serial_after_restart() == 1
    copy.write_bytes(content)
    assert await serial_after_restart() == 2


STARTS_OF_UP = {  # The basis of a publication at 100, when the file was written, and whether its guest is let in.
    "the same file, untouched": (UNDER_UP.settings_basis, 50, True),
    "the file is edited back to what it was": (UNDER_UP.settings_basis, 150, False),
    "another fleet, or scale": ("another", 50, False),
}


class TableOfUp(FakeTable):
    """It holds the bootstrap config of the last `up` too."""

    def __init__(self, value: bytes = b"", revision: int = 0, bootstrap: bytes = b"") -> None:
        super().__init__(value, revision)
        self.bootstrap = bootstrap
        self.connection.ask_time_ms = AsyncMock(return_value=1)

    async def get(self, key):
        return StoreEntry(self.bootstrap, 1) if key == manifest.BOOTSTRAP_KEY else self.entry


async def start_up(state, table, written_at_ms=50, layout=UNDER_UP, machine=0, name="node", text="text"):
    """Does what `up` does with its fleet file, and returns one of its schedulers, which has not read the store."""
    state.mkdir(exist_ok=True)
    setup = Setup(layout, SECRET, STAND_IN_ALPHABET, Cores(), state, machine, text_digest=text)
    file = FleetFile(setup, FileVersion() if machine else FileVersion(written_at_ms, (1, written_at_ms)))
    published = file.saved_settings() or await file.publish(table)
    more = {"published": msgspec.msgpack.encode(published), "text_digest": text}
    node = Follower(state, table, name, layout=layout, serial=published.serial, **more)
    await node.settings.load_copy()
    return node


async def save(node):
    async with node.following():
        await node.settings.catch_up()
        await until(lambda: node.settings.status().is_saved)


@pytest.mark.parametrize(("basis", "written_at_ms", "has_guest"), STARTS_OF_UP.values(), ids=STARTS_OF_UP)
async def test_a_later_fleet_file_replaces_a_publication_but_revives_no_key(
    basis, written_at_ms, has_guest, tmp_path
):
    published = settings(100, "first", "guest", basis=basis, revoked_sha256=frozenset([digest_of("leaked")]))
    node = await start_up(tmp_path, TableOfUp(published, 5), written_at_ms)
    for _ in "before it has read the store", "and after":
        assert [node.takes(key) for key in ("first", "guest", "leaked")] == [True, has_guest, False]
        await node.settings.catch_up()


async def test_a_key_that_only_an_edit_of_the_file_dropped_works_again_once_it_is_put_back(tmp_path):
    without_it = replace(UNDER_UP, fleet=replace(FLEET, tenants=FLEET.tenants[:1]))
    table = TableOfUp()
    for written_at_ms, layout in enumerate((UNDER_UP, without_it, UNDER_UP)):
        node = await start_up(tmp_path, table, written_at_ms, layout)
        table.bootstrap = msgspec.msgpack.encode(BootstrapConfig(layout, b""))
        assert node.takes("leaked") == (layout is UNDER_UP)


async def test_under_up_a_node_with_a_new_name_starts_on_the_newest_copy_of_its_machine(tmp_path):
    revoked = frozenset([digest_of("leaked")])
    for name, serial, more in ("long-gone", 90, {}), ("renamed", 100, {"revoked_sha256": revoked}):
        table = FakeTable(settings(serial, "first", basis="another", **more), 5)
        await save(Follower(tmp_path, table, name, layout=UNDER_UP))
    for name in "new", "long-gone":
        node = await start_up(tmp_path, TableOfUp(), name=name)  # The store has lost everything.
        assert [node.takes(key) for key in ("first", "leaked")] == [True, False]


async def test_up_needs_no_store_to_start_again_with_the_same_file(tmp_path):
    await save(await start_up(tmp_path, table := TableOfUp()))
    table.restore(settings(100, "first", basis=UNDER_UP.settings_basis), 9)
    await save(await start_up(tmp_path, table))
    node = await start_up(tmp_path, FakeTable(is_away=True), name="new")
    await asyncio.wait_for(node.settings.until_current(), 30)
    assert node.takes("first") and not node.takes("leaked")


async def test_a_new_file_does_not_outrank_a_publication_that_only_a_damaged_copy_had(tmp_path):
    table = FakeTable(settings(100, "first", basis=UNDER_UP.settings_basis), 5)
    await save(Follower(tmp_path, table, layout=UNDER_UP))
    (tmp_path / "settings/node").write_bytes(b"\xc1 damaged")
    node = await start_up(tmp_path, TableOfUp(), 150)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(node.settings.until_current(), 0.1)


async def test_a_file_that_replaces_a_publication_on_the_first_machine_does_so_on_all(tmp_path):
    layout = lay_out(FLEET, ["one", "other"], count(10_000).__next__)
    table = TableOfUp(settings(100, "first", "guest", basis=layout.settings_basis, history=(7,)), 5)
    other = await start_up(tmp_path / "other", table, 150, layout, machine=1)
    assert other.takes("guest")
    one = await start_up(tmp_path / "one", table, 150, layout)
    for node in one, other, one:
        await node.settings.catch_up()
        keys = "first", "guest", "leaked", key_for("api", SECRET)
        assert [node.takes(key) for key in keys] == [True, False, False, True]
        assert node.settings.status().serial == 151


async def test_a_machine_that_missed_a_revocation_does_not_outrank_it_with_its_file(tmp_path):
    layout = lay_out(FLEET, ["one", "other"], count(10_000).__next__)
    table = TableOfUp(settings(100, "first", "leaked", basis=layout.settings_basis), 5)
    await save(await start_up(tmp_path, table, 50, layout))
    table.restore(settings(120, "first", basis=layout.settings_basis), 6)
    node = await start_up(tmp_path, table, 150, layout)
    assert node.takes("first") and not node.takes("leaked")


@pytest.mark.parametrize("is_edited", [False, True])
async def test_a_publication_of_a_release_with_other_keys_in_its_fleet_files_counts_all_the_same(
    is_edited, tmp_path
):
    """That release's digest of the same file differs, and it did not list the keys that it removed."""
    old_file = msgspec.to_builtins(replace(FLEET, boot_s=7.0) if is_edited else FLEET)
    del old_file["pod_doors"]
    published = settings(100, "first", "guest", basis=digest(old_file))
    table = TableOfUp(published, 5, msgspec.msgpack.encode({"layout": {"fleet": old_file}}))
    node = await start_up(tmp_path, table)
    assert [node.takes(key) for key in ("first", "guest", "leaked")] == [True, not is_edited, False]


async def added_node(state, table, serial, text="text") -> Follower:
    """As `lanternfall node` starts it, on the bootstrap config of an `up` whose settings have that serial."""
    layout = replace(UNDER_UP, hosts=(*UNDER_UP.hosts, "its own"))
    node = Follower(state, table, "added", layout=layout, serial=serial, text_digest=text)
    await node.settings.load_copy()
    return node


async def test_an_added_node_takes_up_the_keys_of_a_later_fleet_file_and_follows_its_publications(tmp_path):
    await start_up(tmp_path, table := TableOfUp())
    node, backup = await added_node(tmp_path / "added", table, 51), table.entry.value
    await node.settings.until_current()
    edited = replace(UNDER_UP, fleet=replace(FLEET, tenants=(tenant("first"), tenant("new"))))
    await start_up(tmp_path, table, 150, edited)
    await node.settings.catch_up()
    assert [node.takes(key) for key in ("first", "new", "leaked")] == [True, True, False]
    table.restore(backup, 1)
    await node.settings.catch_up()
    assert not node.takes("leaked")
    table.restore(settings(serial := 2**50, "first", "guest", basis=edited.settings_basis), 7)
    await node.settings.catch_up()
    assert node.takes("guest") and node.settings.status().serial == serial and not node.is_outdated


async def test_an_added_node_does_not_serve_on_the_file_whose_keys_may_have_been_revoked(tmp_path):
    node = await added_node(tmp_path, FakeTable(is_away=True), 51)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(node.settings.until_current(), 0.1)


async def test_an_added_node_stops_for_another_tokenizer_under_an_untouched_fleet_file(tmp_path):
    await start_up(tmp_path, table := TableOfUp())
    await save(node := await added_node(tmp_path / "added", table, 51))
    backup = table.entry.value
    assert not node.is_outdated
    await start_up(tmp_path, table, text="another")
    await node.settings.catch_up()
    assert node.is_outdated
    table.restore(backup, 1)  # Neither that nor its own copy stops it once it has been started again.
    restarted = await added_node(tmp_path / "added", table, 52, "another")
    await restarted.settings.catch_up()
    assert not restarted.is_outdated


@pytest.mark.parametrize("has_restarted", [False, True])
@pytest.mark.parametrize(
    ("history", "has_moved"), [((1, 2), True), ((2,), False)], ids=["forced", "new store"]
)
async def test_the_clusters_key_goes_to_another_tenant_only_by_a_publication_that_knew_its_owner(
    history, has_moved, has_restarted, tmp_path
):
    await save(node := Follower(tmp_path, table := FakeTable(settings(2, "first", history=(1,)), 5)))
    table.restore(settings(3, "second", "first", history=history), 1)
    if has_restarted:
        node = Follower(tmp_path, table, serial=3)
        await node.settings.load_copy()
    await node.settings.catch_up()
    newcomer = Follower(tmp_path, table, "newcomer", serial=3)
    await newcomer.settings.catch_up()
    for each in node, newcomer:
        assert [each.takes(key) for key in ("second", key_for("api", SECRET))] == [True, has_moved]


async def test_the_clusters_own_key_can_be_revoked(tmp_path):
    revoking = Settings(2, "", (tenant("first", has_cluster_key=False),), FLEET.objectives)
    node = Follower(tmp_path, FakeTable(msgspec.msgpack.encode(revoking), 5))
    assert node.takes(key_for("api", SECRET))
    await node.settings.catch_up()
    assert node.takes("first") and not node.takes(key_for("api", SECRET))


async def test_a_node_that_missed_a_change_of_model_is_told_to_stop(tmp_path):
    node = Follower(tmp_path, FakeTable(settings(2, "first", model_digest="another"), 5))
    await node.settings.catch_up()
    assert node.is_outdated and "another model" in node.settings.status().refusal
