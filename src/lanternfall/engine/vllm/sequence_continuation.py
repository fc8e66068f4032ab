"""How an engine carries on with a reply of which a client already has some.

A greedy reply is continued: what was delivered becomes the end of the prompt. A sampled one cannot be, because
an engine seeds its random numbers once for each request. It is made again from its start with the same seed, and
each token is checked against what was delivered. Nothing new is released until all of those have matched, so
the client gets the reply that one undisturbed engine would have made, or an error.
"""

from array import array

from msgspec.structs import replace

from lanternfall.engine.vllm.client import Generation, Output
from lanternfall.engine.vllm.errors import EngineError
from lanternfall.protocol.messages import Reply
from lanternfall.protocol.request_blocks import TOKEN_BYTES
from lanternfall.protocol.request_generation import DIVERGED, EngineFailure, Sampling
from lanternfall.protocol.request_token_rows import GOES_ON

# A scheduler that sends no sampling settings is from the time when every reply was greedy.
_GREEDY = Sampling(seed=0, temperature=0.0)
_TOO_LONG = EngineFailure(
    400, "context_length_exceeded", "The prompt and all the choices together are too long.", "n"
)


def sampling_of(reply: Reply) -> Sampling:
    return reply.sampling or _GREEDY


def given_in_context(reply: Reply) -> bytes:
    """The part of the reply with which the offer's context ends."""
    return reply.so_far if sampling_of(reply).can_continue else b""


def window_failure(context_tokens: int, window_tokens: int) -> EngineFailure | None:
    """Schedulers check this too, but one that has only just started may not have heard of the window yet."""
    if context_tokens < window_tokens:
        return None
    rule = f"Prompt and reply together may have {window_tokens} tokens, and the prompt has {context_tokens}."
    return EngineFailure(400, "context_length_exceeded", rule, "prompt")


class Continuation:
    def __init__(self, reply: Reply, context: bytes, salt: bytes, window_tokens: int) -> None:
        given, sampling = given_in_context(reply), sampling_of(reply)
        self._unverified, given_tokens = reply.so_far[len(given) :], len(given) // TOKEN_BYTES
        max_tokens = min(reply.max_tokens - given_tokens, window_tokens - len(context) // TOKEN_BYTES)
        self._left_tokens, self._overrun = (
            max_tokens,
            EngineError("it made more tokens than it was asked for"),
        )
        if (passthrough := sampling.passthrough) and passthrough.choices > 1:
            self._left_tokens, self._overrun = (
                reply.max_tokens,
                EngineError("its choices are too long", _TOO_LONG),
            )
            max_tokens = min(max_tokens, passthrough.max_tokens)
        sampling = replace(sampling, min_tokens=min(max(sampling.min_tokens - given_tokens, 0), max_tokens))
        self.generation = Generation(context, salt, max_tokens, reply.ignore_eos, sampling)

    def new_tokens(self, output: Output) -> bytes:
        """Those that the client does not have yet, packed."""
        self._left_tokens -= len(output.tokens)
        if self._left_tokens < 0:
            raise self._overrun
        tokens = array("I", output.tokens).tobytes()
        repeated, tokens = tokens[: len(self._unverified)], tokens[len(self._unverified) :]
        has_matched, self._unverified = (
            self._unverified.startswith(repeated),
            self._unverified[len(repeated) :],
        )
        if not has_matched or (self._unverified and output.end != GOES_ON):
            raise EngineError("a reply that was made again differs from what was delivered", DIVERGED)
        return tokens
