"""All that a store node sends to a peer keeps to the link's quota, and strangers at its route port cost little."""

import asyncio
import math
import socket
import time
from bisect import bisect_left
from collections import Counter
from contextlib import AsyncExitStack, asynccontextmanager, closing, suppress
from itertools import accumulate
from random import Random
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.cli import serve
from lanternfall.cluster.local.layout import Layout
from lanternfall.cluster.local.up import tls_from
from lanternfall.cluster.manifest import BOOTSTRAP_KEY, BootstrapConfig
from lanternfall.cluster.store import pacer, quota, start
from lanternfall.config.quotas import LinkQuotas
from lanternfall.protocol.node import StoreEntry, paced_regions, store_regions
from lanternfall.runtime import relays
from lanternfall.runtime.store import RelayedConnection, StoreConnection, Table
from tests.link.rig import two_regions
from tests.runtime.test_rpc import on_uvloop, until

NARROW = two_regions(20, 0.15, 40)
QUOTA_BYTES_PER_S = 400_000


def message(body, subject=b"any"):
    return b"RMSG $G %b reply %d\r\n%b\r\n" % (subject, len(body), body)


def on_link(fleet, link):
    return LinkQuotas(fleet, link).sender_quota("store").bytes_per_s


@pytest.mark.parametrize("stores", [3, 5])
def test_the_nodes_on_a_link_together_have_its_quota(stores):
    fleet, total = replace(NARROW, stores=stores), Counter()
    regions = store_regions(fleet)
    for source in regions:
        for target, bytes_per_s in zip(paced_regions(fleet), quota.towards_each(fleet, source), strict=True):
            total[source, target] += bytes_per_s
            assert quota.least_in(fleet) <= bytes_per_s
    for link in fleet.links:
        assert total[link.source, link.target] == pytest.approx(on_link(fleet, link))


def test_a_node_that_is_given_the_fleet_keeps_to_the_narrowest_link(tmp_path, monkeypatch):
    sites = []
    (file := tmp_path / "fleet.json").write_bytes(msgspec.json.encode(NARROW))
    (secret := tmp_path / "secret").write_text("s" * 64)
    for name in ("lock_disk", "log_to", "signal"):
        monkeypatch.setattr(start, name, Mock())
    monkeypatch.setattr(start, "become_store", sites.append)
    serve.store("127.0.0.1:4222", "store", secret, tmp_path / "disk", fleet=str(file))
    least = min(on_link(NARROW, link) for link in NARROW.links)
    assert sites[0].quotas_bytes_per_s[0] <= least
    assert 0.9 * least < sites[0].catch_up_bytes / 0.08 <= least


def test_the_longest_link_sets_the_window_for_catching_up():
    far = two_regions(10, 10, 200)
    uneven = replace(far, links=(replace(far.links[0], rtt_ms=10), *far.links[1:]))
    assert quota.catch_up_bytes_in(uneven) == quota.catch_up_bytes_in(far)
    assert quota.catch_up_bytes_in(far) > 10 * quota.catch_up_bytes_in(two_regions(10, 10, 10))


def test_what_is_sent_to_catch_up_fits_in_the_pacers_queue():
    assert quota.catch_up_bytes_in(two_regions(1000, 1000, 300)) < pacer.MAX_FLOW_BYTES


@asynccontextmanager
async def pair(tmp_path, quota_bytes_per_s, greet, tls_folders=(None, None)):
    """Two pacers. Gives the port that the first node's server dials, and the second's route port."""
    outers = [socket.create_server(("127.0.0.1", 0)) for _ in range(2)]
    addresses = [f"127.0.0.1:{each.getsockname()[1]}" for each in outers]
    async with AsyncExitStack() as stack:
        inner = await stack.enter_async_context(await asyncio.start_server(greet, "127.0.0.1", 0))
        ports = []
        for rank, (outer, folder) in enumerate(zip(outers, tls_folders, strict=True)):
            dialling = [socket.create_server(("127.0.0.1", 0)) for _ in range(2)]
            ports.append((dialling[1].getsockname()[1], outer.getsockname()[1]))
            plan = pacer.Plan(
                "key",
                rank,
                addresses,
                [quota_bytes_per_s] * 2,
                str(tmp_path / quota.PUBLISHED_FILE),
                outer.detach(),
                inner.sockets[0].getsockname()[1],
                [each.detach() for each in dialling],
                [str(folder / name) for name in ("ca.pem", "cert.pem", "key.pem")] if folder else [],
                f"127.0.0.1:{inner.sockets[0].getsockname()[1]}",
            )
            stack.callback(asyncio.create_task(pacer.Pacer(plan).serve()).cancel)
        yield ports[0][0], ports[1][1]


@on_uvloop
async def test_it_relays_on_a_python_that_does_not_name_the_option_for_unsent_bytes(tmp_path, monkeypatch):
    monkeypatch.delattr(socket, "TCP_NOTSENT_LOWAT", raising=False)
    async with pair(tmp_path, math.inf, echo) as (port, _):
        assert await is_relayed(port)


@on_uvloop
async def test_a_small_message_that_need_not_wait_wakes_no_task(tmp_path, monkeypatch):
    monkeypatch.setattr(pacer.Pace, "wait_to_send", waits := AsyncMock())
    async with pair(tmp_path, 1e9, echo) as (port, _):
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        for _ in range(200):
            writer.write(b"PING")
            assert await reader.readexactly(4) == b"PING"
        writer.close()
    assert waits.await_count <= 2  # Those that came while the relays were connecting.


@pytest.mark.parametrize(
    ("quota_bytes_per_s", "message_bytes", "halts"),
    [(1e9, 4, True), (math.inf, 4, False), (1e9, 2**20, False)],
    ids=["small messages across a link", "within a region", "a large transfer"],
)
@on_uvloop
async def test_it_halts_to_gather_only_small_messages_that_cross_a_link(
    tmp_path, monkeypatch, quota_bytes_per_s, message_bytes, halts
):
    monkeypatch.setattr(pacer, "time", clock := Mock(monotonic=time.monotonic))
    monkeypatch.setattr(pacer, "_ROUND_S", 0.5 if message_bytes > 4 else 0.01)
    async with pair(tmp_path, quota_bytes_per_s, echo) as (port, _):
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        for _ in range(20):
            writer.write(bytes(message_bytes))
            await reader.readexactly(message_bytes)
            await asyncio.sleep(0.002)
        writer.close()
    assert (clock.sleep.call_count >= 10) == halts


@pytest.mark.parametrize("is_server", [False, True])
@pytest.mark.parametrize("has_tls", [False, True])
@on_uvloop
async def test_bytes_keep_their_order_when_some_wait_and_some_do_not(tmp_path, has_tls, is_server):
    folder, rng = has_tls and tls_from(tmp_path / "tls", ["127.0.0.1"]).directory, Random(1)
    pieces = [rng.randbytes(rng.choice([1, 50, 3000, 300_000])) for _ in range(60)]
    pieces = [b"INFO {}\r\n", *map(message, pieces)] if is_server else pieces
    async with pair(tmp_path, 20e6, echo, [folder, folder]) as (port, _):
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        for piece in pieces:
            writer.write(piece)
            await asyncio.sleep(rng.choice([0, 0.002]))
        assert await asyncio.wait_for(reader.readexactly(sum(map(len, pieces))), 60) == b"".join(pieces)
        writer.close()


@on_uvloop
async def test_a_route_that_the_pacer_has_stopped_reading_is_not_taken_for_silent(tmp_path, monkeypatch):
    async def ping_and_read_late(reader, writer):
        for _ in range(40):
            writer.write(b".")
            await asyncio.sleep(0.1)
        with closing(writer), suppress(ConnectionError, EOFError):
            await reader.readexactly(size_bytes)
            writer.write(b"!")

    monkeypatch.setattr(pacer, "_SILENT_S", 3)
    size_bytes = 2**26  # More than the kernel holds.
    async with pair(tmp_path, math.inf, ping_and_read_late) as (port, _):
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        with closing(writer):
            writer.write(bytes(size_bytes))
            await asyncio.wait_for(reader.readuntil(b"!"), 60)


@on_uvloop
async def test_a_route_ends_only_once_nothing_comes_on_it(tmp_path, monkeypatch):
    monkeypatch.setattr(pacer, "_SILENT_S", 3)
    async with pair(tmp_path, math.inf, echo) as (port, _):
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        for _ in range(40):
            writer.write(b".")
            assert await reader.read(1) == b"."
            await asyncio.sleep(0.1)
        with suppress(ConnectionError):
            assert await asyncio.wait_for(reader.read(), 60) == b""
        writer.close()


@on_uvloop
async def test_under_tls_the_last_bytes_before_a_close_reach_a_slow_reader(tmp_path, monkeypatch):
    async def answer(_, writer):
        writer.write(content)
        writer.close()

    async def join(inner, outer):
        outer.transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        await real_join(inner, outer)

    def read_late(port):
        with socket.socket() as plain:
            plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            plain.connect(("127.0.0.1", port))
            plain.sendall(b"key\0")
            with tls.dialling.wrap_socket(plain, server_hostname="127.0.0.1") as secured:
                time.sleep(0.3)
                return b"".join(iter(secured.recv, b""))

    tls, content, real_join = tls_from(tmp_path / "tls", ["127.0.0.1"]), message(bytes(60_000)), pacer._join
    monkeypatch.setattr(pacer, "_join", join)
    async with pair(tmp_path, math.inf, answer, 2 * [tls.directory]) as (_, route_port):
        assert len(await asyncio.to_thread(read_late, route_port)) == len(content)


def entry(group, subject, size_bytes):
    return message(bytes(66) + subject + bytes(size_bytes), b"$NRG.AE." + group)


def drained(queue):
    return b"".join(iter(lambda: queue.take(777), b""))


def test_nothing_waits_behind_facts_and_each_flow_keeps_its_order():
    facts = [entry(b"A", b"records-0.f.1", 50_000), entry(b"A", b"", 50_000), entry(b"A", b"", 0)]
    forwarded = [
        message(bytes(200_000), b"records-1.f.2"),
        message(b"", b"$JS.API.STREAM.PURGE.records-1"),
    ]
    rest = [entry(b"B", b"control.lease", 500), message(b"RMSG a b 1\r\n", b"_INBOX.1"), entry(b"C", b"", 0)]
    sent, queue = b"".join([*facts, *forwarded, *rest, b"RS+ $G inbox\r\n"]), pacer.FairQueue()
    for at in range(0, len(sent), 7):
        queue.append(sent[at : at + 7])
    assert drained(queue) == b"".join([b"RS+ $G inbox\r\n", *rest, *facts, *forwarded])


def test_a_full_flow_loses_whole_messages_and_the_others_lose_none(monkeypatch):
    monkeypatch.setattr(pacer, "MAX_FLOW_BYTES", 10_500)
    large, small, queue = entry(b"A", b"records-0.f.1", 1000), message(b"ack"), pacer.FairQueue()
    queue.append(100 * large + small)
    assert drained(queue) == small + 10 * large
    with pytest.raises(ConnectionError):
        queue.append(bytes(100_000))


async def test_a_route_has_every_other_turn_however_many_clients_wait():
    async def send(is_route):
        for _ in range(5):
            await pace.wait_to_send(1000, is_route=is_route)
            turns.append(is_route)

    pace, turns = pacer.Pace(1e6), []
    pace.charge(100_000)
    await asyncio.gather(*(send(number == 30) for number in range(31)))
    assert sum(turns[:12]) == 5


async def echo(reader, writer):
    with suppress(OSError):
        while chunk := await reader.read(2**16):
            writer.write(chunk)
    writer.close()


async def is_relayed(port):
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    try:
        writer.write(b"PING")
        return await asyncio.wait_for(reader.read(4), 20) == b"PING"
    except ConnectionError:
        return False
    finally:
        writer.close()


@pytest.mark.parametrize("is_server", [False, True])
@pytest.mark.parametrize("sender", ["dialled", "answered"])
@pytest.mark.parametrize("told_by", ["its options", "a publication"])
@on_uvloop
async def test_no_second_holds_more_than_the_quota_over_all_connections(
    tmp_path, monkeypatch, sender, told_by, is_server
):
    content, sent, real_charge = bytes(range(256)) * 1500, {}, pacer.Pace.charge
    content = b"INFO {}\r\n" + message(content) if is_server else content

    def charge(pace, size_bytes):
        real_charge(pace, size_bytes)
        if pace.quota_bytes_per_s < math.inf:
            sent[time.monotonic()] = size_bytes

    async def talk(reader, writer, speaks):
        if speaks:
            writer.write(content)
            await reader.read()
        else:
            heard.put_nowait(await reader.readexactly(len(content)))
        writer.close()

    async def get_newer(_, key, revision):
        bootstrap = BootstrapConfig(Layout(NARROW, (), (), (), {}), b"")
        return (
            None
            if (key, revision) != (BOOTSTRAP_KEY, 0)
            else StoreEntry(msgspec.msgpack.encode(bootstrap), 1)
        )

    heard, given, limit = asyncio.Queue(), QUOTA_BYTES_PER_S, QUOTA_BYTES_PER_S
    monkeypatch.setattr(pacer.Pace, "charge", charge)
    if told_by == "a publication":
        given, limit = math.inf, quota.least_in(NARROW)
        monkeypatch.setattr(Table, "get_newer", get_newer)
        await asyncio.wait(
            [job := asyncio.create_task(quota.follow_published(Mock(), tmp_path))], timeout=0.1
        )
        job.cancel()
    async with pair(tmp_path, given, lambda *ends: talk(*ends, sender == "answered")) as (port, _):
        routes = [await asyncio.open_connection("127.0.0.1", port) for _ in range(3)]
        await asyncio.wait_for(asyncio.gather(*(talk(*ends, sender == "dialled") for ends in routes)), 60)
    assert [heard.get_nowait() for _ in routes] == [content] * 3
    times_s, totals = list(sent), [0, *accumulate(sent.values())]
    assert totals[-1] == 3 * len(content) > 2 * limit
    assert max(totals[bisect_left(times_s, at_s + 1)] - totals[n] for n, at_s in enumerate(times_s)) <= limit


@on_uvloop
async def test_a_far_store_node_answers_at_its_pace_and_nothing_waits_behind_records(tmp_path, monkeypatch):
    async def greet(reader, writer):
        callers.append(writer)
        writer.write(info)
        await reader.readline()
        writer.write(b"PONG\r\n")

    def charge(pace, size_bytes):
        paced[pace.quota_bytes_per_s] += size_bytes

    info, callers, paced = b'INFO {"max_payload": 1000}\r\n', [], Counter()
    monkeypatch.setattr(pacer.Pace, "charge", charge)
    async with (
        pair(tmp_path, QUOTA_BYTES_PER_S, greet) as (_, route_port),
        await asyncio.start_server(greet, "127.0.0.1", 0) as server,
    ):
        address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        monkeypatch.setattr(relays, "key_for", lambda *_: "key")
        far = StoreConnection(
            [address], b"", 3, relays=relays.Relays({address: f"127.0.0.1:{route_port}"}, 0)
        )
        near = StoreConnection([address], b"", 3, relays=relays.Relays({}, 0))
        far_records, near_records = (RelayedConnection(each, b"", None) for each in (far, near))
        async with far.kept(), near.kept(), far_records.kept(), near_records.kept():
            await until(lambda: far_records.is_up and near.is_up)
            assert near_records.client is near.client and far_records.client is not far.client
        for writer in callers:
            writer.close()
    assert paced[QUOTA_BYTES_PER_S] >= 2 * len(info)


@on_uvloop
async def test_only_a_few_strangers_may_stay_and_none_reaches_the_server_or_keeps_a_peer_out(tmp_path):
    async def greet(reader, writer):
        reached.append(writer)
        await echo(reader, writer)

    reached, extra = [], 50
    async with pair(tmp_path, math.inf, greet) as (port, route_port):
        assert not await is_relayed(route_port)
        strangers = []
        for _ in range(pacer.MAX_STRANGERS + extra):
            strangers.append(await asyncio.open_connection("127.0.0.1", route_port))
        for reader, _ in strangers[:extra]:
            assert await asyncio.wait_for(reader.read(), 3) == b""
        assert await is_relayed(port)
        for _, writer in strangers:
            writer.close()
    assert len(reached) == 1


@pytest.mark.parametrize("other", ["ours", "theirs"])
@on_uvloop
async def test_under_tls_a_peer_needs_a_certificate_of_the_same_authority(tmp_path, other):
    folders = [tls_from(tmp_path / name, ["127.0.0.1"]).directory for name in ("ours", other)]
    async with pair(tmp_path, math.inf, echo, folders) as (port, _):
        assert await is_relayed(port) == (other == "ours")
