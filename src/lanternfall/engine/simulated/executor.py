"""The simulated hardware: how long iterations and copies take, and which tokens they make.

A fleet makes millions of tokens a second, so nothing here has a timer for each step. Time follows from the cost
model as a rate, and the tokens of all streams are computed together when they are due to be sent.
"""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from operator import attrgetter

import numpy as np

from lanternfall.config.cost_model import Profile
from lanternfall.native import decoding
from lanternfall.native.decoding import ATTEMPT, CONTEXT, OWNER, ROOM, Endings, Frames
from lanternfall.protocol.node import NodeIO
from lanternfall.protocol.reference import MASK, Tokens, mix, stops_naturally, term
from lanternfall.protocol.serving import Reply
from lanternfall.protocol.tokens import AT_LENGTH, GOES_ON, LAYER_GROUPS, STOPPED, grown

EARLIER_LAYERS = 1 - 1 / LAYER_GROUPS  # The share of a chunk's layers that are made before its end.
_MAX_GAPS = 32


@dataclass(slots=True, eq=False)
class Iteration:
    on_done: Callable[[], None]
    ends_s: float


class Lanes:
    """A simulated engine's time: how long each iteration takes, given what its lanes are asked to do.

    Streams are spread over the lanes that are not prefilling. Those lanes step together, at the speed of the
    fullest, and `steps` counts their steps as a real number, so that nothing needs a timer for each step. A
    prefill runs alone on a lane, or is mixed into a decode step and lengthens it. While every lane prefills
    alone, decode stands still.
    """

    def __init__(self, io: NodeIO, profile: Profile) -> None:
        self.io, self.profile = io, profile
        self.streams = 0
        self.context_tokens = 0
        self.slowdown = 1.0
        self.step_s = profile.step_s(0, 0)
        self._alone: list[Iteration] = []
        self._mixed: Iteration | None = None
        self._mixed_s = 0.0  # What the mixed prefill adds to each step that it spans.
        self._steps = 0.0
        self._steps_at_s = self._stalled_until_s = io.now_s()

    def steps(self) -> float:
        now_s = self.io.now_s()
        if self._mixed_s and self._mixed and self._mixed.ends_s < now_s:
            # An engine is a process of its own. Its steps are short again, however late the agent hears of that.
            self._steps += (self._mixed.ends_s - self._steps_at_s) / self.step_s
            self._steps_at_s, self._mixed_s = self._mixed.ends_s, 0.0
            self._retime()
        if now_s > (since_s := max(self._steps_at_s, self._stalled_until_s)):
            self._steps += (now_s - since_s) / self.step_s
        self._steps_at_s = now_s
        return self._steps

    def step_ending_after(self, earliest_s: float) -> int:
        """The first step that begins after now, and ends no earlier than that."""
        steps, now_s = self.steps(), max(self._steps_at_s, self._stalled_until_s)
        return math.ceil(steps + max((earliest_s - now_s) / self.step_s, 1.0) - 1e-9)

    def end_of(self, step: int) -> float:
        """When that step will end, if nothing changes."""
        return (step - self.steps()) * self.step_s + max(self._steps_at_s, self._stalled_until_s)

    def add_decode(self, streams: int, context_tokens: int) -> None:
        """Adds to the decode batch. Either number may be negative."""
        self.steps()
        self.streams += streams
        self.context_tokens += context_tokens
        self._retime()

    def run(self, work_s: float, wait_s: float, on_done: Callable[[], None], *, mixed: bool) -> float:
        """Starts an iteration, in which the lane also waits `wait_s` for KV cache. Returns when it will end."""
        steps, now_s = self.steps(), self._steps_at_s
        if mixed:
            assert self._mixed is None
            spanned_steps = 1 + -steps % 1  # The step under way is finished first.
            self._mixed_s = (work_s + wait_s) / spanned_steps
            modelled_s = spanned_steps * self._modelled_step_s()
        else:
            assert len(self._alone) < self.profile.lanes
            modelled_s = self.profile.prefill_a_ms / 1000 + work_s + wait_s
        iteration = Iteration(on_done, now_s + modelled_s * self.slowdown)
        if mixed:
            self._mixed = iteration
        else:
            self._alone.append(iteration)
        self.io.call_at(iteration.ends_s, self._finish, iteration, iteration.ends_s)
        self._retime()
        return iteration.ends_s

    def set_slowdown(self, factor: float) -> None:
        self.steps()
        now_s = self.io.now_s()
        for iteration in [*self._alone, self._mixed]:
            if iteration and iteration.ends_s > now_s:  # The others ended during a pause.
                iteration.ends_s = now_s + (iteration.ends_s - now_s) * factor / self.slowdown
                self.io.call_at(iteration.ends_s, self._finish, iteration, iteration.ends_s)
        self.slowdown = factor
        self._retime()

    def _finish(self, iteration: Iteration, ends_s: float) -> None:
        if iteration.ends_s != ends_s:
            return
        self.steps()
        iteration.ends_s = math.nan  # So that no second timer can finish it again.
        if iteration is self._mixed:
            self._mixed, self._mixed_s = None, 0.0
        else:
            self._alone.remove(iteration)
        self._retime()
        iteration.on_done()

    def _retime(self) -> None:
        self.step_s = self._modelled_step_s() * self.slowdown
        is_stalled = len(self._alone) >= self.profile.lanes
        self._stalled_until_s = min([each.ends_s for each in self._alone]) if is_stalled else 0.0

    def _modelled_step_s(self) -> float:
        profile, streams = self.profile, self.streams
        fullest_s = 0.0
        if streams:
            lanes = max(profile.lanes - len(self._alone), 1)
            fullest_s = profile.decode_load_s(streams, self.context_tokens) * -(-streams // lanes) / streams
        return profile.decode_d_ms / 1000 + fullest_s + self._mixed_s


class DecodeBatch:
    """The simulated engine's tokens: the state of every decoding stream, stepped together by `native.decoding`.

    Tokens are made when they are sent, several steps at a time. Nothing here knows any prompt, and nothing
    outside learns when a reply will stop until it does.
    """

    def __init__(self, alphabet: Tokens) -> None:
        self._alphabet = np.ascontiguousarray(alphabet, np.uint32)
        self._table = np.zeros((0, decoding.COLUMNS), np.int64)
        self._replies: list[bytearray] = []  # By slot.
        self._free: list[int] = []

    def first_token(self, state: int, context_tokens: int, made: int, reply: Reply) -> tuple[int, int, int]:
        """One step for a stream that is joining: its token, whether that ends the reply, and its new state."""
        draw = mix(state)
        token = self._alphabet.item(draw % len(self._alphabet))
        last, ending, natural = _ending_of(reply)
        end = ending if made + 1 >= last else STOPPED if natural and stops_naturally(draw) else GOES_ON
        return token, end, state + term(token, context_tokens) & MASK

    def add(
        self, attempt: int, owner: int, state: int, context_tokens: int, made: bytes, reply: Reply, step: int
    ) -> int:
        """Returns the stream's slot. It makes nothing more until it is given room."""
        if not self._free:
            self._grow()
        slot = self._free.pop()
        signed_state = state - (state >> 63 << 64)
        self._table[slot] = (
            attempt,
            owner,
            context_tokens,
            len(made) // 4,
            *_ending_of(reply),
            step,
            0,
            signed_state,
        )
        self._replies[slot] += made
        return slot

    def remove(self, slot: int) -> None:
        self._table[slot, OWNER] = 0
        self._replies[slot].clear()
        self._free.append(slot)

    def reassign(self, slot: int, attempt: int, owner: int) -> None:
        self._table[slot, ATTEMPT], self._table[slot, OWNER] = attempt, owner

    def set_room(self, slot: int, context_tokens: int) -> None:
        self._table[slot, ROOM] = context_tokens

    def context_tokens(self, slot: int) -> int:
        return self._table.item(slot, CONTEXT)

    def reply(self, slot: int) -> bytes:
        return bytes(self._replies[slot])

    def short_of_room(self) -> list[int]:
        return decoding.short_of_room(self._table)

    def step_to(self, step: int) -> tuple[Frames, int, Endings]:
        return decoding.step_to(self._table, self._replies, self._alphabet, step)

    def step_some_to(self, slots: list[int], step: int) -> tuple[Frames, int, Endings]:
        table, replies = self._table[slots], [self._replies[slot] for slot in slots]
        frames, made_tokens, endings = decoding.step_to(table, replies, self._alphabet, step)
        self._table[slots] = table
        return frames, made_tokens, [(slots[index], end) for index, end in endings]

    def _grow(self) -> None:
        old = len(self._table)
        new = max(old + old // 2, 16)
        self._table = grown(self._table, new)
        self._replies += [bytearray() for _ in range(old, new)]
        self._free += range(new - 1, old - 1, -1)


def _ending_of(reply: Reply) -> tuple[int, int, bool]:
    """The reply's greatest length, how it ends there, and whether it may stop sooner."""
    if 0 < reply.sim_output_tokens < reply.max_tokens:
        return reply.sim_output_tokens, STOPPED, False
    return reply.max_tokens, AT_LENGTH, not (reply.ignore_eos or reply.sim_output_tokens)


class IdleGaps:
    """The times at which a channel lately stood idle.

    A chunk's layers leave as they are made, but are accounted for together, after the last. The earlier ones then
    take the time that was free meanwhile, and no other chunk can have it again.
    """

    def __init__(self) -> None:
        self._gaps: deque[tuple[float, float]] = deque(maxlen=_MAX_GAPS)

    def left_s(self, own_s: float, free_s: float, now_s: float, streamed_s: float) -> float:
        """Returns how much of a transfer has still to cross. The channel was busy until `free_s`."""
        gaps, since_s, last_s = self._gaps, now_s - streamed_s, own_s * (1 - EARLIER_LAYERS)
        if free_s < now_s:
            gaps.append((free_s, now_s))
        while own_s > last_s and gaps and gaps[-1][1] > since_s:
            start_s, end_s = gaps.pop()
            room_s = end_s - max(start_s, since_s)
            if room_s > own_s - last_s:
                gaps.append((start_s, end_s - (own_s - last_s)))
                return last_s
            own_s -= room_s
            if start_s < since_s:
                gaps.append((start_s, since_s))
        return own_s


@dataclass(slots=True)
class CopyChannel:
    """One direction of a pod's fabric or host link, on which transfers take turns.

    That is so wherever one party issues the transfers, as a sender or the host link's driver does.
    """

    bytes_per_s: float
    free_s: float = 0.0
    gaps: IdleGaps = field(default_factory=IdleGaps)

    def carry(self, size_bytes: float, start_s: float, streamed_s: float = 0.0) -> float:
        """When a transfer that is ready at `start_s` will be through."""
        left_s = self.gaps.left_s(size_bytes / self.bytes_per_s, self.free_s, start_s, streamed_s)
        self.free_s = max(self.free_s, start_s) + left_s
        return self.free_s


@dataclass(slots=True)
class Copy:
    ends_s: float  # It moves later whenever another transfer joins.


@dataclass(slots=True)
class SharedCopyChannel:
    """A channel that many senders use at once. The network interleaves them, so each gets an equal share."""

    bytes_per_s: float
    transfers: list[Copy] = field(default_factory=list)  # Soonest to end first.
    busy_s: float = 0.0  # Its total busy time.
    gaps: IdleGaps = field(default_factory=IdleGaps)

    def carry(self, size_bytes: float, now_s: float, streamed_s: float = 0.0) -> Copy:
        """Two transfers share the channel until the shorter is done, so each delays the other by that much."""
        self.busy_s += (whole_s := size_bytes / self.bytes_per_s)
        own_s = self.gaps.left_s(
            whole_s, self.transfers[-1].ends_s if self.transfers else 0.0, now_s, streamed_s
        )
        others = [each for each in self.transfers if each.ends_s > now_s]
        transfer, left_s, since_s = Copy(now_s + own_s), 0.0, now_s
        for index, other in enumerate(others):
            left_s += (other.ends_s - since_s) / (len(others) - index)
            since_s = other.ends_s
            other.ends_s += min(left_s, own_s)
            transfer.ends_s += min(left_s, own_s)
        self.transfers = sorted([*others, transfer], key=attrgetter("ends_s"))
        return transfer
