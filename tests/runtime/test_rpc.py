"""Ports on real loopback sockets, in one process."""

import asyncio
import dataclasses
import functools
import time
from collections.abc import Callable
from random import Random

import msgspec
import pytest
import uvloop
from msgspec.structs import replace

from lanternfall.cluster.local.layout import FreePorts
from lanternfall.cluster.local.up import tls_from
from lanternfall.config.loader import load_fleet
from lanternfall.protocol.links import LinkAsk, Probe
from lanternfall.protocol.message import Message
from lanternfall.protocol.node import ClusterConfig, Member, Node
from lanternfall.protocol.reference import STAND_IN_ALPHABET
from lanternfall.protocol.residency import Residency
from lanternfall.protocol.serving import Keep, KvChunk, RemoteBlocks, Render
from lanternfall.protocol.sizing import Drain, Prices
from lanternfall.protocol.versions import all_kinds
from lanternfall.runtime import connection
from lanternfall.runtime.connection import FrameReader, Handshake, ProtocolError, frame
from lanternfall.runtime.outbox import MAX_QUEUED_BYTES
from lanternfall.runtime.rpc import IdleLimits, SocketIO
from lanternfall_lab.emulation.link_emulator import Emulator

FLEET = load_fleet("laptop")
PORTS = FreePorts("127.0.0.1")


class KindOfTheFuture(Message, tag="KindOfTheFuture"):
    one: int
    other: int


class DrainOfTheFuture(Drain, tag="Drain"):
    more: str = "a field of the future"


class Listener(Node):
    def start(self):
        self.heard, self.down = [], []

    def on_message(self, sender, message):
        if message == Drain(term=13, within_s=0):
            raise ZeroDivisionError
        self.heard.append((sender, message))

    def on_peer_down(self, name):
        self.down.append(name)


def member(name: str, region: str = "us-east") -> Member:
    return Member(name, "scheduler", region, 1, f"127.0.0.1:{PORTS.take()}")


async def start(me: Member, *known: Member, secret: bytes = b"secret", fleet=FLEET, **options) -> Listener:
    config = ClusterConfig(fleet, secret, STAND_IN_ALPHABET)
    node = Listener(SocketIO(me, config, None, known, **options), config)
    await node.io.open(node, "127.0.0.1")
    return node


async def until(condition: Callable[[], object]) -> None:
    async with asyncio.timeout(20):
        while not condition():
            await asyncio.sleep(0.002)


def on_uvloop(test):
    return functools.wraps(test)(lambda **fixtures: uvloop.run(test(**fixtures)))


def drains(count: int) -> list[Drain]:
    return [Drain(term=100 + n, within_s=1) for n in range(count)]


@on_uvloop
async def test_messages_arrive_in_order_and_a_stranger_is_known_from_its_handshake():
    bob = await start(member("bob"))
    ann = await start(member("ann"), bob.io.me)
    for message in drains(5000):
        ann.io.send("bob", message)
    await until(lambda: len(bob.heard) == 5000)
    assert bob.heard == [("ann", message) for message in drains(5000)]
    assert bob.members["ann"] == ann.io.me


@on_uvloop
async def test_real_kv_cache_is_spread_over_as_many_connections_as_its_link_needs():
    links = tuple(replace(each, reserved_gbps=1, rtt_ms=30) for each in FLEET.links)  # Nearly four parcels.
    fleet = replace(FLEET, kv_crosses_regions=True, links=links)
    bob = await start(replace(member("bob", FLEET.regions[1].name), role="decode"), fleet=fleet)
    ann = await start(replace(member("ann"), role="decode"), bob.io.me, fleet=fleet)
    ann.io.ready_for_bulk("bob")
    await until(lambda: ann.io.connections == 4)
    parcels = [RemoteBlocks(2**20, 1, [], "gate", n, None, bytes([n]) * 2**20, n * 2**20) for n in range(8)]
    for parcel in parcels:
        ann.io.send("bob", parcel)
    assert [len(each["bob"].frames) for each in ann.io._bulk_outboxes if each] == [2] * 4
    await until(lambda: len(bob.heard) == len(parcels))
    assert sorted([each for _, each in bob.heard], key=lambda each: each.number) == parcels


@on_uvloop
async def test_a_death_is_reported_and_the_next_incarnation_is_reached():
    bob = await start(member("bob"))
    ann = await start(member("ann"), bob.io.me)
    ann.io.send("bob", Drain(1, 1))
    await until(lambda: bob.heard)
    bob.io.close()
    await until(lambda: ann.down == ["bob"])
    ann.io.send("bob", Drain(2, 1))
    await until(lambda: ann.down == ["bob", "bob"])  # Refused.
    bob = await start(replace(bob.io.me, incarnation=2))
    ann.io.send("bob", Drain(3, 1))
    await until(lambda: bob.heard)
    assert bob.heard == [("ann", Drain(3, 1))]
    assert ann.members["bob"].incarnation == 2


@on_uvloop
async def test_a_node_that_was_given_up_for_dead_is_known_again_when_it_speaks():
    bob = await start(member("bob"))
    ann = await start(member("ann"), bob.io.me)
    ann.io.send("bob", Drain(1, 1))
    await until(lambda: bob.heard)
    bob.io.member_list.expired("ann", 0)
    bob.io.member_list.settle(bob.io.now_s() + 60)
    bob.io.notify_members()
    assert "ann" not in bob.members
    await until(lambda: ann.io.send("bob", Drain(2, 1)) or "ann" in bob.members)


@on_uvloop
async def test_a_node_with_another_model_is_neither_heard_nor_listed():
    bob = await start(replace(member("bob"), model_digest="new"))
    old = await start(replace(member("old"), model_digest="old"), replace(bob.io.me, model_digest=""))
    old.io.send("bob", Drain(1, 1))
    await until(lambda: old.down or bob.heard)
    assert not bob.heard and "old" not in bob.members


@on_uvloop
async def test_a_node_with_another_secret_is_neither_heard_nor_listed():
    bob = await start(member("bob"))
    eve = await start(member("eve"), bob.io.me, secret=b"a guess")
    eve.io.send("bob", Drain(1, 1))
    await until(lambda: eve.down)
    assert (bob.heard, list(bob.members)) == ([], ["bob"])


@on_uvloop
async def test_tls_admits_only_the_clusters_own_certificates(tmp_path):
    ours, theirs = tls_from(tmp_path / "ours", []), tls_from(tmp_path / "theirs", [])
    bob = await start(member("bob"), tls=ours)
    for tls in (theirs, None):
        eve = await start(member("eve"), bob.io.me, tls=tls)
        eve.io.send("bob", Drain(1, 1))
        await until(lambda eve=eve: eve.down)
    ann = await start(member("ann"), bob.io.me, tls=ours)
    ann.io.send("bob", Drain(2, 1))
    await until(lambda: bob.heard)
    assert bob.heard == [("ann", Drain(2, 1))]


@on_uvloop
async def test_a_handler_that_raises_costs_one_message():
    bob = await start(member("bob"))
    ann = await start(member("ann"), bob.io.me)
    ann.io.send("bob", Drain(term=13, within_s=0))
    ann.io.send("bob", Drain(14, 0))
    await until(lambda: bob.heard)
    assert (bob.io.troubles, ann.down) == ({"core_error": 1}, [])


@on_uvloop
async def test_a_malformed_frame_drops_that_connection_only():
    bob = await start(member("bob"))
    ann = await start(member("ann"), bob.io.me)
    ann.io.send("bob", Drain(term=-1, within_s=0))
    await until(lambda: ann.down)
    ann.io.send("bob", Drain(1, 0))
    await until(lambda: bob.heard)
    assert (bob.heard, bob.io.troubles) == ([("ann", Drain(1, 0))], {"protocol_error": 1})


@on_uvloop
async def test_a_kind_of_message_from_a_later_release_is_skipped():
    bob = await start(member("bob"))
    ann = await start(member("ann"), bob.io.me)
    ann.io.send("bob", KindOfTheFuture(1, 2))
    ann.io.send("bob", DrainOfTheFuture(1, 0))
    await until(lambda: bob.heard)
    assert (bob.heard, bob.io.troubles, ann.down) == ([("ann", Drain(1, 0))], {"unknown_kind": 1}, [])


@on_uvloop
async def test_noise_before_or_after_the_handshake_never_reaches_the_event_loop():
    escaped, rng = [], Random(1)
    asyncio.get_running_loop().set_exception_handler(lambda loop, context: escaped.append(context))
    bob = await start(member("bob"))
    tags = [kind.__name__ for kind in all_kinds()]
    values = [0, -1, 2**64 - 1, 1.5, float("nan"), "", "x", b"\xff", None, [], [[]], {}, {1: 2}, True]
    for _ in range(300):
        plausible = msgspec.msgpack.encode([rng.choice(tags), *rng.choices(values, k=rng.randrange(9))])
        noise = rng.choice(
            [rng.randbytes(9), frame(rng.randbytes(9)), frame(plausible), frame(b"\x91" * 999)]
        )
        _, stranger = await asyncio.open_connection(*bob.io.me.address.split(":"))
        stranger.write(noise)
        stranger.close()
        ann = await start(member("ann"), bob.io.me)
        ann.io._post(ann.io._new_outbox("bob", ann.io._outboxes, 1), noise)
        await until(lambda ann=ann: ann.down or ann.io._outboxes["bob"].is_open)
        await asyncio.sleep(0)
        ann.io.close()
        PORTS.give_back(int(ann.io.me.address.split(":")[1]))
    assert bob.io.troubles["protocol_error"] > 300
    assert escaped == []


@on_uvloop
async def test_what_waits_for_a_frozen_peer_is_bounded():
    frozen = member("bob")
    server = await asyncio.start_server(lambda reader, writer: asyncio.sleep(5), *frozen.address.split(":"))
    ann = await start(member("ann"), frozen)
    for _ in range(50):
        ann.io.send("bob", Prices(1, {"x" * 2**20: 1.0}))
    assert ann.io.troubles["full_queue"] == 50 - (MAX_QUEUED_BYTES // 2**20 - 1)
    server.close()


@on_uvloop
async def test_between_regions_messages_take_the_links_time_and_cache_is_charged_in_full():
    wire = Emulator(FLEET, "us-east", "eu-west", secret=b"secret")
    via = {"eu-west": f"127.0.0.1:{await wire.listen('127.0.0.1', 0)}"}
    bob = await start(member("bob", "eu-west"))
    ann = await start(member("ann"), bob.io.me, via=via)
    began_s = time.monotonic()
    ann.io.send("bob", Drain(1, 1))
    await until(lambda: bob.heard)
    assert time.monotonic() - began_s > FLEET.rtt_s("us-east", "eu-west")
    assert not ann.io.ready_for_bulk("bob")
    await until(lambda: ann.io.ready_for_bulk("bob"))
    ann.io.send("bob", Probe(charged_bytes=50_000_000, number=1))
    await until(lambda: len(bob.heard) == 2)
    carried = next(reading.carried_bytes for reading in wire.readings() if reading.source == "us-east")
    assert 50_000_000 <= carried < 50_500_000

    eve = await start(member("eve"), bob.io.me, secret=b"a guess", via=via)
    eve.io.send("bob", Drain(1, 1))
    await until(lambda: eve.down)
    assert carried == next(
        reading.carried_bytes for reading in wire.readings() if reading.source == "us-east"
    )
    wire.close()


@on_uvloop
async def test_timers_fire_in_order_and_never_early():
    io, rng, fired = (await start(member("ann"))).io, Random(1), []
    due = [io.now_s() + rng.random() * 0.05 for _ in range(200)]
    for at_s in due:
        io.call_at(at_s, lambda at_s: fired.append((at_s, io.now_s())), at_s)
    await until(lambda: len(fired) == 200)
    assert [at_s for at_s, _ in fired] == sorted(due)
    assert all(now_s >= at_s for at_s, now_s in fired)


@on_uvloop
async def test_a_node_whose_name_was_taken_stops_spending_its_quota_though_it_has_no_store():
    far = await start(member("far", "eu-west"))
    older = await start(member("twin"), far.io.me)
    newer = await start(replace(member("twin"), incarnation=2), far.io.me)
    newer.io.send("far", Drain(1, 1))
    await until(lambda: far.heard)
    for message in drains(20):  # Each could bring it word.
        newer.io.send("far", message)
        older.io.send("far", message)
        await asyncio.sleep(0.01)
    older.io.send("far", Drain(2, 1))
    await until(lambda: older.io.member_list.my_successor or ("twin", Drain(2, 1)) in far.heard)
    newer.io.send("far", Drain(3, 1))
    await until(lambda: ("twin", Drain(3, 1)) in far.heard)
    assert ("twin", Drain(2, 1)) not in far.heard
    assert older.io.member_list.my_successor == newer.io.me.address and not newer.io.member_list.my_successor


@on_uvloop
async def test_an_older_twin_that_was_connected_already_is_told_too():
    far = await start(member("far", "eu-west"))
    older = await start(member("twin"), far.io.me)
    newer = await start(replace(member("twin"), incarnation=2), far.io.me)
    older.io.send("far", Drain(1, 1))
    await until(lambda: far.heard)

    def is_told():
        for twin in (newer, older):
            twin.io.send("far", Drain(1, 1))
        return older.io.member_list.my_successor

    await until(is_told)


@on_uvloop
async def test_a_node_that_restarts_with_its_clock_set_back_is_not_taken_for_an_older_twin():
    far = await start(member("far", "eu-west"), replace(member("ann"), incarnation=2))
    ann = await start(member("ann"), far.io.me)
    ann.io.send("far", Drain(1, 1))
    await until(lambda: far.heard)
    assert not ann.io.member_list.my_successor


@on_uvloop
async def test_nor_is_it_while_the_last_words_of_its_earlier_start_are_still_arriving():
    far = await start(member("far", "eu-west"))
    earlier = await start(replace(member("ann"), incarnation=2), far.io.me)
    earlier.io.send("far", Drain(1, 1))
    await until(lambda: far.heard)
    earlier.io._server.close()
    ann = await start(replace(earlier.io.me, incarnation=1), far.io.me)
    ann.io.send("far", Drain(2, 1))
    await until(lambda: len(far.heard) == 2 or ann.io.member_list.my_successor)
    assert not ann.io.member_list.my_successor


@on_uvloop
async def test_without_a_store_the_twin_that_has_run_longer_stops_though_its_clock_was_ahead():
    far = await start(member("far", "eu-west"))
    older = await start(replace(member("twin"), incarnation=2), far.io.me)
    older.io._caller = dataclasses.replace(older.io._caller, started_at_s=older.io.now_s() - 60)
    older.io.send("far", Drain(1, 1))
    await until(lambda: far.heard)
    newer = await start(member("twin"), far.io.me)

    def one_is_told():
        for twin in (newer, older):
            twin.io.send("far", Drain(1, 1))
        return older.io.member_list.my_successor or newer.io.member_list.my_successor

    await until(one_is_told)
    assert older.io.member_list.my_successor == newer.io.me.address and not newer.io.member_list.my_successor
    assert far.members["twin"] == newer.io.me


BRIEF = IdleLimits(unused_s=0.2, sweep_s=0.05)


@on_uvloop
async def test_an_idle_connection_closes_with_no_sign_of_a_death_and_opens_again():
    bob = await start(member("bob"))
    ann = await start(member("ann"), bob.io.me, idle_limits=BRIEF)
    for count, message in enumerate(drains(2), 1):
        ann.io.send("bob", message)
        await until(lambda count=count: len(bob.heard) == count)
        await until(lambda: ann.io.connections == bob.io.connections == 0)
    assert not ann.down and not bob.down and "bob" in ann.members


async def converse(ann: Listener, bob: Listener) -> None:
    for one, other in (ann, bob), (bob, ann):
        count = len(other.heard)
        one.io.send(other.io.me.name, Drain(1, 1))
        await until(lambda other=other, count=count: len(other.heard) > count)


@pytest.mark.parametrize(("region", "connections"), [("us-east", 1), ("eu-west", 2)])
@on_uvloop
async def test_an_answer_takes_its_callers_connection_only_within_a_region(region, connections):
    bob = await start(member("bob", region))
    await converse(ann := await start(member("ann"), bob.io.me), bob)
    assert ann.io.connections == bob.io.connections == connections


@on_uvloop
async def test_a_caller_of_a_release_that_reads_no_answers_is_dialled(monkeypatch):
    greeting = msgspec.defstruct("Hello", [], bases=(connection._Hello,), kw_only=True)
    monkeypatch.setattr(greeting, "duplex", property(lambda _: False, lambda *_: None))
    monkeypatch.setattr(connection, "_Hello", greeting)
    bob = await start(member("bob"))
    await converse(ann := await start(member("ann"), bob.io.me), bob)
    assert ann.io.connections == bob.io.connections == 2


@pytest.mark.parametrize("dead", [0, 1], ids=["caller", "listener"])
@on_uvloop
async def test_either_end_of_a_shared_connection_learns_of_the_others_death_once(dead):
    bob = await start(member("bob"))
    await converse(*(nodes := [await start(member("ann"), bob.io.me), bob]))
    nodes[dead].io.close()
    await until(lambda: nodes[1 - dead].down)
    assert nodes[1 - dead].down == [nodes[dead].io.me.name] and not nodes[1 - dead].io.connections


async def test_a_dial_that_times_out_just_after_its_handshake_leaves_no_connection_to_borrow(monkeypatch):
    loop, timed_out = asyncio.get_running_loop(), asyncio.Event()
    connect = loop.create_connection

    async def connect_too_late(*args, **options):
        transport, channel = await connect(*args, **options)
        await until(lambda: channel.peer)
        transport.set_protocol(
            asyncio.Protocol()
        )  # uvloop closes a cancelled one without telling its protocol.
        transport.abort()
        timed_out.set()
        raise TimeoutError

    bob = await start(member("bob"))
    ann = await start(member("ann"), bob.io.me)
    with monkeypatch.context() as patch:
        patch.setattr(loop, "create_connection", connect_too_late)
        ann.io.send("bob", Drain(1, 1))
        await timed_out.wait()
    assert ann.io.connections == 0
    await until(lambda: not bob.io.connections)
    await converse(ann, bob)


@on_uvloop
async def test_a_shared_connection_closes_when_idle_with_no_sign_of_a_death():
    bob = await start(member("bob"), idle_limits=BRIEF)
    ann = await start(member("ann"), bob.io.me, idle_limits=BRIEF)
    for pair in (ann, bob), (bob, ann):
        await converse(*pair)
        await until(lambda: ann.io.connections == bob.io.connections == 0)
    assert not ann.down and not bob.down


@on_uvloop
async def test_a_message_waits_for_the_address_of_an_unlisted_pod_which_is_forgotten_when_idle():
    far = await start(replace(member("far", "eu-west"), role="decode", cell=1))
    ann = await start(member("ann"), idle_limits=BRIEF)
    ann.io.look_up = (asked := []).append
    for message in drains(3):
        ann.io.send("far", message)
    ann.io.member_list.met(far.io.me)
    ann.io.notify_members()
    await until(lambda: len(far.heard) == 3 and "far" not in ann.members)
    assert asked == ["far"] and not ann.io.troubles


@on_uvloop
async def test_a_pod_of_a_huge_region_sends_in_pieces_and_a_broken_connection_garbles_nothing():
    bob = await start(member("bob", "eu-west"))
    pod = await start(replace(member("pod"), role="decode"), bob.io.me, fleet=load_fleet("servers", 4))
    large = LinkAsk(0, "x" * 5 * int(pod.io.pacers["eu-west"].burst_bytes), 0, 0.0, 0.0)
    pod.io.send("bob", large)
    await until(lambda: bob.heard == [("pod", large)])
    pod.io.send("bob", large)
    for channel in bob.io._callers["pod"]:
        channel.drop(ConnectionAbortedError())
    await until(lambda: pod.down)
    pod.io.send("bob", Drain(1, 1))
    await until(lambda: bob.heard[-1] == ("pod", Drain(1, 1)))
    assert not bob.io.troubles


@on_uvloop
async def test_content_is_withheld_from_a_node_where_it_may_not_go():
    near, far = await start(member("near")), await start(member("far", "eu-west"))
    ann = await start(member("ann"), near.io.me)
    ann.io.look_up = lambda name: None
    only_here, only_there = [
        Render(1, b"text", True, residency=Residency((r,))) for r in ("us-east", "eu-west")
    ]
    cache, last = Keep(b"", KvChunk(0, 0, b"cache", 0)), Drain(1, 1)
    for rounds in (1, 2):  # In the first, they wait for a look-up of the far node.
        for message in (only_here, only_there, cache, last):
            ann.io.broadcast(["near", "far"], message)
        ann.io.member_list.met(far.io.me)
        ann.io.notify_members()
        await until(
            lambda count=rounds: all(node.heard.count(("ann", last)) == count for node in (near, far))
        )
    assert [message for _, message in near.heard] == [only_here, cache, last] * 2
    assert [message for _, message in far.heard] == [only_there, last] * 2
    assert ann.io.troubles["withheld_content"] == 6


async def test_a_member_that_reports_through_another_counts_as_heard():
    ann = await start(member("ann"), bob := member("bob"))
    assert not ann.io.member_list.hears(bob, ann.io.now_s())
    ann.heard_of_s = lambda _: ann.io.now_s()
    assert ann.io.member_list.hears(bob, ann.io.now_s())
    ann.io.close()


@on_uvloop
async def test_an_answer_that_crosses_an_idle_callers_hanging_up_arrives_and_shows_no_death():
    bob = await start(member("bob"))
    await converse(ann := await start(member("ann"), bob.io.me), bob)
    bob.io.send("ann", Drain(2, 1))
    ann.io._idle_limits = IdleLimits(unused_s=0, sweep_s=1000)
    ann.io._close_idle()
    await until(lambda: bob.down or not (ann.io.connections or bob.io.connections))
    assert ann.heard[1:] == [("bob", Drain(2, 1))] and not bob.down
    await converse(ann, bob)
    assert not (ann.down or ann.io.troubles or bob.io.troubles)


@on_uvloop
async def test_a_callers_death_is_noticed_however_long_it_has_been_silent():
    bob = await start(member("bob"), idle_limits=IdleLimits(sweep_s=1000))
    await converse(ann := await start(member("ann"), bob.io.me), bob)
    bob.io._outboxes["ann"].idle_s = 50
    bob.io._outboxes["ann"].channel.heard_at_s -= 50
    ann.io.close()
    await until(lambda: not bob.io.connections)
    assert bob.down == ["ann"]


@pytest.mark.parametrize("first", [0, 1], ids=["caller", "listener"])
@on_uvloop
async def test_after_a_partition_nothing_is_sent_on_a_connection_that_the_other_end_gave_up(first):
    bob = await start(member("bob"))
    await converse(*(nodes := [await start(member("ann"), bob.io.me), bob]))
    one, other = nodes[first], nodes[1 - first]
    other.io._outboxes[one.io.me.name].channel.heard_at_s -= 10
    channel = one.io._outboxes[other.io.me.name].channel
    with channel.transport.get_extra_info("socket").dup():  # So the other end hears of no closing.
        channel.drop(TimeoutError())
        await until(lambda: not one.io.connections)
        await converse(one, other)
    assert not one.down and not other.down


@on_uvloop
async def test_nodes_that_dial_each_other_at_once_lose_nothing_and_keep_their_order():
    ann, bob = member("ann"), member("bob")
    nodes = await start(ann, bob), await start(bob, ann)
    for message in drains(50):
        nodes[0].io.send("bob", message)
        nodes[1].io.send("ann", message)
        await asyncio.sleep(0)
    await until(lambda: all(len(each.heard) == 50 for each in nodes))
    assert all([message for _, message in each.heard] == drains(50) and not each.down for each in nodes)


async def test_a_dial_that_is_cancelled_just_after_its_handshake_leaves_no_connection(monkeypatch):
    loop = asyncio.get_running_loop()
    connect = loop.create_connection

    async def connect_until_cancelled(*args, **options):
        transport, _ = await connect(*args, **options)
        try:
            await asyncio.Event().wait()
        finally:
            transport.abort()

    bob = await start(member("bob"))
    ann = await start(member("ann"), bob.io.me)
    monkeypatch.setattr(loop, "create_connection", connect_until_cancelled)
    ann.io.send("bob", Drain(1, 1))
    await until(lambda: bob.heard)
    outbox = ann.io._outboxes.pop("bob")
    outbox.channel.transport.set_protocol(asyncio.Protocol())  # As with uvloop, its protocol is not told.
    outbox.close()
    await until(lambda: not ann.io.connections)


@pytest.mark.parametrize(("uptimes_s", "is_told"), [([0], True), ([600], False), ([600, 0], False)])
def test_a_node_from_before_geographies_is_told_to_stop_unless_its_kind_was_there_first(uptimes_s, is_told):
    async def story():
        io = (await start(member("far"))).io
        io._caller = dataclasses.replace(io._caller, started_at_s=io.now_s() - 60)
        for uptime_s in uptimes_s:
            old = replace(member("old"), fleet_digest="0123abcd")
            caller = Handshake(io._caller.key, old, "far", started_at_s=io.now_s() - uptime_s)
            listener = io._accept().handshake
            hello, proof = FrameReader(2**16).feed(listener.receive(caller.opening()[4:]))
            caller.receive(bytes(hello))
            with pytest.raises(ProtocolError, match="a release before"):
                listener.receive(caller.receive(bytes(proof))[4:])
        return caller.my_successor

    assert ("no release before 0.4.0" in uvloop.run(story())) == is_told
