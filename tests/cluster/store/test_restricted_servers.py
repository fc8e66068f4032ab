"""A server that is deaf to some Raft groups learns what it must, and is replaced without a further election."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path

import pytest

from lanternfall.cluster.local.layout import LOOPBACK, FreePorts
from lanternfall.cluster.store.disk import groups_of
from lanternfall.cluster.store.queries import others_have_any
from lanternfall.cluster.store.server import StoreSite, restricted_server
from lanternfall.runtime.store import StoreAway, Table
from tests.cluster.live import eventually
from tests.cluster.store.test_rejoin import stored_at
from tests.cluster.store.test_store import leader_of, patiently

pytestmark = pytest.mark.live
PORTS = FreePorts(LOOPBACK)  # It holds them only while it lives, and another test could take one.


def sites_in(folder: Path) -> list[StoreSite]:
    taken = [PORTS.take() for _ in range(6)]
    places = [f"{LOOPBACK}:{port}" for port in taken]
    for n in range(3):
        (folder / str(n)).mkdir()
    return [
        StoreSite(
            f"store-{n}", n, places[:3], places[3:], LOOPBACK, taken[n], taken[3 + n], folder / str(n), b"key"
        )
        for n in range(3)
    ]


@asynccontextmanager
async def two_running(sites: list[StoreSite]) -> AsyncIterator[Table]:
    """All three have the table `vault`, and the last has then been stopped."""
    async with AsyncExitStack() as stack:
        servers = [
            await stack.enter_async_context(restricted_server(each, can_be_dialled=True))
            for each in sites[:2]
        ]
        table = Table(servers[0].connection(), "vault")
        await stack.enter_async_context(table.connection.kept())
        async with restricted_server(sites[2], can_be_dialled=True):
            await patiently(table.put, "first", b"<first>", within_s=90)
            eventually(lambda: all(b"<first>" in stored_at(site.disk, "vault") for site in sites))
        yield table


async def test_a_deaf_server_hears_the_leader_about_its_gaps_and_leaves_its_term_as_it_was(tmp_path):
    """No direct read is answered here, as while all nodes are catching up."""
    sites = sites_in(tmp_path)
    async with two_running(sites) as table:
        gone, kept = [await patiently(table.put, "key", b"") for _ in range(2)]
        (group,) = groups_of(sites[2].disk, {"vault"})
        term = sites[2].disk / "jetstream/$SYS/_js_" / group / "tav.idx"
        before = term.read_bytes()
        async with restricted_server(sites[2], can_be_dialled=True, deaf_to={group}) as server:
            deaf = Table(server.connection(), "vault")
            async with deaf.connection.kept(), asyncio.timeout(60):
                while not await answers_for_the_leader(deaf):
                    await asyncio.sleep(0.2)
            eventually(lambda: term.read_bytes() != before)
            async with (connection := server.system_connection()).kept(), asyncio.timeout(30):
                assert await others_have_any(connection, "vault", range(gone, kept + 1))
                assert not await others_have_any(connection, "vault", range(gone, kept))
                assert not await others_have_any(connection, "vault", range(kept + 1, kept + 9))
        assert term.read_bytes() == before


async def answers_for_the_leader(table: Table) -> bool:
    """A deaf server does, with an error, once it has run for ten seconds."""
    try:
        reply = await table.connection.ask("$JS.API.STREAM.MSG.GET.vault", b'{"last_by_subj": "vault.key"}')
    except StoreAway:
        return False
    return reply.get("error", {}).get("code") == 503


async def test_a_leader_that_its_only_follower_needs_has_that_one_elected_before_it_stops(tmp_path):
    sites = sites_in(tmp_path)
    async with two_running(sites):
        pass
    for _ in range(3):  # NATS allows it one second, which a busy machine may miss.
        if await is_succeeded_at_once(sites):
            return
    pytest.fail("the follower was left without a leader")


async def is_succeeded_at_once(sites: list[StoreSite]) -> bool:
    async with (
        restricted_server(sites[0], can_be_dialled=True) as first,
        restricted_server(sites[1], can_be_dialled=True) as second,
        (connection := first.connection()).kept(),
    ):
        await patiently(Table(connection, "vault").put, "key", b"", within_s=90)
        name = await leader_of(connection, "vault")
        leader, follower = (first, second) if name == "store-0" else (second, first)
        async with (connection := follower.connection()).kept():
            await leader.hand_over()
            eventually(lambda: leader.process.poll() is not None)
            info = await patiently(connection.ask, "$JS.API.STREAM.INFO.vault", b"")
    return info["cluster"].get("leader") == follower.site.name


@pytest.mark.parametrize("who", [b"{}", b'{"user": "admission", "pass": ""}'], ids=["nobody", "no password"])
async def test_a_restricted_server_takes_no_caller_without_the_secret(tmp_path, who):
    async with restricted_server(sites_in(tmp_path)[0], can_be_dialled=True) as server:
        reader, writer = await asyncio.open_connection(*server.address.split(":"))
        await reader.readline()
        writer.write(b"CONNECT %b\r\nPING\r\n" % who)
        assert b"Authorization" in await reader.readline()
        writer.close()
