"""Final answers and totals outlast a trimmed log, a restore, and the loss of every recorder's disk."""

import asyncio
from random import Random

import pytest

from lanternfall.records import settler
from lanternfall_lab.fuzz.api.faults import Faults
from lanternfall_lab.fuzz.api.run import check_upheaval, read_all_finals
from lanternfall_lab.fuzz.api.upheavals import Backup, Upheaval
from lanternfall_lab.fuzz.api.world import STORE, run_in_virtual_time
from lanternfall_lab.fuzz.run import SeedReport


class Dealt(Random):
    """Gives either every node its earlier disk, or none."""

    def __init__(self, has_earlier_disks):
        super().__init__(0)
        self.has_earlier_disks = has_earlier_disks

    def random(self):
        return 0.0 if self.has_earlier_disks else 0.9

    def choice(self, options):
        return options[0]


def breaches_after(upheaval, *, has_earlier_disks=False, regroups=False):
    """The backup is made while recorders hold two requests' facts. Both are settled before the upheaval."""

    async def story(world):
        world.far_side = {STORE}
        for number in (1, 2):
            body = {"prompt": [number] * number, "max_tokens": 5}
            await world.call(world.schedulers[0], "POST /v1/completions", {}, body).json()
        backup, world.far_side = Backup(world), set()
        if regroups:
            await Faults(world, [], Random(0)).regroup(0, 4)
        await asyncio.sleep(20)
        finals = await read_all_finals(world, Random(0))
        assert len(finals) == 2
        return await check_upheaval(SeedReport(0), world, Dealt(has_earlier_disks), upheaval, backup, finals)

    return run_in_virtual_time(0, story)


@pytest.mark.parametrize("upheaval", Upheaval)
def test_no_answer_changes_and_each_request_is_billed_once(upheaval):
    assert breaches_after(upheaval) == []


@pytest.mark.parametrize("upheaval", [Upheaval.RESTORE, Upheaval.RESTORE_BACKUP])
def test_nor_do_facts_that_are_shipped_again_change_that(upheaval):
    assert breaches_after(upheaval, has_earlier_disks=True) == []


def test_an_expired_request_whose_facts_are_shipped_again_is_not_reopened():
    assert breaches_after(Upheaval.TRIM, has_earlier_disks=True) == []


@pytest.mark.parametrize("are_disks_empty", [False, True])
def test_verdicts_go_on_after_a_restore_from_before_a_change_of_trios(monkeypatch, are_disks_empty):
    monkeypatch.setattr(Dealt, "choice", lambda _, options: {} if options[-1] == {} else options[0])
    assert breaches_after(Upheaval.RESTORE_BACKUP, has_earlier_disks=are_disks_empty, regroups=True) == []


def test_a_settler_that_doubts_all_that_follows_a_restore_is_caught(monkeypatch):
    def doubt_all(self, last, pass_gap=settler.Settler._pass_gap):
        pass_gap(self, last)
        self._doubted_until_ms = settler.FOREVER_MS

    monkeypatch.setattr(settler.Settler, "_pass_gap", doubt_all)
    assert any(breach.startswith("billed") for breach in breaches_after(Upheaval.RESTORE))
