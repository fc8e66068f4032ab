"""When a node's keeper ends the node, and what becomes of a node whose keeper ends."""

import asyncio
import signal
import sys
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import psutil
import pytest

from lanternfall.cluster.store import disk, keeper
from lanternfall.cluster.store.peers import DiskStatus, PeerStatus, ask_status
from tests.cluster.bare import free_port_pair


@pytest.mark.parametrize("opens_as", ["A", "E"])
async def test_an_open_node_ends_for_a_namesake_only_once_that_is_open_too(monkeypatch, opens_as):
    """One that waits is the later, and refuses itself."""
    answers = [PeerStatus(DiskStatus.BLANK, name="A"), PeerStatus(DiskStatus.RUNNING, server_name=opens_as)]
    monkeypatch.setattr(keeper, "ask_status", asked := AsyncMock(side_effect=answers))
    monkeypatch.setattr(keeper, "_LOOK_S", 0)
    me = Mock(_unheard=["e:4222"], _was_first=AsyncMock(return_value=False))
    me._site.name = "A"
    await asyncio.wait_for(keeper.Keeper._end_if_a_twin(me), 30)
    assert (asked.call_count, me._end_server.called) == (2, opens_as == "A")


async def test_the_earlier_of_two_ends_after_all_if_the_later_stays(monkeypatch):
    namesake, other = (PeerStatus(DiskStatus.RUNNING, server_name=name) for name in "AE")
    monkeypatch.setattr(keeper, "_LOOK_S", 0)
    for answers, ends in (([namesake] * 29 + [None, other], False), ([namesake] * 31, True)):
        monkeypatch.setattr(keeper, "ask_status", AsyncMock(side_effect=answers))
        me = Mock(_unheard=["e:4222"], _was_first=AsyncMock(return_value=True))
        me._site.name = "A"
        await asyncio.wait_for(keeper.Keeper._end_if_a_twin(me), 30)
        assert me._end_server.called == ends


def is_alive(process: psutil.Process) -> bool:
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def keeper_of(node: psutil.Process) -> psutil.Process:
    """It is the last child to start, and the archiver may start in the same tick of the kernel's clock."""
    return max(node.children(), key=lambda child: (child.create_time(), child.pid))


@asynccontextmanager
async def open_node(folder: Path, own: str, peer: str) -> AsyncIterator[psutil.Process]:
    """It is started by hand, since `up`'s nodes ignore SIGHUP, and marked as new, so that it needs no peers."""
    (folder / "disk").mkdir(parents=True)
    disk.mark_if_all_new([folder / "disk"])
    (secret := folder / "secret").write_text("0123456789abcdef" * 4)
    command = [sys.executable, "-m", "lanternfall", "store", "--name=s", f"--secret-file={secret}"]
    command += [f"--store={own},{peer},127.0.0.1:2", f"--state={folder / 'disk'}"]
    with psutil.Popen(command) as node:
        try:
            async with asyncio.timeout(40):
                while not ((status := await ask_status(own)) and status.server_name):
                    await asyncio.sleep(0.1)
            await asyncio.sleep(2)
            yield node
        finally:
            with suppress(psutil.NoSuchProcess):
                node.kill()


@pytest.mark.live
@pytest.mark.parametrize("number", [signal.SIGHUP, signal.SIGKILL], ids=["HUP", "KILL"])
async def test_no_node_runs_on_without_its_keeper(tmp_path, number):
    own = f"127.0.0.1:{free_port_pair(2000)}"
    async with open_node(tmp_path, own, "127.0.0.1:1") as node:
        its_keeper = keeper_of(node)
        assert is_alive(its_keeper)
        its_keeper.send_signal(number)
        await asyncio.sleep(2)
        assert is_alive(its_keeper) or not is_alive(node)


@pytest.mark.live
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP], ids=["TERM", "HUP"])
async def test_a_signal_to_all_of_a_nodes_processes_does_not_end_it_through_its_keeper(tmp_path, number):
    async with open_node(tmp_path, f"127.0.0.1:{free_port_pair(2000)}", "127.0.0.1:1") as node:
        for child in node.children():
            child.send_signal(number)
        await asyncio.sleep(1)
        assert is_alive(node) and all(map(is_alive, node.children()))
        node.terminate()
        assert await asyncio.to_thread(node.wait, 30) == 0


@pytest.mark.live
async def test_a_node_that_was_frozen_while_its_namesake_got_in_is_not_the_one_that_ends(tmp_path):
    ports = [0, 0]
    while abs(ports[0] - ports[1]) in (0, 2000):
        ports = [free_port_pair(2000) for _ in ports]
    first, second = (f"127.0.0.1:{port}" for port in ports)
    async with open_node(tmp_path / "first", first, second) as rightful:
        rightful.suspend()
        async with open_node(tmp_path / "second", second, first) as namesake:
            (slower := keeper_of(namesake)).suspend()
            rightful.resume()
            await asyncio.sleep(6)
            assert is_alive(rightful)
            slower.resume()
            await asyncio.to_thread(namesake.wait, 30)
            assert is_alive(rightful)
