"""The models that a fleet serves."""

from hashlib import sha256
from typing import Annotated, Literal

from msgspec import Meta, Struct, field

from lanternfall.config.abilities import Abilities
from lanternfall.config.cost_model import (
    DEFAULT_CONTEXT_TOKENS,
    MAX_CONTEXT_TOKENS,
    NotNegative,
    Positive,
    Profile,
)
from lanternfall.config.fields import Name, Sha256, Size
from lanternfall.config.objectives import Objectives

DEFAULT_MODEL = "lanternfall"
DEFAULT_PROFILE = "default"
MAX_MODELS = 256
_FIRST_POOL_PODS = 4

ModelName = Annotated[str, Meta(pattern=r"\A[^\x00-\x1f\x7f]{1,256}\Z")]
# For each name that clients use: the models or adapters that it stands for, each with its weight.
Aliases = dict[ModelName, dict[str, NotNegative]]
Inputs = tuple[Literal["text", "image"], ...]


class Model(Struct, frozen=True, kw_only=True):
    """One of a fleet file's `models`."""

    name: ModelName
    # Its identity, as far as that is declared. Engines must match the digests, and each other.
    revision: str = ""
    # Both digests. Gain: an engine with other files is refused, even the first to join. Why off: they must be
    # worked out for each revision, and pods must be able to read the files. Turn on: in any real deployment. See
    # journal/a-declared-identity.md.
    config_sha256: Sha256 = ""
    weights_sha256: Sha256 = ""
    tokenizer: str | None = None  # The path of a tokenizer.json.
    chat_template: str | None = None  # The path of a Jinja template.
    adapters: tuple[str, ...] = ()  # The LoRA adapters that clients may name.
    engines_parse_reasoning: bool = False  # Whether its engines are said to run with a reasoning parser.
    # `image`. Gain: its chats may have images, and bodies 32 MiB. Why off: its engines must have a vision model and
    # `--enable-scale-out`. Turn on: for such a model. See journal/images-in-chat.md.
    inputs: Inputs = ("text",)
    # The profile of every pod that runs it. With the default one, each region's own profiles apply.
    profile_name: str = field(default=DEFAULT_PROFILE, name="profile")
    # The most tokens in a prompt and its reply. By default, 128,000 on simulated pods, or else the engines' window.
    max_context_tokens: Annotated[int, Meta(ge=16, le=MAX_CONTEXT_TOKENS)] | None = None
    share: Positive = 1.0  # Its weight when the simulated pods that a fleet starts with are dealt out.
    # Gain: its first requests wait for no change of model; not measured. Why off: the pods idle while it has no
    # traffic. Turn on: for a rare model that must answer at once, or before an alias moves to it. See
    # journal/switches-that-are-off.md.
    min_pods: Size = 0  # The fewest pods that the controller leaves it, even with no traffic.
    regions: tuple[Name, ...] = ()  # The only ones in which it runs. By default, all.

    def may_run_in(self, region: str) -> bool:
        return not self.regions or region in self.regions

    @property
    def declaration(self) -> tuple[str, ...]:
        """Returns what is declared of its identity, which is empty if nothing is."""
        declared = self.revision, self.config_sha256, self.weights_sha256
        return declared if any(declared) else ()


# A fleet with one model may give these keys of `Model` at its top level, beside `model`.
TOP_LEVEL_KEYS = (
    "revision",
    "config_sha256",
    "weights_sha256",
    "tokenizer",
    "chat_template",
    "adapters",
    "engines_parse_reasoning",
    "inputs",
)


class ModelSpec(Model, frozen=True, kw_only=True):
    """A model, with all that follows from the rest of its fleet."""

    # Its latency limits are stated in this profile's prefill time.
    profile: Profile = field(name="cost_profile")
    abilities: Abilities
    salt: int  # The reference state of an empty context, which makes each simulated model's replies its own.

    @property
    def window_tokens(self) -> int:
        """The most tokens in a prompt and its reply. Real engines may report a smaller window."""
        default_tokens = MAX_CONTEXT_TOKENS if self.abilities.reports_limits else DEFAULT_CONTEXT_TOKENS
        return self.max_context_tokens or default_tokens

    def admission_wait_s(self, objectives: Objectives) -> float:
        """How long a request may wait for a pod."""
        wait_ms = objectives.admission_wait_ms
        return self.abilities.admission_wait_s if wait_ms is None else wait_ms / 1000


class Lineage(Struct, frozen=True, kw_only=True):
    """What a running cluster keeps through every change of its models. Nodes of two lineages never speak."""

    model_digest: str  # Of the fleet that it began with.
    frame_digest: str  # Of the keys that no change of models may touch.
    founder: str  # The model that it began with, if that was its only one.


def first_deal(models: list[ModelSpec], pods: int, regions: int) -> list[ModelSpec]:
    """Returns a model for each of so many pods, which are in order of region.

    Each model gets two, and the rest go by share. A model's pods come in runs that are spread along the list, so
    that a small model starts in a few regions and a large one in all.
    """
    counts = [0] * len(models)
    for _ in range(pods):
        counts[min((min(n, 2), n / models[i].share, i) for i, n in enumerate(counts))[-1]] += 1
    places = []
    for index, count in enumerate(counts):
        runs = min(max(count // _FIRST_POOL_PODS, 2), regions, count)
        places += [((n % runs + (index + 0.5) / len(models)) / runs, index) for n in range(count)]
    return [models[index] for _, index in sorted(places)]


def salt_of(name: str, first_model: str) -> int:
    return 0 if name == first_model else int.from_bytes(sha256(name.encode()).digest()[:8], "little")
