"""A trunk on real loopback sockets, in one process."""

from msgspec.structs import replace

from lanternfall.protocol.node import ClusterConfig, Node
from lanternfall.protocol.reference import STAND_IN_ALPHABET
from lanternfall.protocol.residency import Residency
from lanternfall.protocol.serving import Cancel, Claimed, Render
from lanternfall.protocol.trunks import Envelope, TrunkBatch
from lanternfall.runtime.rpc import SocketIO
from tests.runtime.test_rpc import FLEET, member, on_uvloop, until

HERE, THERE = (region.name for region in FLEET.regions[:2])
CONFIG = ClusterConfig(FLEET, b"secret", STAND_IN_ALPHABET, is_founding=True)
POD = f"{THERE}-pod-0"


class Answerer(Node):
    def start(self):
        self.heard, self.down = [], []
        self.handlers[Cancel] = lambda sender, cancel: self.io.send(sender, Claimed(cancel.attempt))
        for kind in Claimed, Render:
            self.handlers[kind] = lambda sender, message: self.heard.append((sender, message))

    def on_peer_down(self, name):
        self.down.append(name)


async def start_all(pod_digest=""):
    """Returns the nodes, the scheduler that does not list the pod, and its paths."""
    schedulers = [member(f"{region}-scheduler-{n}", region) for region in (HERE, THERE) for n in range(4)]
    pod, nodes = replace(member(POD, THERE), role="decode", fleet_digest=pod_digest), {}
    for me in *schedulers, pod:
        known = schedulers + [pod] * (me.region == THERE)
        node = nodes[me.name] = Answerer(SocketIO(me, CONFIG, None, known), CONFIG)
        await node.io.open(node, "127.0.0.1")
    caller = nodes[f"{HERE}-scheduler-0"]
    paths = caller.io.trunk_end.choosers[THERE]
    await until(lambda: paths.path)
    return nodes, caller, paths


@on_uvloop
async def test_a_far_pod_is_reached_with_no_connection_and_past_a_relay_that_stops():
    nodes, caller, paths = await start_all()
    for number in range(100):
        caller.io.send(POD, Cancel(number))
    await until(lambda: len(caller.heard) == 100)
    nodes[paths.path[1]].io.close()
    for number in range(100, 200):
        caller.io.send(POD, Cancel(number))
    await until(lambda: len(caller.heard) >= 200)
    assert sorted(caller.heard, key=lambda each: each[1].attempt) == [(POD, Claimed(n)) for n in range(200)]
    assert POD not in caller.members and POD not in caller.down


@on_uvloop
async def test_a_pod_of_an_older_release_is_looked_up_and_sent_its_message_directly():
    nodes, caller, _ = await start_all(pod_digest="gp0123")
    caller.io.look_up = lambda _: (caller.io.member_list.met(nodes[POD].io.me), caller.io.call_at(0, notify))
    notify = caller.io.notify_members
    caller.io.send(POD, Cancel(1))
    await until(lambda: caller.heard)
    assert caller.heard == [(POD, Claimed(1))] and nodes[POD].io.caller_named(caller.io.me.name)


@on_uvloop
async def test_content_that_may_not_be_in_a_region_enters_no_trunk_to_it():
    nodes, caller, _ = await start_all()
    caller.io.member_list.met(nodes[POD].io.me)
    caller.io.notify_members()
    caller.io.send(POD, Render(1, b"bound", False, residency=Residency((HERE,))))
    caller.io.send(POD, free := Render(2, b"free", False))
    await until(lambda: nodes[POD].heard)
    assert nodes[POD].heard == [(caller.io.me.name, free)] and caller.io.troubles["withheld_content"] == 1


@on_uvloop
async def test_a_trunk_takes_another_connection_only_when_its_first_has_no_window():
    members = [member(f"{region}-scheduler-0", region) for region in (HERE, THERE)]
    near, far = nodes = [Answerer(SocketIO(me, CONFIG, None, members), CONFIG) for me in members]
    for node in nodes:
        await node.io.open(node, "127.0.0.1")
    far.handlers[TrunkBatch] = lambda _, batch: far.heard.append(batch)

    def send(size_bytes):
        near.io.send(far.io.me.name, TrunkBatch([Envelope("a", "b", bytes(size_bytes))]))

    for count in range(1, 21):
        send(100)
        await until(lambda count=count: len(far.heard) == count)
    (first,) = far.io._callers[near.io.me.name]
    first.transport.pause_reading()
    await until(lambda: send(60_000) or len(far.heard) > 20)
