"""Takes the logprobs that an engine repeats to the last bit, which show smaller changes than a fingerprint does.
With them goes its reply to an image, whose handling no logprob of a text shows.

An engine's rounding depends on its batch, and under a steady load it can repeat an answer that it would not give
alone. So an answer that two engines share shows that they are alike whenever it was taken. But an answer shows that
they differ only if each engine's own counts say that it did nothing else meanwhile.
"""

import time
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from lanternfall.engine.remote.backend import Backend
from lanternfall.engine.remote.evidence import Evidence, ExactProbe

RETAKE_S = 10.0  # The least time between two tries at one start of an engine.
_TRIES = 3  # An engine that looks idle may still be sent a short request, such as another pod's probe.


class _Taken(NamedTuple):
    logprobs: tuple[float, ...] = ()  # Empty if it did not repeat them.
    was_alone: bool = False
    probes: dict[str, ExactProbe] | None = None
    at_s: float = -inf


class ExactAnswers:
    """Those of one start of an engine, by adapter, and by `BASE` for its base model."""

    def __init__(self, backend: Backend) -> None:
        self._backend = backend
        self._taken: dict[str, _Taken] = {}

    def repeated(self, name: str) -> tuple[float, ...]:
        """Returns what it repeated, whether or not it was busy."""
        return self._taken.get(name, _Taken()).logprobs

    def added_to(self, shown: Evidence, name: str) -> Evidence:
        """Adds what it repeated while it was known to have no other request."""
        taken = self._taken[name] if self.was_alone(name) else _Taken()
        return replace(shown, exact_logprobs=taken.logprobs, exact_probes=taken.probes or {})

    def was_alone(self, name: str) -> bool:
        return self._taken.get(name, _Taken()).was_alone

    async def take(self, name: str, *, even_if_busy: bool, is_in_doubt: bool) -> None:
        """Does nothing once they have been taken alone, unless they differ from the fleet's."""
        taken, client = self._taken.get(name, _Taken()), self._backend.client
        if (taken.was_alone and not is_in_doubt) or time.monotonic() - taken.at_s < RETAKE_S:
            return
        for _ in range(_TRIES):
            is_idle = (await self._backend.progress()).seems_idle
            if not (is_idle or (even_if_busy and not self.repeated(name))):
                return
            async with client.kept_clear():
                before, posts = await self._backend.progress(), client.answered_posts
                logprobs = await self._backend.exact_answers(name)
                wants_probes = logprobs and before.seems_idle and not name
                probes, probed_tokens = await self._backend.exact_probes() if wants_probes else ({}, 0)
                after = await self._backend.progress()
            # Whatever shared a step with those calls has made a token, or is still there.
            made_tokens = (after.made_tokens or 0) - (before.made_tokens or 0) - probed_tokens
            was_alone = (
                before.seems_idle and after.seems_idle and made_tokens <= client.answered_posts - posts
            )
            if was_alone or (logprobs and not taken.was_alone):
                taken = _Taken(logprobs, was_alone, probes)
            self._taken[name] = taken._replace(at_s=time.monotonic())
            if was_alone:
                return
