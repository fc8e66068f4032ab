"""The store's table of members: every scheduler, gate and controller that is alive.

Pods are listed by their schedulers instead (see `registry`), so the table stays small. Only a few pods that can
find no scheduler at all list themselves here, so that an operator can still tell that the cluster is running.
"""

import asyncio
import logging
from collections.abc import Callable, Iterable
from contextlib import suppress
from math import inf
from random import random
from time import monotonic

import msgspec
from msgspec import Struct
from nats.aio.msg import Msg
from nats.errors import Error as NatsError

from lanternfall.config.errors import InputError
from lanternfall.protocol.members import MemberState
from lanternfall.protocol.node import POD_ROLES, Member, StoreEntry
from lanternfall.runtime.member_list import MemberList, Start
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import TIMEOUT_S, StoreAway, Table

log = logging.getLogger(__name__)

_POLL_S = 1.0
_EAGER_POLL_S, _EAGER_FOR_S = 0.3, 10.0  # A node that has just started is seldom the only one.
_BEAT_S = 2.0
_LATE_S = 1.25 * _BEAT_S  # Since a member's last heartbeat.
_SILENCE_S = 10.0  # With `SUSPECT_S`, a member is gone some 15 s after its last heartbeat.
_REREAD_S = 600.0  # Well within the time that departures are kept.
# Every node rereads every record, so beyond this many they do it less often. At worst, the dead stay listed longer.
_REREAD_MEMBERS = 1000
_KEEP_DEPARTURES_S = 3600
_KEEP_SILENT_SCHEDULERS_S = 48 * 3600  # One may be serving still, which whoever revokes a key must be told.
_BATCH = 1000
_MAX_BACK_OFF_S = 4.0  # Under `SUSPECT_S`, so that a member which was expired rejoins in time.
_MAX_LISTED_PODS = 32
_MAX_VOUCHED_AT_ONCE = 16
_BEATS = "beats"


class MemberRecord(Struct, array_like=True):
    member: Member
    state: MemberState
    started_at_s: float | None = None  # On the store's clock, if the member wrote this itself.


_decode_record = msgspec.msgpack.Decoder(MemberRecord).decode


async def read_members(table: Table) -> list[MemberRecord] | None:
    """Returns every record, with those of members that went lately. `None` if there is no list."""
    records: dict[str, MemberRecord] = {}
    is_there = await _read_from(table, 1, lambda record, _: records.update({record.member.name: record}))
    return list(records.values()) if is_there else None


def record_in(entry: StoreEntry | None) -> MemberRecord | None:
    """Returns `None` for a record that is missing or cannot be read."""
    with suppress(msgspec.DecodeError, UnicodeDecodeError):
        return _decode_record(entry.value) if entry else None
    return None


async def read_named(table: Table, names: Iterable[str]) -> list[MemberRecord]:
    """Returns the records that the nearest replica has under those names."""
    return [record for name in names if (record := record_in(await table.get_newer(name, 0)))]


async def _read_from(
    table: Table, sequence: int, learn: Callable[[MemberRecord, int], None], limit: int = 0
) -> bool:
    """Gives each record from that sequence on, with its revision. False if no replica there has the table."""
    revisions: list[int] = []

    def take(entry: StoreEntry, _: str | None) -> None:
        revisions.append(entry.revision)
        if record := record_in(entry):  # One that cannot be read must not hide the rest.
            learn(record, entry.revision)

    while await table.read_batch(sequence, limit or _BATCH, take):
        if len(revisions) < _BATCH:
            return True
        sequence = revisions[-1] + 1
        revisions.clear()
    return False


class Membership:
    """Keeps a node's `MemberList` in step with the store.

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
        # The store has ceased to hear them, and they may serve on.
        self.silent_schedulers: dict[str, Member] = {}
        self._cursor: tuple[MemberRecord, int] | None = None  # The last record read, and its revision.
        self._is_rereading = True
        self._unread: set[str] = set()  # Silent schedulers that a rereading has yet to find.
        self._reread_at_s = 0.0
        # The number of the connection that the cursor holds on. The store cannot lose its disks while that lasts.
        self._read_on = 0
        self.may_join = True
        self.has_read = False  # The last poll was answered.
        self._joined_revision = self._first_joined_revision = 0
        self._born_s = monotonic()
        self._started_at_s: float | None = None  # As in a `MemberRecord`.
        self.in_touch = False  # Joined, and the last poll was answered.

    @property
    def has_room_for_pods(self) -> bool:
        return sum(member.role in POD_ROLES for member, _ in self._listed.values()) < _MAX_LISTED_PODS

    def lists_scheduler_of(self, model_digest: str) -> bool:
        """Whether one runs with that model, which is not this node's."""
        digests = {member.model_digest for member, _ in self._listed.values() if member.role == "scheduler"}
        return model_digest in digests - {self._me.model_digest}

    async def look_up(self, names: Iterable[str]) -> bool:
        """Adds those that are running to the member list, and returns whether any of them has a record at all."""
        records = await read_named(self._table, names)
        for record in records:
            if record.state == "joined":
                self._member_list.joined(record.member, monotonic())
        self._on_change()
        return bool(records)

    async def follow_until_replaced(self) -> None:
        with suppress(InputError):
            await self.follow()

    async def follow(self) -> None:
        """Raises `InputError` once a newer node has taken this one's name."""
        eager_until_s = monotonic() + _EAGER_FOR_S
        back_off_s = 0.0
        while True:
            asked_s = monotonic()
            self.has_read = await self._poll()
            # A read that timed out may have met an overloaded store. One that failed at once has cost it nothing.
            back_off_s = (
                0.0 if self.has_read else min(back_off_s / 2 + monotonic() - asked_s, _MAX_BACK_OFF_S)
            )
            self._give_way()
            try:
                await self._stay_listed()
            except StoreAway:
                self.in_touch = False
            self._on_change()
            settled = self.in_touch and monotonic() > eager_until_s
            await rest((_POLL_S if settled else _EAGER_POLL_S) * (0.5 + random()) + back_off_s * random())

    async def read_once(self) -> None:
        await self._poll()
        self._on_change()

    async def _poll(self) -> bool:
        try:
            await self._catch_up()
        except StoreAway:
            return False
        return True

    async def _stay_listed(self) -> None:
        if not (self.has_read and self.may_join):
            self.in_touch = False
            return
        if not self._joined_revision:
            self.in_touch = False
            await self._join()
        if not self.in_touch:
            self.in_touch = True
            self._member_list.back_in_touch(monotonic())
        elif self._member_list.has_suspects and not await self._has_leader():
            self._member_list.back_in_touch(monotonic())
        self._member_list.settle(monotonic())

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

        Otherwise the nodes that do not hear such a scheduler would forget it, and with it its registered pods.
        """
        members = self._member_list.members

        def heard_of(candidates: Iterable[Member]) -> list[Member]:
            return [member for member in candidates if self._member_list.hears(member, monotonic())]

        seen_changes = -1
        others: list[Member] = []

        while True:
            await rest(_POLL_S / 2)
            self._vouched_for = set(heard_of(self._vouched_for))
            if self.in_touch:
                if seen_changes != self._member_list.changes:
                    seen_changes = self._member_list.changes
                    others = [member for member in members.values() if member.role not in POD_ROLES]
                missing = heard_of(member for member in others if member.name not in self._listed)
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
        self.may_join = False  # Otherwise it would see its own departure, and rejoin.
        await self._end_record("left")

    async def withdraw(self) -> None:
        """Ends a pod's visit. Its record only expires, since a departure would end its registration as well."""
        self.in_touch = False
        self.has_read = False
        await self._end_record("expired")

    async def _end_record(self, state: MemberState) -> None:
        if self._joined_revision or self._me.role not in POD_ROLES:
            with suppress(StoreAway):
                await self._write(self._me, state, self._joined_revision)
        self._joined_revision = 0

    async def detect_failures(self, proof: Table) -> None:
        """Expires silent members. Silence counts only while this node's own writes reach a majority.

        While every heartbeat is on time there is no silence to count, so it writes nothing.
        """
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
                if any(heard_at_s.get(name, -inf) < monotonic() - _LATE_S for name in self._listed):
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

    async def _write(self, member: Member, state: MemberState, revision: int | None = None) -> int:
        started_at_s = self._started_at_s if member == self._me else None
        record = msgspec.msgpack.encode(MemberRecord(member, state, started_at_s))
        keep_s = 0 if state == "joined" else _KEEP_DEPARTURES_S
        if state == "expired" and member.role == "scheduler":
            keep_s = _KEEP_SILENT_SCHEDULERS_S
        return await self._table.put(member.name, record, revision=revision, keep_s=keep_s)

    @property
    def _next_sequence(self) -> int:
        return self._cursor[1] + 1 if self._cursor else 1

    async def _catch_up(self) -> None:
        """Reads on from the cursor, which outlasts a failed read, and a new connection to the same history."""
        connection = self._connection.count
        is_due = not self._is_rereading and monotonic() > self._reread_at_s
        if is_due or (connection != self._read_on and not await self._holds_cursor()):
            self._cursor = None
            self._listed = {}
            self._unread = set(self.silent_schedulers)
            self._is_rereading = True
        self._read_on = connection
        if not (self._is_rereading or await self._has_news()):
            return
        if not await _read_from(self._table, self._next_sequence, self._learn):
            await self._table.create()
            raise StoreAway
        if self._is_rereading:
            self._is_rereading = False
            while self._unread:
                del self.silent_schedulers[self._unread.pop()]
            reread_s = _REREAD_S * max(len(self._listed) / _REREAD_MEMBERS, 1.0)
            self._reread_at_s = monotonic() + reread_s * (1 + random())
            self._member_list.listed(self._listed, monotonic())
            listed, revision = self._listed.get(self._me.name, (None, 0))
            if listed != self._me:  # A restored store may list an earlier start of this node.
                self._joined_revision = 0
            elif self._joined_revision:
                self._note_joined(revision)

    async def _holds_cursor(self) -> bool:
        """Whether the last record read is still at its revision. In a store that has gone back, it is not."""
        found: list[tuple[MemberRecord, int]] = []
        if self._cursor:
            await _read_from(self._table, self._cursor[1], lambda *each: found.append(each), limit=1)
        return found[:1] == [self._cursor]

    async def _has_news(self) -> bool:
        """Far cheaper for the store than an empty batch, which needs a subscription of its own."""
        subject = f"$JS.API.DIRECT.GET.{self._table.name}"
        query = {"seq": self._next_sequence, "next_by_subj": ">"}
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
        self._cursor = record, revision
        self._unread.discard(member.name)
        self.silent_schedulers.pop(member.name, None)
        if record.state == "expired" and member.role == "scheduler":
            self.silent_schedulers[member.name] = member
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


def require_no_older_release(members: Iterable[Member]) -> None:
    """Its nodes are refused as peers, but could serve among themselves, and ignore what a tenant may not do."""
    if older := [member.name for member in members if member.ignores_geos]:
        raise InputError(f"{min(older)} runs a release before 0.4.0; upgrade it to that first, or stop it")
