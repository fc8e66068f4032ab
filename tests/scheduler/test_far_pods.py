"""Pods that serve another region's schedulers."""

from itertools import accumulate

import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet, Link, Region
from lanternfall.config.objectives import Objectives
from lanternfall.config.quotas import LinkQuotas
from lanternfall.protocol.reply import Delta
from lanternfall.protocol.serving import passthrough_messages
from lanternfall.protocol.tokens import AT_LENGTH, GOES_ON
from lanternfall.runtime.cores import Cores
from lanternfall_lab.fuzz.stage import Stage
from lanternfall_lab.fuzz.traffic import Ask
from tests.scheduler.rig import stall_s, text

FAST = Objectives(tpot_ms=5, delivery_interval_ms=50)


def far_pod(objectives=None, max_pods=None, **profile):
    """Region `a` has the only pod. Clients come to `b`."""
    b = Region(name="b", cloud="any", prefill_pods=0, decode_pods=0, schedulers=1)
    fleet = Fleet(
        name="pair",
        regions=(replace(b, name="a", decode_pods=1, max_pods=max_pods), b),
        links=tuple(
            Link(source=one, target=other, reserved_gbps=20, rtt_ms=60) for one, other in ("ab", "ba")
        ),
        profiles={"default": Profile(**profile)},
        objectives=objectives or Objectives(),
        controllers=0,
    )
    stage = Stage(fleet, Cores(), 0)
    stage.run_for(3)
    return stage


def ask(stage, max_tokens):
    return stage.clients.send(Ask(0.0, "b", "default", text(100), max_tokens, deadline_s=600.0))


@pytest.mark.parametrize("tokens", [34_000, 120_000])
def test_a_reply_larger_than_its_pods_burst_on_the_link_is_resumed_at_once(tokens):
    stage = far_pod(FAST, max_pods=2880, decode_d_ms=2.0)
    client = ask(stage, tokens + 1000)
    while len(client.tokens) < tokens:
        stage.run_for(0.5)
        assert not client.outcome
    stage.clients._hang_up(client)
    del client.tokens[tokens:]  # With an even count, this client sends no text back.
    stage.clients._connect(client)
    stage.run_for(15)
    assert (client.outcome, stage.clients.breaches) == ("length", [])
    assert stall_s(client) < 3 * tokens / 34_000


@pytest.mark.parametrize("tokens", [120_800, 127_000], ids=["to its end", "and beyond"])
def test_a_reply_that_runs_on_while_it_is_replayed_is_not_made_again(tokens):
    stage = far_pod(FAST, max_pods=2880, decode_d_ms=2.0)
    client = ask(stage, tokens)
    while len(client.tokens) < 120_000:
        stage.run_for(0.5)
    client.connection = None  # Its scheduler does not notice.
    del client.tokens[120_000:]
    stage.clients._connect(client)
    stage.run_for(35)
    assert (client.outcome, len(client.placements), stage.clients.breaches) == ("length", 1, [])


@pytest.mark.parametrize(("streams", "tokens"), [(30, 20_000), (100, 6000)])
def test_many_replies_that_are_replayed_together_do_not_jam_the_link(streams, tokens):
    stage = far_pod(FAST, max_pods=288, decode_d_ms=2.0)
    clients = [ask(stage, tokens + 500) for _ in range(streams)]
    while min(len(client.tokens) for client in clients) < tokens:
        stage.run_for(0.1)
        assert not any(client.outcome for client in clients)
    for client in clients:
        stage.clients._hang_up(client)
        del client.tokens[tokens:]
        stage.clients._connect(client)
    stage.run_for(20)
    assert stage.cluster.hosts["a-pod-0"].pacers["b"].dropped == 0
    assert ({client.outcome for client in clients}, stage.clients.breaches) == ({"length"}, [])


@pytest.mark.parametrize(
    ("is_frozen", "has_store"),
    [(False, True), (False, False), (True, True), (True, False)],
)
def test_a_region_whose_schedulers_are_all_down_lends_its_pods(is_frozen, has_store):
    stage = far_pod()
    if not has_store:
        stage.cluster.store.down = set(stage.cluster.store.regions)
    stage.cluster.kill("a-scheduler-0", silently=is_frozen)
    stage.run_for(25 if is_frozen else 5)
    client = ask(stage, 5)
    stage.run_for(5)
    assert client.outcome == "length"


@pytest.mark.parametrize("delta_bytes", [10, 2_000, 2**15])
def test_each_message_of_a_passthrough_reply_fits_the_smallest_burst(delta_bytes):
    """A token with its logprobs takes a kilobyte or two."""
    fleet = far_pod(max_pods=2880).cluster.config.fleet
    burst_bytes = LinkQuotas(fleet, fleet.links[0]).sender_quota("decode").burst_bytes
    deltas = [Delta(bytes(4), bytes(delta_bytes))] * 600
    messages = list(passthrough_messages(1, deltas, AT_LENGTH, first=3, position=5))
    assert max(len(msgspec.msgpack.encode(each)) for each in messages) < burst_bytes
    counts = list(accumulate((len(each.deltas) for each in messages), initial=0))
    assert [(each.first - 3, each.position - 5) for each in messages] == [(n, n) for n in counts[:-1]]
    assert (counts[-1], [each.end for each in messages]) == (600, [GOES_ON] * len(messages[1:]) + [AT_LENGTH])
