"""Seeded runs of recorders under load, while nodes die, pause, lose disks, read wrong clocks and are cut off.

Any number of disks may be full or stalled. One disk of each trio may also be wiped or rolled back, again and again.
"""

import os
from contextlib import closing

import pytest

from lanternfall.records import marks, recorder
from lanternfall.records.facts import RequestRef, decode_facts
from lanternfall.records.log import Kind
from lanternfall.records.marks import Coverage, decode_mark
from lanternfall.records.spool import SpoolLimits
from lanternfall.records.trios import planned_trios
from tests.records.recorders import LAPTOP, STORE, Fleet, one_region

SEEDS = range(int(os.environ.get("LANTERNFALL_RECORDER_SEEDS", "24")))
ONCE_FAILED = 15, 39, 53, 59, 98, 176, 299, 442
FLEETS = LAPTOP, one_region(2, 2), one_region(2, 2), one_region(1, 0)
POD = planned_trios(one_region(2, 0))[0].recorders[-1]
TICK_S, TROUBLE_S, CALM_S = 0.1, 60.0, 30.0


class Trial:
    def __init__(self, seed):
        small = SpoolLimits(segment_bytes=500, memory_bytes=3000)
        self.rig = Fleet(FLEETS[seed % len(FLEETS)], seed, small if seed % 3 == 0 else None)
        self.rng = self.rig.rng
        trios = planned_trios(self.rig.fleet)
        self.bad_disks = [self.rng.choice(trio.recorders) for trio in trios if len(trio.recorders) > 1]
        self.old_files = {}
        self.has_slow_disks = seed % 5 < 2
        self.resumes = []  # Those whose tokens may have been sent.
        self.ends = []  # Those that were saved.
        self.pending_ends = {}  # By writer.
        self.complete_views = 0
        self.broken = []

    def run(self):
        rig = self.rig
        rig.start_all()
        for _ in range(int(TROUBLE_S / TICK_S)):
            self.add_load()
            if self.rng.random() < TICK_S:
                self.disturb()
            rig.wait(TICK_S)
        self.heal()
        rig.wait(CALM_S)
        self.note_saved_ends()

    def add_load(self):
        rig, name = self.rig, self.rng.choice(self.rig.schedulers)
        self.note_saved_ends()
        host, records = rig.hosts[name], rig.records[name]
        if not host.running or not records.clock.has_heard_most:
            return
        end = rig.fact(rig.request(name), step=1, ending="completed")
        host.enter(records.writer.end, end, lambda: None)
        self.pending_ends.setdefault(records.writer, []).append(end)
        new = rig.request(name)
        arrived_ms = new.arrived_ms - self.rng.choice([-100, 0, 500, 5000])
        request = RequestRef(
            new.id, new.page, arrived_ms, new.arrived_ms + self.rng.choice([100, 1000, 8000])
        )
        rig.spawn(name, self.resume(records, rig.fact(request, leg=1, rank=1)))
        if self.resumes:
            rig.spawn(
                name, self.look_up(records, self.rng.choice(self.resumes[-self.rng.choice([2, 20, 200]) :]))
            )

    def note_saved_ends(self):
        for writer, ends in self.pending_ends.items():
            if not writer.unsaved_facts:
                self.ends += ends
                ends.clear()

    async def resume(self, records, fact):
        if await records.writer.save(fact, fact.request.deadline_ms):
            self.resumes.append(fact)

    async def look_up(self, records, fact):
        view = await records.views.view(fact.request)
        self.complete_views += view.is_complete
        if view.is_complete and fact not in view.facts:
            self.broken.append(f"a complete view lacks {fact.request}")

    def disturb(self):
        rig, rng = self.rig, self.rng
        names = list(rig.nodes)
        name = rng.choice(names)
        match rng.choice(
            ["kill", "start", "start", "restart", "pause", "cut", "heal", "loss", "disk", "slow"]
        ):
            case "kill":
                rig.kill(name)
            case "start":
                self.start_the_dead()
            case "restart":
                rig.kill(*rng.sample(names, rng.randint(1, len(names))))
                rig.wall_errors_s.clear()
                rig.wall_errors_s[name] = rng.choice([0, 0.3, -0.3, 3, -3, 3600, -3600]) * (len(names) > 1)
                self.start_the_dead()
            case "pause":
                rig.hosts[name].pause()
                rig.clock.call_at(rig.clock.now_s + rng.choice([0.5, 3, 10]), rig.hosts[name].wake)
            case "cut":
                rig.cut_off = set(rng.sample([*names, STORE], rng.randint(1, min(4, len(names)))))
            case "heal":
                rig.cut_off = set()
            case "loss":
                rig.loss = rng.choice([0, 0, 0.05, 0.3])
            case "disk" if self.bad_disks:
                self.spoil(rng.choice(self.bad_disks))
            case "slow" if self.has_slow_disks:
                setattr(rig.platter(name), rng.choice(["is_full", "is_stalled"]), rng.random() < 0.7)

    def spoil(self, name):
        platter = self.rig.platter(name)
        self.rig.kill(name)
        older, self.old_files[name] = self.old_files.get(name, {}), dict(platter.files)
        platter.files = self.rng.choice([{}, older])
        self.rig.start(name)

    def start_the_dead(self):
        for name, host in list(self.rig.hosts.items()):
            if not host.alive:
                self.rig.start(name)

    def heal(self):
        rig = self.rig
        rig.cut_off = set()
        rig.loss = 0.0
        for name in rig.nodes:
            rig.platter(name).is_full = rig.platter(name).is_stalled = False
        self.start_the_dead()

    def check_safety(self):
        """Each saved fact is in the log, and each resume lies ahead of the marks that would settle its request."""
        self.broken += [
            f"{fact.request} is lost" for fact in {*self.ends, *self.resumes} - set(self.rig.stored())
        ]
        resumes = set(self.resumes)
        for entries in self.rig.store.partitions:
            coverage = Coverage()
            for entry in entries:
                if entry.kind is Kind.MARKS:
                    coverage.add(decode_mark(entry.body))
                    continue
                for fact in resumes.intersection(decode_facts(entry.body)):
                    resumes.remove(fact)
                    if coverage.covers(fact.request.arrived_ms, fact.request.deadline_ms):
                        self.broken.append(f"the marks passed {fact.request} before its resume was stored")
        return self.broken


class TrialWithStops(Trial):
    """Nodes also stop in order."""

    def disturb(self):
        rig = self.rig
        if self.rng.random() < 0.4:
            names = self.rng.sample(list(rig.nodes), self.rng.choice([1, 1, len(rig.nodes)]))
            names = [name for name in names if rig.hosts[name].running]
            for name in names:
                rig.spawn(name, rig.records[name].recorder.stop())
            rig.wait(self.rng.choice([0.1, 0.5]))
            for name in names:
                rig.kill(name)
        super().disturb()
        if self.rng.random() < 0.5:
            self.start_the_dead()


class TrialWithRegrouping(Trial):
    """Each node starts with either of two fleet files, and a bad disk loses all its folders."""

    def __init__(self, seed):
        super().__init__(seed)
        self.rig.fleet = one_region(3, 0)
        self.bad_disks = [self.rng.choice(self.rig.schedulers)]
        self.has_slow_disks = False
        self.start_as_planned, self.rig.start = self.rig.start, self.start

    def start(self, name):
        rig, usual = self.rig, self.rig.fleet
        if (name in rig.hosts and name != rig.schedulers[-1] and self.rng.random() < 0.3) or name == POD:
            rig.fleet = one_region(2, 0)
        self.start_as_planned(name)
        rig.fleet = usual

    def run(self):
        self.start(POD)
        super().run()

    def disturb(self):
        rig, name = self.rig, self.rng.choice(list(self.rig.hosts))
        if rig.hosts[name].running and self.rng.random() < 0.4:
            rig.spawn(name, rig.records[name].recorder.stop())
            rig.wait(self.rng.choice([0.1, 0.5]))
            rig.kill(name)
        super().disturb()
        if self.rng.random() < 0.5:
            self.start_the_dead()

    def spoil(self, name):
        self.rig.kill(name)
        platters = self.rig.platters[name]
        older = self.rng.choice([{}, self.old_files])
        self.old_files = {trio: dict(platter.files) for trio, platter in platters.items()}
        for trio, platter in platters.items():
            platter.files = older.get(trio, {})
        self.rig.start(name)


@pytest.mark.parametrize("seed", SEEDS[: len(SEEDS) // 2])
def test_no_saved_fact_is_lost_or_overlooked_while_trios_change(seed):
    trial = TrialWithRegrouping(seed)
    with closing(trial.rig):
        trial.run()
        assert trial.resumes and not trial.check_safety()


@pytest.mark.parametrize("kind", [Trial, TrialWithStops])
@pytest.mark.parametrize("seed", sorted({*SEEDS, *ONCE_FAILED}))
def test_no_saved_fact_is_lost_or_overlooked_and_all_recovers(seed, kind):
    trial = kind(seed)
    with closing(trial.rig) as rig:
        trial.run()
        assert not trial.check_safety()
        assert all(not rig.records[name].writer.unsaved_facts for name in rig.schedulers)
        assert all(not records.recorder.unshipped_bytes for records in rig.records.values())
        assert all(records.recorder.is_caught_up for records in rig.records.values())
        for name in rig.schedulers:
            fact = rig.fact(rig.request(name), leg=1, rank=1)
            assert rig.save(name, fact, within_s=1.0)
            assert rig.view(name, fact.request)[:2] == ([fact], True)
        assert rig.coverage().covers(1, rig.now_ms() - 7000)


def _one_mark_is_enough(patch):
    patch.setattr(marks, "quorum_of", lambda _: 1)


def _marks_do_not_wait_for_shipping(patch):
    patch.setattr(recorder.Recorder, "_shipped_through_ms", lambda *_: marks.FOREVER_MS)


def _one_answer_saves(patch):
    patch.setattr("lanternfall.records.writer.quorum_of", lambda _: 1)


@pytest.mark.parametrize("plant", [_one_mark_is_enough, _marks_do_not_wait_for_shipping, _one_answer_saves])
def test_a_planted_bug_is_caught(plant, monkeypatch):
    plant(monkeypatch)
    for seed in range(40):
        trial = Trial(seed)
        with closing(trial.rig):
            trial.run()
            if trial.check_safety():
                return
    pytest.fail("no seed caught it")
