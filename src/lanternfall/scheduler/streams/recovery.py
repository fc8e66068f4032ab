"""One model's rules for replacing a lost attempt. They follow from its `Recovery` mode, and what its engines show.

If every attempt makes the same reply, a new one simply continues from the delivered tokens. If attempts may differ,
it does so only where `continuing` allows. Otherwise it starts from the prompt and must repeat them, and may fail
to. A running attempt is then precious, so it is kept for longer, and everything that a pod sends is compared with
what has been delivered.
"""

from collections import Counter
from random import Random

from msgspec.structs import replace

from lanternfall.config.abilities import Recovery
from lanternfall.protocol.attempts import KEPT_FOR_S
from lanternfall.protocol.request import Request
from lanternfall.protocol.serving import (
    Mobility,
    Reply,
)
from lanternfall.protocol.tokens import BLOCK_TOKENS, TOKEN_BYTES, reusable_blocks
from lanternfall.scheduler.state.models import ServedModels
from lanternfall.scheduler.state.pods import ClusterState
from lanternfall.scheduler.streams.continuing import (
    Way,
    can_restore,
    pods_that_cannot_restore,
    way_to_continue,
)
from lanternfall.scheduler.streams.stream import Stream

_MAX_FAILED_RESTORES = 3  # An engine that has the ability may still be unable to use it on some reply.
_RETURNS_WITHIN_S = 20  # A pod that had that ability, and that may be restarting.


class RecoveryRules:
    """For `Recovery.CONTINUE`."""

    attempts_may_differ = False
    awaits_resume_s = 3.0  # How long an attempt runs on after a hang-up, for a resume to claim it.

    def __init__(self, model: str, served: ServedModels) -> None:
        self._model, self._served = model, served
        self._awaited_s = Counter[Way]()  # For how much longer a pod that could restore replies may return.

    def review(self, state: ClusterState) -> None:
        """Called each second."""

    def engines_repeat_themselves(self) -> bool:
        """Whether its engines have shown that they give the same reply to a request in any batch."""
        model = self._served.named.get(self._model)
        return model is not None and model.repeats_itself

    def mobility_of(self, stream: Stream) -> Mobility:
        """Where a reply may be moved to another pod while its old attempt is held."""
        return Mobility.NOWHERE

    def may_contradict(self, stream: Stream) -> bool:
        """Whether a new attempt might differ from tokens that a resume's client had, unknown to anybody here."""
        return False

    def may_continue(self, stream: Stream, *, can_wait: bool = False) -> bool:
        """Whether a reply that could not be made again may go on from its last token instead."""
        return False

    def continues_at_once(self, stream: Stream) -> bool:
        """Whether it need not even try to be made again."""
        return False

    def pods_to_avoid(self, stream: Stream) -> set[str]:
        """For an attempt that has delivered tokens in its context."""
        return set()

    def left_running_s(self, stream: Stream, *, has_begun: bool, may_come_back: bool) -> float:
        """How long its attempt should outlive its client's connection. 0 cancels it at once."""
        return RecoveryRules.awaits_resume_s if stream.live and may_come_back else 0.0

    def can_move(self, request: Request) -> bool:
        """Whether its client could go on with the reply at another scheduler."""
        return True

    def given_tokens(self, stream: Stream, position: int) -> int:
        """How many of the delivered tokens the next attempt is given as its context."""
        return position

    def adapt(self, stream: Stream, reply: Reply, rng: Random) -> Reply:
        """Adds to an offer what its pod needs to carry on from an earlier attempt."""
        return reply


class RegenerateRules(RecoveryRules):
    """For `Recovery.REGENERATE`."""

    attempts_may_differ = True
    awaits_resume_s = KEPT_FOR_S

    def review(self, state: ClusterState) -> None:
        for way in Way.RESTORED, Way.RESAMPLED:
            self._awaited_s[way] = _RETURNS_WITHIN_S if can_restore(state, way) else self._awaited_s[way] - 1

    def left_running_s(self, stream: Stream, *, has_begun: bool, may_come_back: bool) -> float:
        if not stream.request.may_resume:
            return 0.0
        if has_begun or may_come_back:
            return self.awaits_resume_s
        return super().left_running_s(stream, has_begun=has_begun, may_come_back=may_come_back)

    def can_move(self, request: Request) -> bool:
        return request.may_resume

    def given_tokens(self, stream: Stream, position: int) -> int:
        """A greedy move is given its whole blocks and one more token, which an engine computes as a decode step."""
        if self._next_way(stream, position):
            return position
        if not stream.is_moving:
            return 0
        prompt_tokens = len(stream.request.tokens) // TOKEN_BYTES
        return max(reusable_blocks(prompt_tokens + position) * BLOCK_TOKENS + 1 - prompt_tokens, 0)

    def adapt(self, stream: Stream, reply: Reply, rng: Random) -> Reply:
        position = len(reply.so_far) // TOKEN_BYTES
        reply = replace(reply, mobility=self.mobility_of(stream))
        if (way := self._next_way(stream, position)) and (sampling := reply.sampling):
            # The old seed might draw some of the reply's random numbers again.
            seed = rng.getrandbits(56)
            if way is Way.AS_PROMPT:
                return replace(reply, continues=True, sampling=replace(sampling, seed=seed))
            keeps_seed = reply.names_a_sample or self.engines_repeat_themselves()
            restore_seed = sampling.seed if keeps_seed else seed
            return replace(reply, restore_seed=restore_seed, may_differ=way is Way.RESAMPLED)
        if (resume := stream.request.resume) and stream.silent_until:
            return replace(reply, resumed=(*resume.furthest, resume.digest_key))
        return replace(reply, moved_tokens=self.given_tokens(stream, position))

    def pods_to_avoid(self, stream: Stream) -> set[str]:
        way = self._way(stream)
        if not way or way is Way.AS_PROMPT:
            return set()
        return pods_that_cannot_restore(stream, way, may_return=self._awaited_s[way] > 0)

    def _next_way(self, stream: Stream, position: int) -> Way | None:
        """A resume that is silent has not yet checked the tokens against its client's."""
        return self._way(stream) if position and not stream.silent_until else None

    def _way(self, stream: Stream, *, has_diverged: bool = False) -> Way | None:
        if not (model := self._served.named.get(self._model)) or self.may_contradict(stream):
            return None
        has_diverged |= stream.accepted and stream.running.has_diverged
        return way_to_continue(stream, model, has_diverged=has_diverged)

    def mobility_of(self, stream: Stream) -> Mobility:
        sampling, model = stream.request.sampling, self._served.named.get(self._model)
        if self._way(stream):
            return Mobility.AT_ANY_TOKEN
        is_greedy = model and sampling and sampling.is_plainly_greedy(model.defaults)
        return Mobility.AT_BLOCKS if is_greedy and not self.may_contradict(stream) else Mobility.NOWHERE

    def may_contradict(self, stream: Stream) -> bool:
        resume, model = stream.request.resume, self._served.named.get(self._model)
        if not (resume and model):
            return False
        has_all = stream.running.was_replayed and not stream.silent_until
        return not (resume.is_sure or has_all or model.repeats_itself)

    def may_continue(self, stream: Stream, *, can_wait: bool = False) -> bool:
        way = self._way(stream, has_diverged=True)
        if way and way is not Way.AS_PROMPT:
            has_pod = (can_wait and self._awaited_s[way] > 0) or can_restore(stream.pool.cluster_state, way)
            return stream.engine_failures <= _MAX_FAILED_RESTORES and has_pod
        return way is Way.AS_PROMPT

    def continues_at_once(self, stream: Stream) -> bool:
        return self._way(stream) is not None and self.may_continue(stream)


RECOVERY_RULES = {Recovery.CONTINUE: RecoveryRules, Recovery.REGENERATE: RegenerateRules}
