"""A resume that a bad disk hides, or a trio that the asker has never heard of, is never taken for none."""

import errno

import pytest
from msgspec.structs import replace

from lanternfall.records.marking import MARK_FILE
from lanternfall.records.roster import listed_trios
from lanternfall.records.trios import planned_trios
from lanternfall_lab.emulation.memory_disk import MemoryDisk
from tests.records.recorders import FIRST, LAPTOP, SECOND, one_region, running
from tests.records.test_recorder import FAR, a_resume
from tests.records.test_regrouping import stop


def strand_resumes(rig, count):
    """Leaves them only in one new file on each of two disks."""
    rig.cut_off = {FIRST, SECOND}
    resumes = [a_resume(rig) for _ in range(count)]
    assert all(rig.save(FIRST, resume) for resume in resumes)
    rig.kill(FIRST, SECOND)
    rig.cut_off = set()
    return resumes


@pytest.mark.parametrize("offset", [0, 3, 5, 9, 13, 40, -1])
def test_one_bad_byte_costs_only_its_own_batch(offset):
    with running() as rig:
        resumes = strand_resumes(rig, 3)
        for name in FIRST, SECOND:
            files = rig.platter(name).files
            (segment,) = files.keys() - {MARK_FILE}
            content = bytearray(files[segment])
            content[offset] ^= 0xFF
            files[segment] = bytes(content)
            rig.start(name)
        rig.wait(10.0)
        (lost,) = set(resumes) - set(rig.stored())
        assert not rig.view(FAR, lost.request).is_complete


def test_a_file_that_cannot_be_read_holds_up_no_other(monkeypatch):
    async def read(disk, name, read=MemoryDisk.read):
        if name in unreadable:
            raise OSError(errno.EIO, "Input/output error")
        return await read(disk, name)

    with running() as rig:
        (lost,) = strand_resumes(rig, 1)
        unreadable = {file for name in (FIRST, SECOND) for file in rig.platter(name).files} - {MARK_FILE}
        monkeypatch.setattr(MemoryDisk, "read", read)
        rig.start(FIRST)
        rig.start(SECOND)
        rig.wait(15.0)
        assert rig.save(FIRST, later := a_resume(rig))
        rig.wait(5.0)
        assert rig.stored() == [later] and rig.view(FAR, later.request).is_complete
        assert not rig.view(FAR, lost.request).is_complete
        assert unreadable & rig.platter(FIRST).files.keys()


def test_a_scheduler_waits_for_a_trio_that_its_own_fleet_file_lacks():
    kept = {region.name for region in LAPTOP.regions[:2]}
    links = tuple(link for link in LAPTOP.links if {link.source, link.target} <= kept)
    older = replace(LAPTOP, regions=LAPTOP.regions[:2], links=links)
    with running() as rig:
        added = {name for name, (_, region) in rig.nodes.items() if region not in kept}
        newcomer = f"{LAPTOP.regions[2].name}-scheduler-0"
        rig.kill(FIRST)
        rig.fleet = older
        rig.start(FIRST)
        rig.fleet = LAPTOP
        rig.wait(12.0)
        resume = a_resume(rig)
        rig.cut_off = added
        assert rig.save(newcomer, resume)
        rig.wait(10.0)
        assert not rig.view(FIRST, resume.request).is_complete
        rig.cut_off = set()
        rig.wait(10.0)
        assert resume in rig.view(FIRST, resume.request).facts


@pytest.mark.parametrize("loses_a_disk", [False, True])
def test_a_trio_closes_when_its_region_loses_a_scheduler(loses_a_disk):
    with running(one_region(3, 0)) as rig:
        first, second, leaver = planned_trios(rig.fleet)[0].recorders
        rig.fleet = one_region(2, 0)
        for name in planned_trios(rig.fleet)[0].recorders:
            if name in rig.hosts:
                stop(rig, name)
            if loses_a_disk and name == second:
                del rig.platters[name]
            rig.start(name)
        rig.wait(12.0)
        stop(rig, leaver)
        rig.wait(12.0)
        listed = listed_trios(*rig.finish(first, rig.records[first].marks.coverages()))
        assert [each for each in listed if leaver in each.recorders] == []
