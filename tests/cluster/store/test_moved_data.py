"""An operator has moved a store node's data, or put back only a part of its disk."""

import asyncio
import shutil
import signal
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from lanternfall.cluster.store import disk, keeper, rejoin
from lanternfall.cluster.store.disk import ERA_TERMS, META_GROUP, LogPosition
from lanternfall.cluster.store.peers import DiskStatus, Loan, PeerStatus
from lanternfall.cluster.store.rejoin import Admission
from lanternfall.cluster.store.replicas import Reader
from lanternfall.cluster.store.salvage import give_back
from lanternfall.cluster.store.server import StoreSite
from tests.cluster.live import eventually
from tests.cluster.store import test_last_copies
from tests.cluster.store.test_giving_back import ANEW, history
from tests.cluster.store.test_lending import for_ever
from tests.cluster.store.test_replicas import ROOMY, span, write

store = test_last_copies.store
LOAN = Loan(set(), set(), set(), {"b"}, set())


def site_at(root: Path) -> StoreSite:
    return StoreSite("a", 0, "abc", "abc", "", 0, 0, root, b"secret")


def waits_at_its_start(root: Path, monkeypatch: pytest.MonkeyPatch) -> bool:
    for name in ("lock_disk", "watch_this_process", "become_server", "keeper"):
        monkeypatch.setattr(rejoin, name, Mock())
    monkeypatch.setattr(rejoin, "behind_our_monitor", lambda site: site)
    monkeypatch.setattr(Admission, "run", run := AsyncMock())
    start = Mock(wraps=rejoin.become_store)  # Here it returns.
    start(site_at(root))
    return bool(run.called)


@pytest.mark.parametrize("earlier", [0, 2], ids=["an empty folder", "earlier data"])
def test_data_is_given_back_though_it_was_moved_into(tmp_path, monkeypatch, earlier):
    if earlier:
        write(tmp_path, history(1, earlier), ROOMY)
        shutil.move(tmp_path / "jetstream", tmp_path / "damaged-1")
    (tmp_path / "damaged-1").mkdir(exist_ok=True)
    write(tmp_path, history(earlier + 1, 5), ROOMY)
    shutil.move(tmp_path / "jetstream", tmp_path / "damaged-1")
    waits_at_its_start(tmp_path, monkeypatch)
    write(tmp_path, span(1001, 1001), ANEW)
    ask = AsyncMock(return_value={"seq": 1})
    asyncio.run(give_back(SimpleNamespace(ask=ask), tmp_path, Reader(tmp_path).read()))
    assert [call.args[0] for call in ask.call_args_list] == [f"log.{n}" for n in range(1, 6)]
    assert not disk.leftovers(tmp_path)


@pytest.mark.parametrize("fate", ["moved", "erased"])
def test_a_voucher_for_data_that_has_gone_does_not_open_an_empty_disk(tmp_path, monkeypatch, fate):
    disk.seal(tmp_path)
    (tmp_path / "vouched").touch()
    (tmp_path / "jetstream").rename(tmp_path / "damaged-1")
    if fate == "erased":
        (tmp_path / "damaged-1").rmdir()
    assert waits_at_its_start(tmp_path, monkeypatch)


def test_a_new_store_that_up_has_vouched_for_does_not_wait(tmp_path, monkeypatch):
    disk.vouch_if_all_new([tmp_path])
    assert not waits_at_its_start(tmp_path, monkeypatch)


# The streams that this disk and its peer have doubles in, and whether this one must be copied again.
DOUBLES = [
    ("", "", False),
    ("a", "", True),
    ("", "a", False),
    ("ab", "a", True),
    ("a", "b", False),  # Or each would wait for the other.
    pytest.param(
        "a", "a", True, marks=pytest.mark.xfail(strict=True, reason="There is no whole disk to copy.")
    ),
]


@pytest.mark.parametrize(("mine", "theirs", "makes_way"), DOUBLES)
def test_a_disk_with_messages_in_two_files_makes_way_for_a_better_one(tmp_path, mine, theirs, makes_way):
    for name, doubled in (("mine", mine), ("theirs", theirs)):
        for stream in "ab":
            files = write(tmp_path / name, span(1, 5), ROOMY, stream)
            if stream in doubled:
                shutil.copy(files / "0.blk", files / "1.blk")
    node = Admission(site_at(tmp_path / "mine"))
    node.replicas = node.reader.read()
    node.compare_with(Reader(tmp_path / "theirs").read())
    assert node._has_lost == makes_way


# Why it goes on, whether the store was made anew since, and whether its data is set aside before a server runs.
CANNOT_TELL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Nothing tells it from the next case."
)
UNSEALED = {
    "the others have committed": ("committed", False, True),
    "they need it": ("needed", False, False),
    "they need it, and are another store": pytest.param("needed", True, True, marks=CANNOT_TELL),
    "they need it, and began an era while it was ahead": ("needed", True, False),
    "it lends": ("lends", False, False),
    "it lends to one that began an era while it was ahead": ("lends", True, False),
    "it lends to another store": pytest.param("lends", True, True, marks=CANNOT_TELL),
    "they may have committed with its loan": ("lent", False, False),
    "they have committed again since its loan": ("repaid", False, True),
}


@pytest.mark.parametrize(("why", "is_anew", "sets_aside"), UNSEALED.values(), ids=UNSEALED)
async def test_data_with_no_seal_is_set_aside_only_if_the_store_can_do_without_it(
    tmp_path, monkeypatch, why, is_anew, sets_aside
):
    async def stop(*_: object) -> None:
        raise EOFError

    async def lend(*_: object) -> None:
        lends.set()
        await (stop() if why == "lends" else for_ever())

    async def commit_with_loan_only() -> None:
        await (stop() if lends.is_set() else lends.wait())

    async def find_loan() -> Loan:
        return await for_ever() if lends.is_set() else LOAN

    (tmp_path / "jetstream").mkdir()
    mine, theirs = ({META_GROUP: LogPosition(True, era * ERA_TERMS, 5)} for era in (1, 2))
    report, lends = keeper.Report("b", logs=theirs, notes={2: {} if is_anew else mine}), asyncio.Event()
    monkeypatch.setattr(keeper, "reports_with_logs", AsyncMock(return_value=[report]))
    monkeypatch.setattr(disk, "read_positions", lambda *_: mine)
    monkeypatch.setattr(rejoin, "list_streams", lend)
    monkeypatch.setattr(StoreSite, "connection_to", lambda *_: Mock(kept=AsyncMock))
    node = Admission(site_at(tmp_path))
    await node.examine()
    commits = {"committed": AsyncMock(), "lent": commit_with_loan_only, "repaid": lends.wait}
    node._commit_through_peers = commits.get(why, for_ever)
    node._until_needed, node._learn = AsyncMock() if why == "needed" else for_ever, stop
    node._find_stranded = for_ever if why in ("committed", "needed") else find_loan

    async def ask_peers() -> dict[str, PeerStatus]:
        await asyncio.sleep(0)
        return {"b": PeerStatus(DiskStatus.RUNNING, server_name="b")}

    node._ask_peers = ask_peers
    with pytest.RaisesGroup(EOFError, flatten_subgroups=True, allow_unwrapped=True):
        await asyncio.wait_for(node._rejoin_or_copy(), 30)
    assert disk.has_data(tmp_path) != sets_aside
    assert bool(disk.leftovers(tmp_path)) == node.me.has_leftovers == (sets_aside or lends.is_set())


async def test_data_with_no_seal_is_given_back_though_its_server_deletes_it_as_it_lends(
    tmp_path, monkeypatch
):
    async def delete(*_: object) -> None:
        shutil.rmtree(tmp_path / "jetstream")
        raise EOFError

    write(tmp_path, history(1, 5), ROOMY)
    monkeypatch.setattr(rejoin, "list_streams", delete)
    monkeypatch.setattr(StoreSite, "connection_to", lambda *_: Mock(kept=AsyncMock))
    node = Admission(site_at(tmp_path))
    await node.examine()
    node._find_stranded = AsyncMock(return_value=LOAN)
    node._ask_peers = AsyncMock(return_value={"b": PeerStatus(DiskStatus.RUNNING, server_name="b")})
    with pytest.RaisesGroup(EOFError, flatten_subgroups=True, allow_unwrapped=True):
        await node._rescue_stranded()
    write(tmp_path, span(1001, 1001), ANEW)
    ask = AsyncMock(return_value={"seq": 1})
    await give_back(SimpleNamespace(ask=ask), tmp_path, Reader(tmp_path).read())
    assert [call.args[0] for call in ask.call_args_list] == [f"log.{n}" for n in range(1, 6)]


@pytest.mark.live
async def test_an_earlier_stores_data_is_given_back_though_it_has_no_seal(store, tmp_path):
    await store.append(range(4))
    store.until_all_hold(range(4))
    with store.stopped(signal.SIGTERM, 0, 1, 2):
        shutil.copytree(store.disks[0] / "jetstream", tmp_path / "backup")
        for node in range(3):
            store.erase(node)
    await store.append(range(4, 8))
    store.until_all_hold(range(4, 8))
    with store.stopped(signal.SIGKILL, 0):
        store.erase(0)
        shutil.copytree(tmp_path / "backup", store.disks[0] / "jetstream")
    store.until_all_hold(range(8))
    eventually(lambda: not disk.leftovers(store.disks[0]))
