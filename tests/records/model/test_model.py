"""Checks the design of the records, and that the models notice when one of its rules is broken.

With `THOROUGH=1` in the environment, the bounds are larger and this takes about ten minutes.
"""

import os
from functools import partial

import pytest

from tests.records.model.replies import Replies
from tests.records.model.roster import Roster
from tests.records.model.search import search, wander
from tests.records.model.settling import Settling
from tests.records.model.trio import Trio

IS_THOROUGH = bool(os.environ.get("THOROUGH"))
thorough = pytest.mark.skipif(not IS_THOROUGH, reason="Needs THOROUGH=1")
at_random = partial(wander, histories=100_000 if IS_THOROUGH else 1500)
CLIENTS = ("shipped", "plain", "mixed")
MISSED = "a verdict misses no resume that was served"


def case(name, *values, is_slow=False):
    return pytest.param(*values, id=name, marks=[thorough] * is_slow)


@pytest.mark.parametrize(
    ("explore", "model"),
    [
        case("one restart or bad disk", search, Trio({"restart", "empty disk", "old disk"}, 1)),
        case("one name on two machines", search, Trio({"second machine"}, 1)),
        case("a wrong clock, or a restore", search, Trio({"clock", "restore"}, 1)),
        case("look-ups", search, Trio((), 0, looks_up=True)),
        case("restarts without the store", search, Trio({"restart", "empty disk"}, 3, has_store=False)),
        case(
            "many faults of a trio",
            at_random,
            Trio({"restart", "empty disk", "old disk", "clock", "second machine"}, 4, looks_up=True),
        ),
        case("three restarts", search, Trio({"restart"}, 3), is_slow=True),
        case("two empty disks", search, Trio({"restart", "empty disk"}, 2, bad_disks=2), is_slow=True),
        case("a bad disk and a clock", search, Trio({"empty disk", "old disk", "clock"}, 2), is_slow=True),
        case("an empty disk and all clocks", search, Trio({"empty disk", "all clocks"}, 2), is_slow=True),
        case("two machines and a restart", search, Trio({"second machine", "restart"}, 2), is_slow=True),
        case("look-ups and restarts", search, Trio({"restart", "old disk"}, 1, looks_up=True), is_slow=True),
        case("trios join and leave", search, Roster()),
        case("settlers race", search, Settling(0)),
        case("settlers race and crash", at_random, Settling(3)),
        case("settlers race, with any one fault", search, Settling(1), is_slow=True),
        case("one resume", search, Replies("shipped", budget=0)),
        case("one resume, on engines that repeat", search, Replies("shipped", repeats=True)),
        *(case(f"a resume and a fault, {each}", search, Replies(each), is_slow=True) for each in CLIENTS),
        *(
            case(
                f"three resumes, {each}, {repeats=}",
                at_random,
                Replies(each, repeats=repeats, legs=4, budget=2),
            )
            for each in CLIENTS
            for repeats in (False, True)
        ),
    ],
)
def test_the_design_keeps_its_promises(explore, model):
    result = explore(model)
    assert not result.broken, result
    assert result.states > 500


def in_trio(bug, promise, kinds=(), budget=0, is_slow=False, **options):
    return case(bug, search, Trio(kinds, budget, bug, **options), promise, is_slow=is_slow)


def in_replies(bug, promise, client):
    return case(bug, partial(wander, histories=20_000), Replies(client, bug, legs=3), promise)


@pytest.mark.parametrize(
    ("explore", "model", "promise"),
    [
        in_trio("one answer saves a fact", MISSED),
        in_trio("one mark is enough", MISSED),
        in_trio("a stamp behind the mark is taken", MISSED),
        in_trio("a mark overtakes its facts", "a saved fact outlives one disk"),
        in_trio("a mark overtakes its backlog", MISSED),
        in_trio("a file is dropped with no receipt", "a saved fact outlives one disk"),
        in_trio("a look-up reads the store first", "a complete look-up sees every saved fact", looks_up=True),
        in_trio("answers to two stamps are added", MISSED, {"empty disk"}, 1),
        in_trio("two runs share a disk", MISSED, {"restart"}, 1),
        in_trio("a new disk asks only the store", MISSED, {"second machine"}, 1),
        in_trio("a run speaks for the run before it", MISSED, {"old disk"}, 1),
        in_trio("two whole disks are enough", MISSED, {"old disk"}, 1),
        in_trio("overlapping restarts leave a gap", "a view becomes complete", {"restart"}, 2),
        in_trio(
            "a waiting recorder tells nobody", "every recorder catches up", {"restart"}, 2, has_store=False
        ),
        in_trio("a restore voids nothing", "a saved fact outlives one disk", {"restore"}, 1),
        in_trio("a stamp is judged by one clock", MISSED, {"old disk", "clock"}, 2),
        in_trio("a run starts by its own clock", MISSED, {"old disk", "clock"}, 2, is_slow=True),
        in_trio("a run does not catch up", MISSED, {"empty disk", "all clocks"}, 2, is_slow=True),
        *(
            case(bug, search, Roster(bug), promise)
            for bug, promise in {
                "a trio serves before it is listed": MISSED,
                "one partition's listing is enough": MISSED,
                "a new trio ignores earlier marks": MISSED,
                "a closed trio still takes facts": MISSED,
                "retiring a trio flags nothing": MISSED,
                "a retired trio is taken for dead": MISSED,
                "a resume ignores its id's retired trios": MISSED,
                "no request waits for a stopped trio": MISSED,
                "a trio leaves with no closing mark": "the request is settled",
            }.items()
        ),
        *(
            case(bug, search, Settling(1, bug), promise)
            for bug, promise in {
                "a verdict is appended whatever came since": "a call is billed once",
                "a settled request is forgotten": "a call is billed once",
                "the cursor is committed after the totals": "usage counts each final request once",
                "pending requests are kept in memory": "every request is settled and counted",
                "a settler reads only the live log": "every request is settled and counted",
                "a look-up reads the archive first": "a look-up sees the whole log",
                "one archive is enough": "the log outlives one archive",
            }.items()
        ),
        in_replies("a completion is final at once", "a verdict has the client's", "shipped"),
        in_replies("a missing end is ignored", "a verdict has the client's", "shipped"),
        in_replies("no branch is ever left", "a verdict has the client's", "shipped"),
        in_replies("a new stamp is not judged again", "a verdict has the client's", "shipped"),
        in_replies("a hang-up is final at once", "every delivered token is billed", "shipped"),
        in_replies("a resume is served unsaved", "every delivered token is billed", "shipped"),
        in_replies("a resume is stamped past the deadline", "every delivered token is billed", "shipped"),
        in_replies("a first leg with no record is ignored", "every delivered token is billed", "plain"),
        in_replies("any resume attaches unchecked", "no delivered token changes", "plain"),
        in_replies("an error disputes no completion", "a verdict has the client's error", "plain"),
        in_replies("digests are not compared", "no delivered token changes", "plain"),
        in_replies("a move is not saved first", "no delivered token changes", "plain"),
    ],
)
def test_a_planted_bug_is_caught(explore, model, promise):
    result = explore(model)
    assert (result.broken or "").startswith(promise), result


def test_the_stated_limit_of_an_old_disk_while_every_clock_goes_back_is_real():
    assert search(Trio({"old disk", "all clocks"}, 2)).broken == MISSED
