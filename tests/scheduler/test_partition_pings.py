"""The pings by which a scheduler tells a cut link from a pause in a remote pod's tokens."""

from math import inf

from lanternfall.config.models import Model
from lanternfall.protocol.control import Ping
from lanternfall_lab.emulation.events import Pause
from tests.scheduler.rig import Rig
from tests.scheduler.test_several_cells import CELL_PODS, SERVER, cell_of, messages

ASKER = "r0-scheduler-0"


def serving_abroad():
    models = Model(name="far", regions=("r1",)), Model(name="near", regions=("r0",))
    return Rig(decode=4 * CELL_PODS, schedulers=12, cell_pods=CELL_PODS, regions=2, models=models, **SERVER)


def far(rig):
    return rig.cluster.config.fleet.model_named["far"]


def pinged(rig, seconds):
    return [to for sender, to, message in messages(rig, seconds) if type(message) is Ping and sender == ASKER]


def pause_often(rig, seconds):
    """Short replies, after each of which the region falls silent."""
    names = []
    for _ in range(seconds):
        rig.ask(100, 5, scheduler=ASKER, model=far(rig))
        names += pinged(rig, 1)
    return names


def test_a_stream_whose_frames_come_on_time_brings_no_pings():
    rig = serving_abroad()
    shared = rig.ask(100, 2, region="r1", model=far(rig)).ask.prompt
    for _ in range(40):  # Only a busy pod gathers its tokens into frames.
        for _ in range(20):
            rig.ask(shared, 2000, region="r1", model=far(rig))
        rig.run_for(0.05)
    client = rig.ask(100, 2000, scheduler=ASKER, model=far(rig))
    rig.run_for(2)
    delivered = len(client.deliveries_s)
    assert len(pinged(rig, 10)) <= 10
    assert 40 < len(client.deliveries_s) - delivered < 70


def test_pauses_are_checked_with_the_same_two_schedulers_of_two_cells():
    rig = serving_abroad()
    names = set(pause_often(rig, 10))
    assert len(names) == len({cell_of(rig, name) for name in names}) == 2


def test_others_are_asked_once_those_two_do_not_answer():
    rig = serving_abroad()
    first = set(pause_often(rig, 3))
    for name in first:
        rig.faults.strike(name, Pause(for_s=inf))
    pause_often(rig, 3)
    later = set(pause_often(rig, 3))
    assert len(later) == 2 and not later & first


def test_both_are_asked_now_and_then_so_that_their_connections_stay_open():
    rig = serving_abroad()
    rig.ask(100, 20_000, scheduler=ASKER, model=far(rig))
    rig.run_for(5)
    names = pinged(rig, 50)
    assert len(set(names)) == 2 and len(names) <= 4
