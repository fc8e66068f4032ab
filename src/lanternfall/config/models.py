"""A model that a fleet serves."""

from enum import IntEnum

from msgspec import Struct

from lanternfall.config.cost_model import Profile


class Recovery(IntEnum):
    """What becomes of a reply whose KV cache is lost, which depends on the model's engines."""

    # Every engine makes the same reply to a request, so a new attempt takes the delivered tokens as its context.
    CONTINUE = 0
    # An engine may make another reply, so a new attempt begins at the first token and must repeat what was
    # delivered. Only plain sampling with no seed may be continued.
    REGENERATE = 1


class ModelSpec(Struct, frozen=True, kw_only=True):
    """All that the fleet file says of one model."""

    name: str
    profile: Profile  # Its latency limits are stated in this profile's prefill time.
    recovery: Recovery
    tokenizer: str | None  # The path of a tokenizer.json.
    chat_template: str | None  # The path of a Jinja template.
    adapters: tuple[str, ...]  # The LoRA adapters that clients may name.
    parses_reasoning: bool  # Whether its engines are said to run with a reasoning parser.
    # Its identity, as far as that is declared. Engines must match the digests, and each other.
    revision: str = ""
    config_sha256: str = ""
    weights_sha256: str = ""

    @property
    def declaration(self) -> tuple[str, ...]:
        """Returns what is declared of its identity, which is empty if nothing is."""
        declared = self.revision, self.config_sha256, self.weights_sha256
        return declared if any(declared) else ()
