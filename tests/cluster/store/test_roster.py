"""A store node that is started by hand under another name, count or address is refused before it can vote."""

import asyncio
import shutil
import subprocess
import sys
from contextlib import suppress
from dataclasses import replace

import pytest

from lanternfall.cluster.store.disk import mark_if_all_new
from lanternfall.cluster.store.peers import ask_status
from lanternfall.cluster.store.rejoin import Admission
from lanternfall.cluster.store.roster import Roster, objection, read_roster, voter_id
from lanternfall.cluster.store.server import StoreSite
from lanternfall.config.errors import InputError
from lanternfall.runtime.store import StoreConnection, Table
from tests.cluster.bare import SECRET, free_port_pair
from tests.cluster.store.test_store import patiently

THREE = ("a:1", "b:1", "c:1")
FULL, EMPTY = Roster(THREE, frozenset(map(voter_id, "ABC"))), Roster(THREE)
WITHOUT_C = Roster(THREE, frozenset(map(voter_id, "AB")))
DAMAGED = Roster(THREE, frozenset(map(voter_id, "AB?")))

CASES = {
    "a new store takes any name": ("X", THREE, (EMPTY, EMPTY), ""),
    "a founder may be late": ("C", THREE, (WITHOUT_C, WITHOUT_C), ""),
    "one damaged list shuts nobody out": ("C", THREE, (DAMAGED, FULL), ""),
    "peers that say nothing": ("X", THREE, (Roster(), Roster()), ""),
    "the last disk knows the names": ("X", THREE, (FULL, EMPTY), "--name"),
    "a new address that dials the others": ("C", ("0:1", "a:1", "b:1"), (FULL, FULL), ""),
    "a new address that nobody dials": ("C", ("a:1", "b:1", "d:1"), (FULL, FULL), "lacks d:1"),
}


@pytest.mark.parametrize(("name", "addresses", "rosters", "words"), CASES.values(), ids=CASES)
def test_who_belongs(name, addresses, rosters, words):
    answers = dict(zip(("a:1", "b:1"), rosters, strict=True))
    (rank,) = (n for n, address in enumerate(addresses) if address not in answers)
    why = objection(name, rank, addresses, answers)
    assert words in why and bool(why) == bool(words)


async def test_a_node_does_not_go_on_beside_a_waiting_one_of_its_name(tmp_path):
    async def greet(_, writer):
        writer.write(bytes(Admission(replace(site, rank=1)).me))
        writer.close()

    async with await asyncio.start_server(greet, "127.0.0.1", 0) as twin:
        addresses = "127.0.0.1:1", f"127.0.0.1:{twin.sockets[0].getsockname()[1]}", "127.0.0.1:2"
        site = StoreSite("A", 0, addresses, addresses, "127.0.0.1", 1, 1, tmp_path, SECRET, is_by_hand=True)
        with pytest.raises(InputError, match="is named A too"):
            await Admission(site)._survey.ask()


@pytest.mark.live
async def test_a_stranger_is_refused_and_the_true_replacement_is_let_in(tmp_path):
    ports, started = set(), []
    while len(ports) < 5:
        port = free_port_pair(2000)
        ports |= {port} - {each + apart for each in ports for apart in (-2000, 2000)}
    a, b, c, d, e = (f"127.0.0.1:{port}" for port in sorted(ports))
    (tmp_path / "secret").write_bytes(SECRET)

    def start(name, disk, *addresses):
        words = f"--name={name}", f"--state={tmp_path / disk}", f"--store={','.join(addresses)}"
        command = [
            sys.executable,
            "-m",
            "lanternfall",
            "store",
            f"--secret-file={tmp_path / 'secret'}",
            *words,
        ]
        with (tmp_path / f"{disk}.out").open("wb") as output:
            started.append(subprocess.Popen(command, stdout=output, stderr=output))
        return started[-1]

    async def refusal(name, disk, *addresses):
        assert await asyncio.to_thread(start(name, disk, *addresses).wait, 40) == 2
        return (tmp_path / f"{disk}.out").read_text().splitlines()[-1]

    async def write_through(address):
        async with asyncio.timeout(90):
            while not ((status := await ask_status(address)) and status.server_name):
                await asyncio.sleep(0.2)
        connection = StoreConnection([address], SECRET, 3)
        async with connection.kept():
            await patiently(Table(connection, "control").put, "key", b"value")

    try:
        *_, last = start("A", "a", a, b, c), start("B", "b", b, a, c), start("C", "c", c, a, b)
        await asyncio.gather(*map(write_through, (a, b, c)))
        assert "of a store of 3" in await refusal("D", "d", d, a, b, c, e)
        last.terminate()
        await asyncio.to_thread(last.wait, 40)
        for _ in range(2):  # The first try runs a server on that disk, to check it.
            assert "--name" in await refusal("X", "c", c, a, b)
        assert f"{a} is named A too" in await refusal("A", "c", c, a, b)
        shutil.rmtree(tmp_path / "c")
        assert "--name" in await refusal("X", "c", c, a, b)
        assert f"{a} is named A too" in await refusal("A", "c", c, a, b)
        assert f"lacks {d}" in await refusal("C", "c", d, a, b)
        start("C", "c", c, a, b)
        await write_through(c)
        assert read_roster(tmp_path / "c", ()).voters == FULL.voters
    finally:
        for process in started:
            process.kill()
            process.wait()


@pytest.mark.live
@pytest.mark.parametrize("name", ["A", "E"], ids=["under that one's name", "under its own"])
async def test_a_node_that_got_in_while_a_peer_was_silent_ends_only_if_that_one_has_its_name(tmp_path, name):
    """The peer is played by a socket, and the node is marked as new, so that it gets in without four others."""

    async def greet(_, writer):
        writer.write(b'INFO {"server_name":"A"}\r\n' * is_awake)
        writer.close()

    is_awake, own = False, f"127.0.0.1:{free_port_pair(2000)}"
    (tmp_path / "secret").write_bytes(SECRET)
    (tmp_path / "disk").mkdir()
    mark_if_all_new([tmp_path / "disk"])
    async with await asyncio.start_server(greet, "127.0.0.1", free_port_pair(2000)) as peer:
        command = [sys.executable, "-m", "lanternfall", "store", f"--secret-file={tmp_path / 'secret'}"]
        command += [f"--store={own},127.0.0.1:{peer.sockets[0].getsockname()[1]},127.0.0.1:1"]
        with subprocess.Popen([*command, f"--name={name}", f"--state={tmp_path / 'disk'}"]) as node:
            try:
                async with asyncio.timeout(40):
                    while not ((status := await ask_status(own)) and status.server_name):
                        await asyncio.sleep(0.1)
                await asyncio.sleep(1.5)
                assert node.poll() is None
                is_awake = True
                with suppress(subprocess.TimeoutExpired):
                    await asyncio.to_thread(node.wait, 20 if name == "A" else 4)
                assert (node.poll() is not None) == (name == "A")
            finally:
                node.kill()
