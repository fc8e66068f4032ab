"""A stream belongs to the newest of its client's connections, whichever claim comes last."""

import pytest
from msgspec.structs import replace

from lanternfall.protocol.serving import Attach, Claimed
from tests.scheduler.rig import Rig, pod_of


@pytest.mark.parametrize(
    ("sender", "age_s", "is_newer"),
    [("r1-scheduler-0", 0.0, False), ("r0-scheduler-1", 0.5, False), ("r0-scheduler-1", 0.0, True)],
    ids=["it has crossed a link", "it waited at its scheduler", "it is the newer"],
)
def test_a_claim_that_comes_second_wins_only_if_its_resume_did(sender, age_s, is_newer):
    rig, told = Rig(decode=1, regions=2, schedulers=2, rtt_ms=80), []
    client = rig.ask(100, 500)
    rig.run_for(1)
    streams, first = rig.pod(pod_of(client)).streams, Attach(1 << 32, client.id, 0, claim=True)
    assert pod_of(client) == "r0-pod-0"
    rig.tamper = lambda _, to, message: told.append(message.attempt) if isinstance(message, Claimed) else None
    streams.attach("r0-scheduler-0", first)
    rig.run_for(0.01)
    second = replace(first, attempt=2 << 32, age_s=age_s)
    streams.attach(sender, second)
    winner, loser = (second, first) if is_newer else (first, second)
    assert (list(streams.by_attempt), told[-1]) == ([winner.attempt], loser.attempt)


def resumed_at(rig, client, region):
    """Its old scheduler is not told, and so holds that connection open."""
    client.connection, client.ask.region = None, region
    rig.clients._connect(client)


@pytest.mark.parametrize("has_left", [True, False], ids=["it was left", "it is open"])
def test_an_older_resume_whose_claim_was_held_up_breaks_off_the_newer_only_if_it_is_open(has_left):
    rig, held = Rig(decode=1, regions=2, rtt_ms=80), []
    client = rig.ask(100, 200)
    rig.run_for(1)
    rig.tamper = lambda _, to, message: held.append(message) if isinstance(message, Attach) else message
    resumed_at(rig, client, "r1")
    rig.run_for(0.005)
    rig.tamper = lambda _, to, message: message
    older, request = client.connection
    resumed_at(rig, client, "r0")
    rig.run_for(0.03)
    rig.schedulers()[1].io.send(pod_of(client), *held)
    if has_left:
        older.host.run(rig.schedulers()[1].cancel, (request,))
    rig.finish()
    assert (client.outcome, rig.clients.seen["resumes"]) == ("length", 2 if has_left else 3)
    assert rig.sent["Claimed"] < 8  # They do not go on taking it from each other.
