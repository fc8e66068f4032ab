"""What a scheduler knows of each model's identity.

Pods check their own engines against the store's record, so a scheduler only has to hear the result. Pods can
disagree for a short while, after that record was lost or replaced. The identity with the highest rank then stands.
"""

from collections import defaultdict

from msgspec.structs import replace

from lanternfall.protocol.control import Load
from lanternfall.protocol.identity import MIXED_BLOCKS, ServedModel
from lanternfall.protocol.request import Request

_OUTRANKED = "its engine was checked against another record of the model than the fleet now has"


class ServedModels:
    def __init__(self) -> None:
        self.named: dict[str, ServedModel] = {}  # Each has every adapter that any of its pods has had.
        self._block_tokens = defaultdict[str, dict[str, int]](dict)  # By model and pod.

    def judge(self, load: Load) -> Load:
        """Learns from a report, and returns it without whatever has another identity than the fleet's."""
        if (model := load.model) is None:
            return load
        sizes = self._block_tokens[model.name]
        if model == (known := self.named.setdefault(model.name, model)):
            sizes[load.pod] = model.block_tokens
            return load
        if model.identity.rank > known.identity.rank:
            sizes.clear()
            known = (
                replace(model, adapters=known.adapters) if model.identity.id == known.identity.id else model
            )
        if model.identity.id != known.identity.id:
            return replace(load, open=False, fault=load.fault or _OUTRANKED, window_tokens=0)
        block_tokens = known.block_tokens
        if sizes.get(load.pod) != model.block_tokens:
            sizes[load.pod] = model.block_tokens
            block_tokens = model.block_tokens if len(set(sizes.values())) == 1 else MIXED_BLOCKS
        adapters = known.adapters | {
            name: identity
            for name, identity in model.adapters.items()
            if identity.rank >= known.adapters.get(name, identity).rank
        }
        repeats_itself = (
            known.repeats_itself and model.repeats_itself
        )  # Any of its engines may have made a reply.
        self.named[model.name] = replace(
            known,
            adapters=adapters,
            repeats_itself=repeats_itself,
            added_tokens=model.added_tokens or known.added_tokens,
            parses_every_chat=model.parses_every_chat or known.parses_every_chat,
            abilities=model.abilities | known.abilities,  # Some of its engines have them.
            ignores_other_fields=model.ignores_other_fields and known.ignores_other_fields,
            needs_messages=model.needs_messages or known.needs_messages,
            block_tokens=block_tokens,
        )
        own = {
            name: identity for name, identity in model.adapters.items() if identity.id == adapters[name].id
        }
        return load if len(own) == len(model.adapters) else replace(load, model=replace(model, adapters=own))

    def bind(self, request: Request, window_tokens: int, *, has_begun: bool) -> None:
        """Sets the identity and the window that a request is offered under. A reply keeps those it began with."""
        if model := self.named.get(request.model):
            is_bound = has_begun or request.resume
            if not (is_bound and request.identity):
                request.identity = model.id_with(request.adapter)
            if not (is_bound and request.window_tokens):
                request.window_tokens = window_tokens
