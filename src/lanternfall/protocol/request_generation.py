"""What a real engine is asked beyond its prompt, and how it can fail.

A simulated engine gives all its probability to one token and fails no request, so its requests carry neither.
"""

from msgspec import Struct


class RenderedPrompt(Struct, frozen=True, array_like=True, gc=False):
    """What an engine makes of a request's text."""

    tokens: bytes
    max_tokens: int | None = None  # Where it would end the reply, if that is before its context window does.
    parses_reasoning: bool = False


class Passthrough(Struct, frozen=True, array_like=True, gc=False):
    """Asks for a reply as the engine writes it, through its own grammars and parsers, and not only its tokens."""

    chat: bool
    fields: bytes  # A JSON object: the part of the client's request that only the engine reads.
    choices: int  # OpenAI's `n`. They are made one after another, so that their tokens have one order.
    max_tokens: int  # Of each choice.
    # The client did not ask for a stream, so the engine is not asked for one: its streaming parsers read some
    # texts differently, and may even name another tool.
    is_whole: bool = False


class Delta(Struct, frozen=True, array_like=True, gc=False):
    """One event of a passthrough reply. The deltas of a whole reply join into one line of JSON for each choice."""

    tokens: bytes
    choice: bytes  # The JSON of its one choice.
    reasoning_tokens: int | None = None  # With the last: those of the whole reply, if the engine counts them.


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
    def can_continue(self) -> bool:
        """Whether an engine that is given the prompt and part of the reply would make the rest of that reply.

        An engine seeds its random numbers once for each request, so a sampled reply can only be made again
        from its start. So can a passthrough one: grammars, parsers and penalties all tell the reply from the
        prompt.
        """
        return self.temperature == 0 and self.passthrough is None


class EngineFailure(Struct, frozen=True, array_like=True, gc=False):
    """Why an engine did not finish a request, in the terms that its client will be given."""

    status: int
    code: str
    message: str
    param: str | None = None

    @property
    def is_permanent(self) -> bool:
        """Whether another attempt would fail in the same way."""
        return self.status < 500


DIVERGED = EngineFailure(
    409,
    "resume_mismatch",
    "The engine was lost, and the reply that another made differs from what was delivered.",
)
