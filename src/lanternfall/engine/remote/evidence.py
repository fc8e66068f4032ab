"""What an engine has shown of a model or an adapter, and whether two engines have shown the same one."""

from msgspec import Struct
from msgspec.structs import replace

from lanternfall.protocol.sampling import SamplingDefaults

# Of a logprob, on average. Float32 stays far below the least. Unrelated weights differ by over 1.
LEAST_NOISE = 1e-4
MOST_NOISE = 0.075
_NOISES_ALLOWED = 4
NONE = "none"
OTHER_FLAGS = "set of other flags"  # Only an engine whose settings are all known has this trait.
OTHER_BITS = (
    "it repeats its own answers to the last bit but not the fleet's, and its files and flags are not known to be "
    "the fleet's. If only its hardware, parallelism or release differs, add `trust=1` to its URL"
)


def listing(digests: dict[str, str]) -> str:
    """Returns the value of a trait that stands for an open set of things, such as variables."""
    return " ".join([f"{name}#{digests[name][:12]}" for name in sorted(digests)]) or NONE


class ExactProbe(Struct, frozen=True):
    """Digests of a chat's prompt and of its reply. A template may put the date in that prompt."""

    prompt: str
    reply: str


class ReplyLimits(Struct, frozen=True):
    """Where an engine ends a reply. A limit of its own shows only if it is below what its window leaves."""

    room_tokens: int
    most_tokens: int  # Whatever the request asks for.
    default_tokens: int  # If it asks for no limit.

    def within(self, other: "ReplyLimits") -> tuple[int, int]:
        return min(self.most_tokens, other.room_tokens), min(self.default_tokens, other.room_tokens)


class Evidence(Struct, frozen=True, kw_only=True):
    """Whatever the engine or its files did not show is empty. This is stored, in an `IdentityRecord`."""

    source: str  # The folder or name that the engine was started with.
    config_sha256: str = ""  # As in `model_files`, like the next.
    weights_sha256: str = ""
    logprobs: tuple[float, ...] = ()  # Of fixed tokens after fixed short prompts.
    noise: float = MOST_NOISE  # How far the engine's own rounding moves a logprob.
    long_logprobs: tuple[float, ...] = ()  # After long prompts, if those fit its window.
    long_noise: float = 0.0  # The same as `noise`, for those.
    sliding_window: str = ""
    defaults: SamplingDefaults | None = None
    samples_plainly: bool = False  # It does not show its `defaults`, but was seen to have plain ones.
    # All else that can change a reply, by name: how it reads and parses a chat, its flags and its other files.
    # A trait that it is known to lack is `NONE`, and one that is not known is left out.
    traits: dict[str, str] = {}
    reply_limits: ReplyLimits | None = None
    exact_logprobs: tuple[float, ...] = ()  # It repeated these to the last bit, with no other request in it.
    is_proven: bool = False  # Its pod knew its files and its flags.
    exact_probes: dict[str, ExactProbe] = {}  # By what each tries. They were taken with `exact_logprobs`.

    @property
    def repeats_itself(self) -> bool:
        return self.noise <= LEAST_NOISE

    def difference_from(self, wanted: "Evidence") -> str:
        """Says how the two differ, as far as both are known. Empty if they do not."""
        if self.source != wanted.source and not (self.weights_sha256 and wanted.weights_sha256):
            return f"it was started with {self.source}, and not {wanted.source}"
        if _known_to_differ(self.weights_sha256, wanted.weights_sha256):
            return f"it has other weights: their digest is {self.weights_sha256}, and not {wanted.weights_sha256}"
        if _known_to_differ(self.config_sha256, wanted.config_sha256):
            return f"its configuration's digest is {self.config_sha256}, and not {wanted.config_sha256}"
        if _differ(self.logprobs, wanted.logprobs, max(min(self.noise, wanted.noise), LEAST_NOISE)):
            return f"its copy of {self.source} has other weights, or another precision"
        if _known_to_differ(self.sliding_window, wanted.sliding_window):
            return f"its sliding window is {self.sliding_window}, and not {wanted.sliding_window}"
        if _differ(self.long_logprobs, wanted.long_logprobs, max(self.long_noise, wanted.long_noise)):
            return "it answers long prompts differently, as with other RoPE scaling"
        if _known_to_differ(self.defaults, wanted.defaults):
            return "it has other defaults for sampling"
        own, other = self.reply_limits, wanted.reply_limits
        if own and other and own.within(other) != other.within(own):
            return "it has another limit on a reply's tokens"
        for name, value in self.traits.items():
            if _known_to_differ(value, wanted.traits.get(name)):
                return f"its {name} is {value}, and not {wanted.traits[name]}"
        # Other hardware rounds differently, which does no harm once the files and flags are known to be the same.
        are_proven = self.is_proven and wanted.is_proven
        if _known_to_differ(self.exact_logprobs, wanted.exact_logprobs):
            return "" if are_proven else OTHER_BITS
        if are_proven and OTHER_FLAGS in self.traits and OTHER_FLAGS in wanted.traits:
            return ""
        probes = [(own, wanted.exact_probes.get(name, own)) for name, own in self.exact_probes.items()]
        differs = any(one.prompt == other.prompt and one.reply != other.reply for one, other in probes)
        return OTHER_BITS if differs else ""

    def completed_by(self, shown: "Evidence") -> "Evidence":
        """Adds what only the other shows. Or two engines that differ there would both match a record."""
        limits = filter(None, (self.reply_limits, shown.reply_limits))
        long = self if self.long_logprobs or not shown.long_logprobs else shown
        # A proof and exact logprobs must be of one model, so neither is joined to the other unchecked.
        may_lend_logprobs = shown.is_proven or not self.is_proven
        may_lend_proof = self.exact_logprobs in ((), shown.exact_logprobs)
        may_lend_probes = may_lend_logprobs and may_lend_proof
        return replace(
            self,
            config_sha256=self.config_sha256 or shown.config_sha256,
            weights_sha256=self.weights_sha256 or shown.weights_sha256,
            logprobs=self.logprobs or shown.logprobs,
            long_logprobs=long.long_logprobs,
            long_noise=long.long_noise,
            sliding_window=self.sliding_window or shown.sliding_window,
            defaults=self.defaults or shown.defaults,
            traits=shown.traits | self.traits,
            reply_limits=max(limits, key=lambda each: each.room_tokens, default=None),
            exact_logprobs=self.exact_logprobs or (shown.exact_logprobs if may_lend_logprobs else ()),
            is_proven=self.is_proven or (shown.is_proven and may_lend_proof),
            exact_probes=(shown.exact_probes if may_lend_probes else {}) | self.exact_probes,
        )


def _known_to_differ(one: object, other: object) -> bool:
    return bool(one and other) and one != other


def _differ(logprobs: tuple[float, ...], wanted: tuple[float, ...], noise: float) -> bool:
    """Another model moves nearly all logprobs. Rounding moves some as far, by sending a token to another expert."""
    gaps = sorted([abs(one - other) for one, other in zip(logprobs, wanted, strict=False)])
    return bool(gaps) and gaps[len(gaps) // 4] > _NOISES_ALLOWED * noise
