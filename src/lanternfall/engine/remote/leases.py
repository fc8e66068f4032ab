"""Keeps an engine from using KV cache that it may have fetched too late.

An engine keeps an exported prompt's blocks only for NIXL's lease, and then reuses them. The engine that fetches
them does not check. If it was stalled it reads whatever is there by then, and caches that as the prompt's. A
request cannot be taken back from a stalled engine, nor a block from its cache, so the pod judges afterwards: a
fetch is good only if the pod has seen it finish within the lease, as far as `lease_meter` has seen that last.

Any other spoils the engine's whole cache. So every cache salt ends with an *era*, and such a fetch starts a new
one. Nothing of the old era is ever hit again, and a request of it that has had no token yet is failed. A pod
cannot know what its predecessor left unfinished, so it starts with an era of its own.

An era begins with the model's identity, so that a cache which outlives its engine cannot pass to another model.
"""

import logging
import os
import time
from collections.abc import Callable
from typing import NamedTuple

from msgspec import Struct

from lanternfall.engine.remote.errors import EngineError
from lanternfall.protocol.tokens import BLOCK_TOKENS, reusable_blocks

log = logging.getLogger(__name__)

LEASE_S = 25.0  # The most that is counted on. vLLM's `kv_lease_duration` is 30 s by default.
_NEEDED_SHARE = 1 / 3  # With less of the lease left, computing the prompt is the smaller risk.
_ERA_BYTES = 8


class Export(Struct, frozen=True, array_like=True):
    """What one real engine's pod tells another of KV cache that it has handed over."""

    transfer_params: bytes  # JSON from one engine to the other. No pod reads it.
    end_tokens: int
    omitted: bytes  # The tokens that the offer left out. An engine needs the whole prompt, cached or not.
    hit_tokens: int | None  # How many of `end_tokens` no engine had to compute, if they all said.
    waited_s: float = 0.0  # From its pod's taking the offer to the request that made it.
    lease_s: float = 0.0  # Its engine keeps it for at least this long.
    proofs: tuple[bytes, ...] = ()  # Of the model that made it: see `IdentityCheck.proofs`.

    @property
    def was_all_cached(self) -> bool:
        """Whether its engine is known to have computed no whole block of it again."""
        return (self.hit_tokens or 0) >= reusable_blocks(self.end_tokens) * BLOCK_TOKENS


class Handoff(NamedTuple):
    """Another engine's export of a prompt."""

    transfer_params: bytes
    leased_s: float  # On this pod's monotonic clock. The lease began no earlier.
    lease_s: float  # It lasts at least this long.

    @property
    def is_worth_fetching(self) -> bool:
        return time.monotonic() < self.leased_s + (1 - _NEEDED_SHARE) * self.lease_s


class Leases:
    def __init__(self, on_new_era: Callable[[bytes], None] = lambda _: None) -> None:
        self._on_new_era = on_new_era
        self._identity = b""
        self._nonce = b""  # An engine that never fetches needs none.
        self._unfinished: dict[object, float] = {}  # When each fetch's lease ends.

    def era(self) -> bytes:
        """It needs no timer, so it is right even at the moment that a frozen pod wakes."""
        if self._unfinished and min(self._unfinished.values()) < time.monotonic():
            log.warning("a fetch of KV cache may have outlasted its lease, so the engine's cache is given up")
            self.start_era()
        return self._identity + self._nonce

    def start_era(self) -> None:
        self._nonce = os.urandom(_ERA_BYTES)
        self._unfinished.clear()
        self._on_new_era(self.era())

    def set_identity(self, identity: int) -> bool:
        """Returns whether that changed the era."""
        before, self._identity = self._identity, identity.to_bytes(_ERA_BYTES)
        if has_changed := before != self._identity:
            self._on_new_era(self.era())
        return has_changed

    def begin(self, fetch: object, handoff: Handoff) -> None:
        if (ends_s := handoff.leased_s + handoff.lease_s) < time.monotonic():
            raise EngineError("the lease on a hand-off's KV cache ended before it could be fetched")
        self._unfinished[fetch] = ends_s

    def is_unfinished(self, fetch: object) -> bool:
        return fetch in self._unfinished

    def finish(self, fetch: object, era: bytes) -> None:
        """Call at a request's first token, whether or not it fetched anything, and before using that token."""
        if self.era() != era:
            raise EngineError("it may have used KV cache that was fetched after its lease had ended")
        self._unfinished.pop(fetch, None)
