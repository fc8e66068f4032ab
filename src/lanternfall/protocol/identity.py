"""What is known of the model that an engine serves, and whether two engines serve the same one."""

from msgspec import Struct

from lanternfall.protocol.sampling import SamplingDefaults

# Of a logprob, on average. Float32 stays far below the least. Unrelated weights differ by over 1.
LEAST_NOISE, MOST_NOISE, _NOISES_ALLOWED = 1e-4, 0.075, 4


class EngineModel(Struct, frozen=True, array_like=True, gc=False):
    """What is known of the model that a real engine serves."""

    source: str  # The folder or name that the engine was started with.
    logprobs: tuple[float, ...]  # Of fixed tokens after fixed prompts, if the engine gives them.
    defaults: SamplingDefaults | None  # If the engine shows them.
    age_s: float = 0.0  # How long the fleet is known to have served it.
    noise: float = MOST_NOISE  # How far the engine's own rounding moves a logprob.
    adapters: "dict[str, EngineModel]" = {}  # By name. An offer has only the one that it needs.
    samples_plainly: bool = False  # It does not show its `defaults`, but was seen to have plain ones.
    long_logprobs: tuple[float, ...] = ()  # After long prompts, if those fit its window.
    long_noise: float = 0.0  # The same as `noise`, for those.
    sliding_window: str = ""  # As its metrics show it, if they do.

    @property
    def repeats_itself(self) -> bool:
        return self.noise <= LEAST_NOISE

    def difference_from(self, wanted: "EngineModel") -> str:
        """Empty if they seem to be the same model, whatever their adapters."""
        if self.source != wanted.source:
            return f"it was started with {self.source}, and not {wanted.source}"
        if _differ(self.logprobs, wanted.logprobs, max(min(self.noise, wanted.noise), LEAST_NOISE)):
            return f"its copy of {self.source} has other weights, or another precision"
        if self.sliding_window and wanted.sliding_window and self.sliding_window != wanted.sliding_window:
            return f"its sliding window is {self.sliding_window}, and not {wanted.sliding_window}"
        if _differ(self.long_logprobs, wanted.long_logprobs, max(self.long_noise, wanted.long_noise)):
            return "it answers long prompts differently, as with other RoPE scaling"
        if self.defaults and wanted.defaults and self.defaults != wanted.defaults:
            return "it has other defaults for sampling"
        return ""


def _differ(logprobs: tuple[float, ...], wanted: tuple[float, ...], noise: float) -> bool:
    """Another model moves nearly all logprobs. Rounding moves some as far, by sending a token to another expert."""
    gaps = sorted([abs(one - other) for one, other in zip(logprobs, wanted, strict=False)])
    return bool(gaps) and gaps[len(gaps) // 4] > _NOISES_ALLOWED * noise
