"""What an engine has shown of a model or an adapter, and whether two engines have shown the same one."""

from msgspec import Struct

from lanternfall.protocol.sampling import SamplingDefaults

# Of a logprob, on average. Float32 stays far below the least. Unrelated weights differ by over 1.
LEAST_NOISE = 1e-4
MOST_NOISE = 0.075
_NOISES_ALLOWED = 4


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
        return ""


def _known_to_differ(one: object, other: object) -> bool:
    return bool(one and other) and one != other


def _differ(logprobs: tuple[float, ...], wanted: tuple[float, ...], noise: float) -> bool:
    """Another model moves nearly all logprobs. Rounding moves some as far, by sending a token to another expert."""
    gaps = sorted([abs(one - other) for one, other in zip(logprobs, wanted, strict=False)])
    return bool(gaps) and gaps[len(gaps) // 4] > _NOISES_ALLOWED * noise
