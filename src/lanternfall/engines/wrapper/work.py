"""What a wrapped engine has been given, and how loaded the fleet's cost model says that makes it.

The engine owns its lanes and memory, and tells us little about them. So these figures only rank it, and keep
its queue short; the engine itself is what never exceeds its memory.
"""

import asyncio
from dataclasses import dataclass, field

from lanternfall.model.blocks import TOKEN_BYTES
from lanternfall.model.cost import Profile
from lanternfall.model.messages.engines import Prefilled
from lanternfall.model.messages.serving import Granted, Offer, Shortage, Urgency
from lanternfall.model.messages.status import Load
from lanternfall.model.node import Member
from lanternfall.model.objectives import Objectives
from lanternfall.model.token_rows import GOES_ON
from lanternfall.pod.admission import DECODE_LIMIT

_SMOOTHING = 0.2
_SLOWEST_PACE = 20.0


@dataclass(slots=True, eq=False)
class Job:
    """One attempt at this pod: a prefill for another, or a reply."""

    offer: Offer
    asker: str
    attempt: int  # This and `asker` change when a client resumes through another scheduler.
    expires_s: float
    prefill_s: float = 0.0  # Modelled work that the engine has yet to finish.
    grant: Granted | None = None  # Until it has been sent.
    supplier: str | None = None  # The pod that prefills for it, until that is done.
    prefilled: asyncio.Future[Prefilled] = field(default_factory=asyncio.Future)
    reply: bytes = b""  # From its first token, whoever made that.
    sent_bytes: int = 0
    end: int = GOES_ON
    task: asyncio.Task[None] | None = None

    @property
    def position(self) -> int:
        return len(self.reply) // TOKEN_BYTES


class Work:
    def __init__(self, profile: Profile, objectives: Objectives) -> None:
        self.by_attempt: dict[int, Job] = {}
        self.pace = 1.0  # Measured time over modelled time.
        self._profile, self._objectives = profile, objectives

    def quote_s(self, prefill_s: float) -> float:
        """Until a prefill of that much work would be done."""
        lanes, running = self._profile.lanes, self._prefills_s()
        return self.pace * (prefill_s + (sum(running) / lanes if len(running) >= lanes else 0.0))

    def queued_s(self) -> float:
        """How long all the prefills that it has been given should take, one after another."""
        return self.pace * sum(self._prefills_s())

    def shortage(self, offer: Offer, prefill_s: float) -> Shortage | None:
        decode_fill, memory_fill = self._fills(offer)
        limit = DECODE_LIMIT[offer.urgency]
        if offer.reply and decode_fill > limit:
            return Shortage.DECODE
        if memory_fill > limit:  # It may pass 1: the engine guards its own memory, and this is an estimate.
            return Shortage.MEMORY
        is_late = prefill_s > 0 and self.quote_s(prefill_s) > offer.due_in_s
        return Shortage.PREFILL if is_late and offer.urgency > Urgency.MOVE else None

    def note_prefill(self, quoted_s: float, took_s: float) -> None:
        measured = self.pace * took_s / max(quoted_s, 1e-3)
        self.pace += _SMOOTHING * (min(max(measured, 1.0), _SLOWEST_PACE) - self.pace)

    def forgive(self) -> None:
        """Each second. A pod that looks slow is sent nothing, and so would never show that it has recovered."""
        self.pace += _SMOOTHING * (1 - self.pace)

    def load(self, me: Member, *, is_open: bool, hands_off: bool) -> Load:
        lanes, prefills_s = self._profile.lanes, self._prefills_s()
        streams = [job.offer.context_tokens for job in self.by_attempt.values() if job.offer.reply]
        decode_fill, memory_fill = self._fills()
        return Load(
            pod=me.name,
            incarnation=me.incarnation,
            decodes=me.role == "decode",
            open=is_open,
            prefill_lanes=lanes,
            busy_lanes=min(len(prefills_s), lanes),
            next_lane_s=0.0,
            queued_s=self.quote_s(0.0) / self.pace * lanes,
            decode_fill=decode_fill,
            memory_fill=memory_fill,
            pace=self.pace,
            waiting=max(len(prefills_s) - lanes, 0),
            queued_tokens=int(sum(prefills_s[lanes:]) / self._profile.work_s(1, 0)),
            streams=len(streams),
            context_tokens=sum(streams),
            transfers=False,
            hands_off=hands_off,
        )

    def _prefills_s(self) -> list[float]:
        return [job.prefill_s for job in self.by_attempt.values() if job.prefill_s]

    def _fills(self, *more: Offer) -> tuple[float, float]:
        """The shares of its lanes and its memory that are spoken for."""
        profile, offers = self._profile, [*(job.offer for job in self.by_attempt.values()), *more]
        streams = [offer.context_tokens for offer in offers if offer.reply]
        held_bytes = sum([offer.context_tokens for offer in offers]) * profile.kv_bytes_per_token
        lanes = profile.decode_load_s(len(streams), sum(streams)) / self._objectives.decode_room_s(profile)
        return lanes / profile.lanes, held_bytes / profile.memory_bytes
