"""Which model a pod serves, in the few bytes that each of its reports can spare."""

from enum import IntFlag

from msgspec import Struct

from lanternfall.protocol.sampling import SamplingDefaults
from lanternfall.protocol.tokens import BLOCK_TOKENS


class Identity(Struct, frozen=True, array_like=True, gc=False):
    """Names one set of weights and configuration. No stream or KV cache passes between two."""

    id: int
    # If pods give one model different identities, as after the store was lost, the highest is the fleet's.
    rank: tuple[int, int, int]


class EngineAbility(IntFlag):
    """What `lanternfall-vllm` adds to an engine. It is sent as a plain number, so that a release can add more."""

    CONTINUES = 1  # It takes delivered tokens as a reply's own output: see `restoring`.
    SHELF = 2  # Its KV cache can cross regions: see `engine.remote.shelf_files`.
    DOOR = 4  # Its pod's calls cost less, and its streams begin with their cache hit.
    RESAMPLES = (
        8  # In place of `CONTINUES`: it takes them, but may then make another reply than it would have.
    )


MIXED_BLOCKS = -1  # A scheduler's `block_tokens` for a model whose engines cache in different ways.


class ServedModel(Struct, frozen=True, array_like=True, gc=False):
    """A model that an engine has been shown to serve."""

    name: str
    identity: Identity
    repeats_itself: bool  # Whether it gives the same reply to a request in any batch.
    defaults: SamplingDefaults | None  # For sampling, if they are known.
    adapters: dict[str, Identity]
    is_proven: bool = False  # Its pod knows the engine's files and flags, and not only its answers.
    server: int = 0  # Names one start of the engine's server, which data-parallel ranks share. 0 if unknown.
    added_tokens: int = 0  # The `added_tokens_checksum` of the engine's tokenizer.
    parses_every_chat: bool = False  # Its tool parser is known to read even a chat with no tools.
    abilities: int = 0  # Each `EngineAbility` that its pod has seen work.
    ignores_other_fields: bool = False  # It is known to read no field of a request that we do not list.
    needs_messages: bool = False  # It does not take a passthrough chat's prompt as token ids.
    block_tokens: int = BLOCK_TOKENS  # It caches a prompt's whole blocks of this size. 0 with no cache.
    # The rest are for its operator.
    hides_hits: bool = False  # It does not say what a request found in its cache.
    rejects_chats: bool = False
    fault: str = ""  # What it keeps failing, though its pod still takes work.
    kv_layout: int = 0  # KV cache crosses regions only between engines that have the same.
    quickest_step_s: float = 0.0  # Measured on a stream that ran alone. 0 until one has.

    @property
    def ability_names(self) -> tuple[str, ...]:
        return tuple([str(each.name).lower() for each in EngineAbility if each & self.abilities])

    def restores(self, *, may_differ: bool) -> bool:
        """Whether it can restore a reply. One that may not differ must come out as if it were undisturbed."""
        return bool(self.abilities & (EngineAbility.CONTINUES | EngineAbility.RESAMPLES * may_differ))

    def id_with(self, adapter: str) -> int:
        """Returns the identity of replies that are made with that adapter, or with none. 0 if it is unknown."""
        if not adapter:
            return self.identity.id
        return self.identity.id ^ self.adapters[adapter].id if adapter in self.adapters else 0
