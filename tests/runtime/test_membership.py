import asyncio
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import AsyncMock

from lanternfall.protocol.node import Member
from lanternfall.runtime import membership
from lanternfall.runtime.membership import SUSPECT_S, MemberList
from lanternfall.runtime.store import StoreAway

ME, POD = Member("me", "scheduler", "east", 1), Member("pod", "decode", "east", 5)


async def test_an_election_does_not_count_against_an_expired_member_though_polls_are_answered(monkeypatch):
    now_s, elected_at_s = 0.0, 30.0

    async def rest(for_s):
        nonlocal now_s
        now_s += for_s
        if POD.name not in member_list.members or now_s > 100:
            raise asyncio.CancelledError

    async def ask_the_leader(key):
        if now_s < elected_at_s:
            raise StoreAway

    monkeypatch.setattr(membership, "monotonic", lambda: now_s)
    monkeypatch.setattr(membership, "rest", rest)
    monkeypatch.setattr(membership.Membership, "_catch_up", AsyncMock())  # A replica answers: no news.
    table = SimpleNamespace(connection=None, get=ask_the_leader, put=AsyncMock(return_value=1))
    member_list = MemberList(ME, [POD], lambda member: 0.0)
    member_list.expired(POD.name, now_s)
    with suppress(asyncio.CancelledError):
        await membership.Membership(ME, table, member_list, lambda: None).follow()
    assert SUSPECT_S - 1.5 < now_s - elected_at_s <= SUSPECT_S + 3  # Polls are up to 1.5 s apart.
