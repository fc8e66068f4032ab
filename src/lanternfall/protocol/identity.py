"""Which model a pod serves, in the few bytes that each of its reports can spare."""

from msgspec import Struct

from lanternfall.protocol.sampling import SamplingDefaults


class Identity(Struct, frozen=True, array_like=True, gc=False):
    """Names one set of weights and configuration. No stream or KV cache passes between two."""

    id: int
    # If pods give one model different identities, as after the store was lost, the highest is the fleet's.
    rank: tuple[int, int, int]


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

    def id_with(self, adapter: str) -> int:
        """Returns the identity of replies that are made with that adapter, or with none. 0 if it is unknown."""
        if not adapter:
            return self.identity.id
        return self.identity.id ^ self.adapters[adapter].id if adapter in self.adapters else 0
