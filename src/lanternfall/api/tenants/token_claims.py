"""Keeps a burst at many schedulers to one bucket of a tenant's tokens a minute.

Reports of what a scheduler spends take seconds to reach the others. So each may spend only a small share of a
bucket unheard. A prompt beyond that is claimed at the limit's arbiter, one scheduler that hears all such claims.
The request is placed and prefilled meanwhile, and only its acceptance waits.

The arbiter keeps no bucket, only the last few seconds' claims, so any scheduler can take its place at once.
A second one hears each claim too, and decides while the first is silent. If both are, every claim is granted.
"""

import time
from dataclasses import dataclass
from math import inf

from msgspec.structs import replace

from lanternfall.api.peers import Questions, arbiters_of
from lanternfall.protocol.node import Node
from lanternfall.protocol.peers import ClaimTokens, TellTokens
from lanternfall.protocol.tenants import TokenLimit
from lanternfall.scheduler.admission.token_buckets import BUCKET_S

_MAX_WAIT_S = 0.5
_UNHEARD_SHARE = 0.1  # Of a bucket, in each second, at all schedulers together. That is six times its refill.
_HEARD_BY_S = 3.0


@dataclass(slots=True)
class _Granted:
    at_s: float
    sender: str
    claim: ClaimTokens


class TokenClaims:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._questions = Questions(node, TellTokens)
        self._is_forgetting = False
        self._unclaimed_s: dict[TokenLimit, float] = {}  # What was spent here in this second.
        self._spent: set[TokenLimit] = set()  # Those whose shares the arbiter has yet to count.
        self._granted: dict[TokenLimit, list[_Granted]] = {}  # As their arbiter, in order of time.
        node.handlers[ClaimTokens] = lambda sender, claim: node.io.send(sender, self._answer(sender, claim))

    def needed(self, limit: TokenLimit, used_s: float, tokens: int) -> ClaimTokens | None:
        """Returns the claim for a prompt, unless it fits this scheduler's share. `used_s` is without it."""
        if (schedulers := len(self._node.names_of("scheduler"))) < 2:
            return None
        self._forget_later()
        asked_s, unclaimed_s = BUCKET_S * tokens / limit[2], self._unclaimed_s.pop(limit, 0.0)
        if unclaimed_s + asked_s <= _UNHEARD_SHARE * BUCKET_S / schedulers and limit not in self._spent:
            self._unclaimed_s[limit] = unclaimed_s + asked_s
            return None
        self._spent.add(limit)
        return ClaimTokens(0, limit, used_s, unclaimed_s, asked_s)

    async def wait_s(self, claim: ClaimTokens, left_s: float) -> float:
        """Returns how long its tenant must wait before that prompt fits. At 0 it is granted."""
        me, arbiters = (
            self._node.io.me.name,
            arbiters_of(repr(claim.limit), self._node.names_of("scheduler"), 2),
        )
        own = {me: self._answer(me, claim)} if me in arbiters else {}
        awaited = next((each for each in arbiters if each not in self._questions.silent), me)
        answers = own | await self._questions.ask(
            arbiters,
            lambda number: replace(claim, question=number),
            0.0 if awaited == me else min(_MAX_WAIT_S, left_s / 4),
            lambda answer: answer.arbiter == awaited,
        )
        if not (wait_s := next((answers[each].wait_s for each in arbiters if each in answers), 0.0)):
            self._spent.discard(claim.limit)
        return wait_s

    def _answer(self, sender: str, claim: ClaimTokens) -> TellTokens:
        now_s = time.monotonic()
        granted = [each for each in self._granted.get(claim.limit, ()) if each.at_s > now_s - _HEARD_BY_S]
        claims = [*granted, _Granted(now_s, sender, claim)]
        whole_at_s = -inf
        for each in claims:  # Its sender's level may or may not include the earlier claims.
            whole_at_s = max(whole_at_s + each.claim.unclaimed_s, each.at_s + each.claim.used_s)
            whole_at_s += each.claim.asked_s
        # A lone sender knows better, since some of its prompts may have been given back.
        is_alone = all(each.sender == sender for each in granted)
        wait_s = 0.0 if is_alone else max(whole_at_s - now_s - BUCKET_S, 0.0)
        self._granted[claim.limit] = granted if wait_s else claims
        self._forget_later()
        return TellTokens(claim.question, wait_s, self._node.io.me.name)

    def _forget_later(self) -> None:
        if not self._is_forgetting:
            self._is_forgetting = True
            self._node.io.call_at(self._node.io.now_s() + 1.0, self._forget)

    def _forget(self) -> None:
        since_s = time.monotonic() - _HEARD_BY_S
        self._granted = {
            limit: each for limit, each in self._granted.items() if each and each[-1].at_s > since_s
        }
        self._is_forgetting, self._unclaimed_s, self._spent = False, {}, set()
        if self._granted:
            self._forget_later()
