"""How a reply's tokens are chosen, and the part of a request that only an engine reads."""

from typing import Any

from msgspec import Struct


class Passthrough(Struct, frozen=True, array_like=True, gc=False):
    """Asks for a reply as the engine writes it, through its own grammars and parsers, and not only its tokens."""

    chat: bool
    fields: bytes  # A JSON object: the part of the client's request that only the engine reads.
    choices: int  # OpenAI's `n`. They are made one after another, so that their tokens have one order.
    max_tokens: int  # Of each choice.
    # The client did not ask for a stream, so the engine is not asked for one: its streaming parsers read some
    # texts differently, and may even name another tool.
    is_whole: bool = False


_NEARLY_GREEDY = 0.01


class Sampling(Struct, frozen=True, array_like=True, gc=False):
    """How each token is chosen. `None` leaves a setting to the engine, whose default may be the model's own."""

    seed: int  # Fixed at admission, so that every attempt draws the same random numbers.
    temperature: float | None = None
    top_p: float | None = None
    top_k: int | None = None
    min_p: float | None = None
    repetition_penalty: float | None = None
    presence_penalty: float | None = None
    frequency_penalty: float | None = None
    min_tokens: int = 0
    passthrough: Passthrough | None = None

    @property
    def choices(self) -> int:
        return self.passthrough.choices if self.passthrough else 1

    @property
    def is_whole(self) -> bool:
        return self.passthrough is not None and self.passthrough.is_whole

    @property
    def may_have_logprobs(self) -> bool:
        return self.passthrough is not None and b'"logprobs"' in self.passthrough.fields

    def is_random(self, defaults: "SamplingDefaults | None") -> bool:
        """Whether each token is known to be drawn at random, so that only a seed could name one reply."""
        settings = [self._setting(name, defaults) for name in ("temperature", "top_p", "top_k", "min_p")]
        temperature, top_p, top_k, min_p = settings
        return (
            None not in settings and top_k != 1 and bool(min(temperature, top_p, 1 - min_p) > _NEARLY_GREEDY)
        )

    def is_plain(self, defaults: "SamplingDefaults | None") -> bool:
        """Whether each token is known to depend on its context alone, wherever the prompt ended."""
        names = ("presence_penalty", "frequency_penalty")
        return not self.passthrough and all(self._setting(name, defaults) == 0 for name in names)

    def is_plainly_greedy(self, defaults: "SamplingDefaults | None") -> bool:
        return self.is_plain(defaults) and bool(self._setting("temperature", defaults) == 0)

    def _setting(self, name: str, defaults: "SamplingDefaults | None") -> Any:
        own = getattr(self, name)
        return getattr(defaults, name, None) if own is None else own


class SamplingDefaults(Struct, frozen=True, gc=False):
    """What an engine uses where a request says nothing. These are vLLM's own, and a model may bring others."""

    temperature: float = 1.0
    top_p: float = 1.0
    top_k: int = 0
    min_p: float = 0.0
    repetition_penalty: float = 1.0
    presence_penalty: float = 0.0
    frequency_penalty: float = 0.0
