"""The cache hits that requests really had, from what the engines computed and not from what any node said."""

from collections import defaultdict
from collections.abc import Callable
from typing import Any

from lanternfall.engine.simulated.engine import SimulatedEngine, SimulatedSequence
from lanternfall.protocol.serving import DeclineReason, Offer


class TrueHits:
    def __init__(self) -> None:
        self.by_request: defaultdict[str, set[int]] = defaultdict(set)  # Of each attempt that came to decode.
        # By attempt, on the pods behind the decode pod. An offer that is repeated may make several.
        self._prefills: defaultdict[int, list[SimulatedSequence]] = defaultdict(list)

    def watch(self, engine: SimulatedEngine) -> None:
        opens, decodes = engine.open, engine.decode

        def open_and_note(offer: Offer, *, prefix_is_used: bool) -> SimulatedSequence:
            sequence = opens(offer, prefix_is_used=prefix_is_used)
            if offer.route and offer.route[0].computes and not offer.reply:
                self._prefills[offer.attempt].append(sequence)
            return sequence

        def note_and_decode(
            sequence: SimulatedSequence, owner: int, ahead: bytes, ahead_kv: bytes, then: Callable[..., Any]
        ) -> DeclineReason | None:
            self._note(sequence)
            return decodes(sequence, owner, ahead, ahead_kv, then)

        engine.open, engine.decode = open_and_note, note_and_decode  # type: ignore[method-assign, assignment]

    def _note(self, sequence: SimulatedSequence) -> None:
        assert sequence.reply is not None
        behind = [each.prefilled_tokens for each in self._prefills.get(sequence.attempt, ())]
        for tokens in [0] if sequence.prefilled_tokens or not behind else behind:
            hit_tokens = sequence.context_tokens - sequence.prefilled_tokens - tokens
            self.by_request[sequence.reply.request_id].add(max(hit_tokens, 0))
