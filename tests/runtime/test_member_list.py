from msgspec.structs import replace

from lanternfall.protocol.node import Member
from lanternfall.runtime.member_list import SUSPECT_S, MemberList

ME, POD = Member("me", "scheduler", "east", 1), Member("pod", "decode", "east", 5)


def member_list(heard_at_s: float = 0.0) -> MemberList:
    return MemberList(ME, [POD], lambda member: heard_at_s)


def members_after(view: MemberList, now_s: float) -> list[Member]:
    view.settle(now_s)
    return [member for member in view.members.values() if member != ME]


def test_a_goodbye_counts_at_once_but_not_from_an_earlier_incarnation():
    view = member_list()
    view.left(replace(POD, incarnation=4))
    assert members_after(view, 0) == [POD]
    view.left(POD)
    assert members_after(view, 0) == []


def test_an_expiry_waits_in_case_the_member_rejoins():
    gone, back = member_list(), member_list()
    for view in (gone, back):
        view.expired("pod", 100)
        assert members_after(view, 101) == [POD]
    back.joined(POD, 102)
    assert members_after(gone, 101 + SUSPECT_S) == []
    assert members_after(back, 101 + SUSPECT_S) == [POD]


def test_an_expiry_is_not_believed_while_the_member_still_talks_to_us():
    view = member_list(heard_at_s=199)
    view.expired("pod", 100)
    assert members_after(view, 200) == [POD]
    assert members_after(view, 200 + SUSPECT_S) == []


def test_time_in_which_nobody_could_rejoin_does_not_count_against_them():
    view = member_list()
    view.expired("pod", 100)
    view.back_in_touch(108)  # An election took this long.
    assert members_after(view, 108) == [POD]
    assert members_after(view, 109 + SUSPECT_S) == []


def test_a_handshake_outranks_a_store_that_is_behind():
    view, restarted = member_list(heard_at_s=109), replace(POD, incarnation=6)
    view.met(restarted)
    view.joined(POD, 100)
    assert members_after(view, 110) == [restarted]


def test_a_node_that_restarts_with_its_clock_set_back_replaces_its_silent_self():
    view, restarted = member_list(), replace(POD, incarnation=1, address="elsewhere:1")
    view.joined(restarted, 100)
    assert members_after(view, 101 + SUSPECT_S) == [restarted]


def test_an_empty_store_drops_nobody_who_rejoins_in_time_and_never_me():
    view = member_list()
    view.listed([], 100)
    assert members_after(view, 100 + 2 * SUSPECT_S) == [POD]
    assert members_after(view, 101 + 3 * SUSPECT_S) == []
    assert ME in view.members.values()


def test_a_node_that_was_itself_expired_gives_its_neighbours_longer_to_come_back():
    view = member_list()
    view.expired(POD.name, 100)
    view.expired(ME.name, 100)
    view.back_in_touch(100)
    assert members_after(view, 100 + 2 * SUSPECT_S) == [POD]
    assert members_after(view, 101 + 3 * SUSPECT_S) == []
