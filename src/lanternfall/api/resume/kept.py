"""The tokens of replies that were lately completed, for a client that lost the end.

A resume usually gets its tokens from a pod. That takes a place under its tenant's `max_streams`, and if the pod has
gone, the reply must be made again, which a real engine may do differently. So a scheduler keeps each resumable
reply that it has completed, and sends a copy to a second scheduler, its *keeper*. The record of the completion
names both. Replies are kept only in memory, since no log may hold one, until their deadlines, and only while there
is room.

A reply that completes just before its deadline also goes to two schedulers of every region, its *outposts*.
A resume of it would have no time to find the record and fetch it from afar.

A keeper that restarts is sent its replies again, and a scheduler that drains hands all of its own on. So restarts
that come one after another lose none.

A long reply never crosses a link on request, or any tenant could fill the link by asking for it. A bound
reply is copied only to schedulers of its own regions.
"""

import asyncio
import time
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from zlib import crc32

from msgspec import Struct

from lanternfall.api.peers import Questions
from lanternfall.api.resume.ids import allowed_s
from lanternfall.protocol.node import Member, Node
from lanternfall.protocol.peers import AskReply, KeepReply, TellReply
from lanternfall.protocol.residency import Residency

_ASK_S = 0.75
# A resume last looks for the record up to 1.25 s before it is given up, and an end takes a moment to be saved.
_JUST_IN_TIME_S, _OUTPOSTS = 1.5, 2
_REVIEW_S = 0.5
_SWEEP_S = 10.0
_MAX_KEPT_BYTES, MAX_SHORT_BYTES = 32 * 1024 * 1024, 64 * 1024
_OVERHEAD_BYTES = 400  # Of the Python objects around a reply's tokens.
_NEAR_PAUSE_S, _FAR_PAUSE_S = 0.01, 0.05  # After each `MAX_SHORT_BYTES` of replies that are passed on.
_HAND_OVER_S = 1.0

_Key = tuple[str, int]  # A request and an attempt. On a real engine, two attempts may each complete a reply.


class _Kept(Struct, gc=False):
    reply: KeepReply
    until_s: float
    holder: str  # The other scheduler that has it, if any.


def _is_short(reply: KeepReply) -> bool:
    return max(len(reply.tokens), len(reply.deltas)) <= MAX_SHORT_BYTES


def _size_bytes(reply: KeepReply) -> int:
    return len(reply.tokens) + len(reply.deltas) + _OVERHEAD_BYTES


class CompletedReplies:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._kept: OrderedDict[_Key, _Kept] = OrderedDict()
        self._newest: dict[str, int] = {}  # By request: the attempt that was kept last.
        self._size_bytes = 0
        self._sweep_at_s = 0.0
        self._members: Mapping[str, Member] | None = None  # The list that `_peers` came from.
        self._peers: list[Member] = []  # The other schedulers, in the order in which they are made keeper.
        self._by_region: dict[str, list[str]] = {}  # The schedulers' names, in order.
        self._incarnations: dict[str, int] = {}  # Of each holder, when it was last sent or sent us a reply.
        self._questions = Questions(node, TellReply)
        node.handlers |= {KeepReply: self._on_keep, AskReply: self._on_ask}

    def keep(self, reply: KeepReply, give_up_s: float) -> str:
        """Returns the keeper that was sent a copy, if any."""
        keeper = self._choose_keeper(reply.residency)
        if keeper and (_is_short(reply) or self._is_neighbour(keeper)):
            self._node.io.send(keeper, reply)
        else:
            keeper = ""
        self._on_keep(keeper, reply)
        if give_up_s - time.monotonic() < _JUST_IN_TIME_S and _is_short(reply):
            regions = filter(reply.residency.allows, self._by_region) if reply.residency else self._by_region
            outposts = {name for region in regions for name in self.outposts(reply.request_id, region)}
            self._node.io.broadcast(sorted(outposts - {keeper, self._node.io.me.name}), reply)
        return keeper

    def outposts(self, request_id: str, region: str) -> list[str]:
        self._follow_members()
        names = self._by_region.get(region, [])
        first = crc32(request_id.encode())
        return [names[(first + offset) % len(names)] for offset in range(min(len(names), _OUTPOSTS))]

    def recall(self, request_id: str, attempt: int | None = None) -> KeepReply | None:
        """Returns that attempt's reply, or by default the request's newest."""
        kept = self._kept.get((request_id, self._newest.get(request_id, 0) if attempt is None else attempt))
        return kept.reply if kept else None

    async def fetch(
        self,
        request_id: str,
        holders: Iterable[str],
        fits: Callable[[KeepReply], bool],
        attempt: int | None = None,
    ) -> KeepReply | None:
        """Returns a reply that fits, from here or from one of those schedulers."""
        if (own := self.recall(request_id, attempt)) and fits(own):
            return own

        def is_enough(tell: TellReply) -> bool:
            return tell.reply is not None and fits(tell.reply)

        answers = await self._questions.ask(
            holders, lambda number: AskReply(number, request_id, attempt), _ASK_S, is_enough
        )
        reply = next((tell.reply for tell in answers.values() if is_enough(tell)), None)
        if reply:
            self._on_keep("", reply)  # So that it crosses a link only once.
        return reply

    async def keep_refilling(self) -> None:
        """Sends each holder that has restarted what it held."""
        while True:
            await asyncio.sleep(_REVIEW_S)
            for holder, incarnation in list(self._incarnations.items()):
                member = self._node.members.get(holder)
                if member and member.incarnation != incarnation:
                    self._incarnations[holder] = member.incarnation
                    await self._pass_on(
                        holder, [kept for kept in self._kept.values() if kept.holder == holder]
                    )

    async def hand_over(self) -> None:
        by_keeper = defaultdict[str, list[_Kept]](list)
        for kept in self._kept.values():
            by_keeper[self._choose_keeper(kept.reply.residency)].append(kept)
        with suppress(TimeoutError):
            async with asyncio.timeout(_HAND_OVER_S):
                await asyncio.gather(*(self._pass_on(name, each) for name, each in by_keeper.items() if name))

    async def _pass_on(self, peer: str, replies: list[_Kept]) -> None:
        """Sends the newest first, since their clients are the likeliest to come back."""
        is_near, sent_bytes = self._is_neighbour(peer), 0
        pause_s = _NEAR_PAUSE_S if is_near else _FAR_PAUSE_S
        member = self._node.members.get(peer)
        for kept in reversed(replies):
            if kept.reply.residency and not (member and kept.reply.residency.allows(member.region)):
                continue  # The scheduler that its caller chose may have made it, but may not be sent it again.
            if kept.until_s > time.monotonic() and (is_near or _is_short(kept.reply)):
                self._node.io.send(peer, kept.reply)
                if (sent_bytes := sent_bytes + _size_bytes(kept.reply)) > MAX_SHORT_BYTES:
                    await asyncio.sleep(pause_s * sent_bytes / MAX_SHORT_BYTES)
                    sent_bytes = 0
        if sent_bytes:
            await asyncio.sleep(pause_s)  # For the last to leave.

    def _choose_keeper(self, residency: Residency | None) -> str:
        self._follow_members()
        for peer in self._peers:
            if not residency or residency.allows(peer.region):
                return peer.name
        return ""

    def _follow_members(self) -> None:
        """The keeper is the next scheduler by name in this region, or else the nearest."""
        node, me = self._node, self._node.io.me
        if node.members is self._members:
            return
        self._members = node.members

        def order(peer: Member) -> tuple[float, bool, str]:
            rtt_s = -1.0 if peer.region == me.region else node.config.fleet.rtt_s(me.region, peer.region)
            return rtt_s, peer.name < me.name, peer.name

        schedulers = [node.members[name] for name in node.names_of("scheduler")]
        peers = [each for each in schedulers if each.name != me.name]
        self._peers = sorted(peers, key=order)
        self._by_region = {}
        for each in schedulers:
            self._by_region.setdefault(each.region, []).append(each.name)

    def _is_neighbour(self, peer: str) -> bool:
        member = self._node.members.get(peer)
        return member is not None and member.region == self._node.io.me.region

    def _on_keep(self, holder: str, reply: KeepReply) -> None:
        kept, now_s = self._kept, time.monotonic()
        if member := self._node.members.get(holder):
            self._incarnations.setdefault(holder, member.incarnation)
        key = reply.request_id, reply.attempt
        if earlier := kept.get(key):
            holder = holder or earlier.holder
            self._forget(key)
        kept[key] = _Kept(reply, now_s + allowed_s(reply.request_id), holder)
        self._newest[reply.request_id] = reply.attempt
        self._size_bytes += _size_bytes(reply)
        if now_s > self._sweep_at_s:
            self._sweep_at_s = now_s + _SWEEP_S
            for expired in [name for name, each in kept.items() if each.until_s < now_s]:
                self._forget(expired)
        while self._size_bytes > _MAX_KEPT_BYTES:
            self._forget(next(iter(kept)))

    def _forget(self, key: _Key) -> None:
        self._size_bytes -= _size_bytes(self._kept.pop(key).reply)
        request_id, attempt = key
        if self._newest.get(request_id) == attempt:
            del self._newest[request_id]

    def _on_ask(self, sender: str, ask: AskReply) -> None:
        reply = self.recall(ask.request_id, ask.attempt)
        may_send = reply and (_is_short(reply) or self._is_neighbour(sender))
        if (
            reply
            and reply.residency
            and not reply.residency.allows(self._node.region_of(sender), is_caller=True)
        ):
            may_send = False
        self._node.io.send(sender, TellReply(ask.question, reply if may_send else None))
