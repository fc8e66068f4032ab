"""Cluster membership: which nodes are alive, as the store records it and as each node hears for itself.

Serving must go on while the store is away or wrong. So each node keeps its own member list, follows the store
when it can, and does not forget a peer that is still talking to it.
"""

import asyncio
import logging
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from random import random
from time import monotonic
from typing import Any, Literal, NamedTuple

import msgspec
from msgspec import Struct
from nats.aio.msg import Msg
from nats.errors import Error as NatsError

from lanternfall.config.errors import InputError
from lanternfall.config.settings import models_agree
from lanternfall.protocol.node import Member
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import TIMEOUT_S, StoreAway, Table

log = logging.getLogger(__name__)

SUSPECT_S = 5.0


_POLL_S = 1.0
_EAGER_POLL_S, _EAGER_FOR_S = 0.3, 10.0  # A node that has just started is seldom the only one.
_BEAT_S = 2.0
_SILENCE_S = 10.0  # With `SUSPECT_S`, a member is gone some 15 s after its last heartbeat.
_REREAD_S = 600.0  # Well within the time that departures are kept.
# Every node rereads every record, so beyond this many they do it less often. At worst, the dead stay listed longer.
_REREAD_MEMBERS = 1000
_KEEP_DEPARTURES_S = 3600
_KEEP_SILENT_SCHEDULERS_S = 48 * 3600  # One may be serving still, which whoever revokes a key must be told.
_BATCH = 1000
_HEARD_S = 2.0
_CLOSE_STARTS_S = 5.0  # No handshake takes longer.
_MAX_VOUCHED_AT_ONCE = 16
_BEATS = "beats"


class Start(NamedTuple):
    """One run of a node."""

    member: Member
    at_s: float | None  # On some one clock, to which each node's own uptime was applied. `None` if unknown.

    def replaces(self, other: "Start") -> bool:
        """Whether this is the later of two runs under one name.

        Incarnations come from each node's own clock, which may be wrong. So they decide only between starts that
        are too close for the delay of a message to be ruled out.
        """
        if self.member == other.member:
            return False
        if self.at_s is not None and other.at_s is not None and abs(self.at_s - other.at_s) > _CLOSE_STARTS_S:
            return self.at_s > other.at_s
        return self.member.incarnation > other.member.incarnation


class MemberList:
    """One node's view of who is in the cluster: what the store says, checked against what it hears itself.

    A join counts at once. A member that the store has expired is only a suspect for a while, since it may be
    about to rejoin, and is kept for as long as it still talks to us. So when a partition heals, a region that was
    cut off does not forget its own pods because other regions could not hear them.
    """

    def __init__(
        self,
        me: Member,
        known: Iterable[Member],
        heard_at_s: Callable[[Member], float],
        regions: Collection[str] | None = None,
    ) -> None:
        """Members of other `regions`, or with another model, are passed over: those are of another fleet file."""
        self._me, self._heard_at_s, self._regions = me, heard_at_s, regions
        self.members = {member.name: member for member in known if self._belongs(member)} | {me.name: me}
        self.changes = 0
        self.my_successor = ""  # The address of a newer node that has taken this one's name.
        # By name: what the store lists instead, and since when.
        self._suspects: dict[str, tuple[Member | None, float]] = {}
        self._in_touch_since_s = self._grace_until_s = 0.0

    @property
    def has_suspects(self) -> bool:
        return bool(self._suspects)

    def hears(self, member: Member, now_s: float) -> bool:
        return now_s - self._heard_at_s(member) < _HEARD_S

    def met(self, member: Member, *, is_replacement: bool = False) -> None:
        """The member has completed a handshake with us. A replacement is known to be the latest of its name."""
        known = self.members.get(member.name)
        is_newer = known is None or is_replacement or member.incarnation > known.incarnation
        if member.name != self._me.name and is_newer:
            self._set(member.name, member)

    def joined(self, member: Member, now_s: float) -> None:
        if not self._belongs(member):
            if member.name != self._me.name:
                self.expired(member.name, now_s)  # An earlier start of it may be listed here.
            return
        self.met(member)
        if self.members[member.name] == member:
            self._suspects.pop(member.name, None)
        elif member.name != self._me.name:  # A stale record, or else a new start with its clock set back.
            self._suspects[member.name] = member, now_s

    def left(self, member: Member) -> None:
        """The member shut down in good order."""
        if self.members.get(member.name) == member != self._me:
            self._set(member.name, None)

    def expired(self, name: str, now_s: float) -> None:
        if name == self._me.name:
            # This node was cut off, and those cut off with it may take longer to find the store again.
            self._grace_until_s = now_s + 2 * SUSPECT_S
        elif name in self.members:
            self._suspects[name] = None, now_s

    def listed(self, names: Collection[str], now_s: float) -> None:
        """The store holds only these. The rest get longer than usual: the store may have lost its disks."""
        for name in self.members.keys() - names - self._suspects.keys() - {self._me.name}:
            self.expired(name, now_s + 2 * SUSPECT_S)

    def back_in_touch(self, now_s: float) -> None:
        """Restarts every suspect's time, since until now it could not have rejoined either."""
        self._in_touch_since_s = now_s

    def settle(self, now_s: float) -> None:
        """Drops the suspects whose time is up. Call it only while the store answers."""
        from_s = max(self._in_touch_since_s, self._grace_until_s)
        for name, (instead, since_s) in list(self._suspects.items()):
            if now_s - max(since_s, from_s, self._heard_at_s(self.members[name])) > SUSPECT_S:
                self._set(name, instead)

    def _belongs(self, member: Member) -> bool:
        is_in_region = self._regions is None or member.region in self._regions
        return is_in_region and models_agree(member.model_digest, self._me.model_digest)

    def _set(self, name: str, member: Member | None) -> None:
        self._suspects.pop(name, None)
        self.changes += 1
        if member is None:
            del self.members[name]
        else:
            self.members[name] = member


class MemberRecord(Struct, array_like=True):
    member: Member
    state: Literal["joined", "left", "expired"]
    started_at_s: float | None = None  # On the store's clock, if the member wrote this itself.


_decode_record = msgspec.msgpack.Decoder(MemberRecord).decode


async def read_members(table: Table) -> list[MemberRecord] | None:
    """For an operator: everyone who is listed, and those who went lately. `None` if there is no list."""
    records: dict[str, MemberRecord] = {}
    is_there = await _read_from(table, 1, lambda record, _: records.update({record.member.name: record}))
    return list(records.values()) if is_there else None


async def read_incarnation(table: Table, name: str) -> int:
    """That of the last node that the store has listed under the name, or 0."""
    with suppress(msgspec.DecodeError, UnicodeDecodeError):
        return _decode_record((await table.get(name)).value).member.incarnation
    return 0


def _question(table: Table, sequence: int, **options: int) -> tuple[str, dict[str, Any]]:
    """Any filter but `>`, even one that matches as much, makes NATS walk all of the subjects for each batch."""
    return f"$JS.API.DIRECT.GET.{table.name}", {"seq": sequence, "next_by_subj": ">", **options}


async def _read_from(table: Table, sequence: int, learn: Callable[[MemberRecord, int], None]) -> bool:
    """Gives each record from that sequence on, with its revision. False if no replica there has the table."""
    count = _BATCH
    while count == _BATCH:
        count, question = 0, _question(table, sequence, batch=_BATCH)
        try:
            async with table.connection.ask_for_batch(*question, TIMEOUT_S) as next_reply:
                while "Status" not in (headers := (reply := await next_reply()).headers or {}):
                    revision = int(headers["Nats-Sequence"])
                    with suppress(msgspec.DecodeError, UnicodeDecodeError):  # It must not hide the rest.
                        learn(_decode_record(reply.data), revision)
                    count, sequence = count + 1, revision + 1
        except (NatsError, OSError):
            raise StoreAway from None
        if headers["Status"] not in ("204", "404"):  # The end of the batch, and nothing new.
            return False
    return True


class Membership:
    """Keeps a node's `MemberList` in step with the store, at a cost to each node that does not grow with the fleet.

    The `members` table is written only when someone joins or goes. Each node asks any replica, once a
    second, for whatever follows the last sequence that it saw; so there is no consumer to lose and no gap to
    miss. Heartbeats are unstored publishes, which only the few failure detectors hear.
    """

    def __init__(
        self, me: Member, table: Table, member_list: MemberList, on_change: Callable[[], None]
    ) -> None:
        self._me, self._table, self._member_list, self._on_change = me, table, member_list, on_change
        self._connection = table.connection
        # Each member that the store lists, even one that the member list passes over, and its record's revision.
        self._listed: dict[str, tuple[Member, int]] = {}
        self._vouched_for: set[Member] = set()
        self._next_sequence = 1
        self._reread_at_s = 0.0
        # The number of the connection that the table was read on. The store cannot lose its disks while that
        # lasts.
        self._read_on = 0
        self._joined_revision = self._first_joined_revision = 0
        self._born_s = monotonic()
        self._started_at_s: float | None = None  # As in a `MemberRecord`.
        self.in_touch = False  # Joined, and the last poll was answered.

    async def follow(self) -> None:
        eager_until_s = monotonic() + _EAGER_FOR_S
        while True:
            try:
                await self._catch_up()
                self._give_way()
                if not self._joined_revision:
                    self.in_touch = False
                    await self._join()
                if not self.in_touch:
                    self.in_touch = True
                    self._member_list.back_in_touch(monotonic())
                elif self._member_list.has_suspects and not await self._has_leader():
                    self._member_list.back_in_touch(monotonic())
                self._member_list.settle(monotonic())
            except StoreAway:
                self.in_touch = False
                self._give_way()
            self._on_change()
            settled = self.in_touch and monotonic() > eager_until_s
            await rest((_POLL_S if settled else _EAGER_POLL_S) * (0.5 + random()))

    async def _join(self) -> None:
        """Lists this node, with when it started, so that two nodes of one name agree on which must stop."""
        self._started_at_s = await self._connection.ask_time_ms() / 1000 - (monotonic() - self._born_s)
        self._note_joined(await self._write(self._me, "joined"))

    def _note_joined(self, revision: int) -> None:
        """A store that is restored from a backup gives out lower revisions again."""
        self._joined_revision = revision
        self._first_joined_revision = min(self._first_joined_revision or revision, revision)

    def _give_way(self) -> None:
        if address := self._member_list.my_successor:  # Both would spend this name's quota on each link.
            raise InputError(f"a newer node, at {address}, has taken this one's name")

    async def beat(self) -> None:
        while True:
            with suppress(StoreAway, NatsError, OSError):
                for member in (self._me, *self._vouched_for):
                    await self._connection.client.publish(_BEATS, member.name.encode())
            await rest(_BEAT_S)

    async def vouch(self) -> None:
        """Keeps listed, with heartbeats in their names, members that talk to this node but not to the store.

        Otherwise a scheduler would go on planning with such a pod, while the pods that it is paired with forgot it.
        """
        members = self._member_list.members

        def heard_of(candidates: Iterable[Member]) -> list[Member]:
            return [member for member in candidates if self._member_list.hears(member, monotonic())]

        while True:
            await rest(_POLL_S / 2)
            self._vouched_for = set(heard_of(self._vouched_for))
            if self.in_touch:
                missing = heard_of(members[name] for name in members.keys() - self._listed.keys())
                # In a restored store, those heartbeats would keep an earlier start listed.
                missing += [
                    member
                    for member in self._vouched_for
                    if self._listed.get(member.name, (member,))[0].incarnation < member.incarnation
                ]
                await asyncio.gather(*map(self._list_again, missing[:_MAX_VOUCHED_AT_ONCE]))

    async def _list_again(self, member: Member) -> None:
        with suppress(StoreAway):
            entry = await self._table.get(member.name)
            record = _decode_record(entry.value) if entry.value else None
            if not record or record.state == "expired" or record.member.incarnation < member.incarnation:
                self._vouched_for.add(member)
                await self._write(member, "joined", entry.revision)

    async def leave(self) -> None:
        with suppress(StoreAway):
            await self._write(self._me, "left", self._joined_revision)

    async def detect_failures(self, proof: Table) -> None:
        """Expires silent members. Silence counts only while this node's own writes reach a majority."""
        heard_at_s: dict[str, float] = {}
        listening_on, proven_at_s, is_other_table = 0, 0.0, False

        async def prove() -> None:
            """Any write will do. One table's election can take several rounds, so it then turns to the other."""
            nonlocal is_other_table
            try:
                await (self._table.commit_nothing() if is_other_table else proof.put("warden", b""))
            except StoreAway:
                is_other_table = not is_other_table
                raise

        async def on_beat(beat: Msg) -> None:
            heard_at_s[beat.data.decode()] = monotonic()

        while True:
            await rest(_BEAT_S)
            with suppress(StoreAway, NatsError, OSError):
                if listening_on != (count := self._connection.count):
                    await self._connection.client.subscribe(_BEATS, cb=on_beat, pending_msgs_limit=10_000)
                    listening_on = count
                    heard_at_s.clear()
                await prove()
                now_s = monotonic()
                if now_s - proven_at_s > _BEAT_S + TIMEOUT_S:  # The store, or this process, was away.
                    heard_at_s.clear()
                proven_at_s = now_s
                for name in heard_at_s.keys() - self._listed.keys():
                    del heard_at_s[name]
                silent = [n for n in self._listed if now_s - heard_at_s.setdefault(n, now_s) > _SILENCE_S]
                await asyncio.gather(*(self._expire(*self._listed[name]) for name in silent))

    async def _expire(self, member: Member, revision: int) -> None:
        if await self._write(member, "expired", revision):
            log.warning("expired a silent member", extra={"member": member.name})

    async def _write(
        self, member: Member, state: Literal["joined", "left", "expired"], revision: int | None = None
    ) -> int:
        started_at_s = self._started_at_s if member == self._me else None
        record = msgspec.msgpack.encode(MemberRecord(member, state, started_at_s))
        keep_s = 0 if state == "joined" else _KEEP_DEPARTURES_S
        if state == "expired" and member.role == "scheduler":
            keep_s = _KEEP_SILENT_SCHEDULERS_S
        return await self._table.put(member.name, record, revision=revision, keep_s=keep_s)

    async def _catch_up(self) -> None:
        connection = self._connection.count
        whole = connection != self._read_on or monotonic() > self._reread_at_s
        if whole:
            self._next_sequence, self._listed = 1, {}
        elif not await self._has_news():
            return
        if not await _read_from(self._table, self._next_sequence, self._learn):
            await self._table.create()
            raise StoreAway
        if whole:
            reread_s = _REREAD_S * max(len(self._listed) / _REREAD_MEMBERS, 1.0)
            self._read_on, self._reread_at_s = connection, monotonic() + reread_s * (1 + random())
            self._member_list.listed(self._listed, monotonic())
            listed, revision = self._listed.get(self._me.name, (None, 0))
            if listed != self._me:  # A restored store may list an earlier start of this node.
                self._joined_revision = 0
            elif self._joined_revision:
                self._note_joined(revision)

    async def _has_news(self) -> bool:
        """Far cheaper for the store than an empty batch, which needs a subscription of its own."""
        subject, query = _question(self._table, self._next_sequence)
        try:
            reply = await self._connection.client.request(subject, msgspec.json.encode(query), TIMEOUT_S)
        except (NatsError, OSError):
            raise StoreAway from None
        return (reply.headers or {}).get("Status") != "404"

    async def _has_leader(self) -> bool:
        """Replicas go on answering polls through an election, during which nobody can rejoin."""
        try:
            await self._table.get_from_leader(self._me.name)
        except StoreAway:
            return False
        return True

    def _learn(self, record: MemberRecord, revision: int) -> None:
        member = record.member
        self._next_sequence = revision + 1
        if member.name == self._me.name and revision > self._joined_revision > 0:
            is_me = record.state == "joined" and member == self._me  # Another node vouched for this one.
            self._joined_revision = revision if is_me else 0
        if record.state == "joined":
            self._listed[member.name] = member, revision
            if (
                member.name == self._me.name
                and revision > self._first_joined_revision > 0
                and Start(member, record.started_at_s).replaces(Start(self._me, self._started_at_s))
            ):
                self._member_list.my_successor = member.address or "an unknown address"
            self._member_list.joined(member, monotonic())
            return
        self._listed.pop(member.name, None)
        if record.state == "left":
            self._member_list.left(member)
        else:
            self._member_list.expired(member.name, monotonic())
