"""On real engines, a silent trio delays only the bills of replies that it may have resumed."""

import pytest

from lanternfall.records.facts import Resumes
from lanternfall.records.marks import Coverage, Mark
from lanternfall.records.retirements import retired_tags, tag_of
from lanternfall.records.trios import planned_trios
from tests.records.recorders import FIRST, LAPTOP, running
from tests.records.rig import DEADLINE_MS, NOON_MS, Rig, ended, request

SILENT = (tag_of("x+y+z"),)


@pytest.mark.parametrize("count", [1, 20], ids=["a small page", "a page with an agenda"])
@pytest.mark.parametrize("restarts", [False, True], ids=["one settler", "a new settler each time"])
async def test_a_completion_does_not_wait_for_a_trio_that_may_not_save_its_resumes(restarts, count):
    rig = Rig()
    runner = None if restarts else rig.runner()
    await rig.mark(NOON_MS - 60_000, "xyz", "xyz")
    named = [ended(request(n), Resumes.ANY_REPLY, retired=SILENT) for n in range(count)]
    unnamed = ended(request(98), Resumes.ANY_REPLY, retired=())
    hung_up = ended(request(99), Resumes.ANY_REPLY, "cancelled", retired=SILENT)
    await rig.ship(*named, unnamed, hung_up)
    for at_ms, settled in (NOON_MS + 30_999, []), (NOON_MS + 31_000, named), (DEADLINE_MS, named):
        await rig.mark(at_ms)
        await rig.settle(runner)
        assert rig.verdicts().keys() == {each.request.id for each in settled}
    await rig.mark(DEADLINE_MS, "xyz", "xyz")
    await rig.settle(runner)
    assert [(row.requests, row.requests_in_doubt) for row in await rig.usage()] == [(count + 2, 0)]


@pytest.mark.parametrize(
    ("silent", "own", "named"), [("a", "b", "a"), ("ab", "c", "ab"), ("ab", "a", ""), ("abc", "d", "")]
)
def test_a_scheduler_names_silent_trios_unless_they_are_most_or_its_own(silent, own, named):
    coverage = Coverage(Mark(name, name, 1, 0, 0, NOON_MS - 30_000 * (name in silent)) for name in "abcd")
    assert retired_tags(coverage, own) == tuple(map(tag_of, named))


def test_schedulers_name_a_trio_only_while_it_is_cut_off():
    far = planned_trios(LAPTOP)[-1]
    with running() as rig:
        rig.cut_off = {name for name, (_, region) in rig.nodes.items() if region == far.region}
        rig.wait(30)
        assert (rig.records[FIRST].retired, rig.records[far.schedulers[0]].retired) == (
            (tag_of(far.name),),
            (),
        )
        rig.cut_off = set()
        rig.wait(15)
        assert rig.records[FIRST].retired == ()
