"""Fixes, at admission, how a real engine is to sample a reply.

A request with no seed gets one that is derived from its id. The id is random, and comes back with every resume,
so any scheduler can have the same reply made again, and nothing has to be stored.

Most replies need only their tokens, and schedulers write their text. One that asks for more is *relayed*: the
engine gets the client's fields as they came, and its own deltas are passed back.
"""

from hashlib import blake2s

import msgspec

from lanternfall.api.errors import invalid
from lanternfall.api.openai import RequestOptions
from lanternfall.protocol.request_generation import Passthrough, Sampling

_NO_SEED = -1  # vLLM takes this for none.
_MAX_PASSTHROUGH_BYTES = 2**20  # They are kept while the reply runs, and go with every offer.
_A_CALL = {"id": "earlier", "type": "function", "function": {"name": "earlier", "arguments": "{}"}}


def passthrough_for(
    options: RequestOptions, max_tokens: int, *, chat: bool, parses_reasoning: bool
) -> Passthrough | None:
    # Schedulers match stop strings from the first token on, and the engine only from `min_tokens`.
    if not (options.needs_relay or (chat and parses_reasoning) or (options.min_tokens and options.stops)):
        return None
    if options.n > 1 and options.temperature == 0:
        raise invalid("n", "must be 1 when `temperature` is 0")
    fields = options.passed_on
    if chat:
        # The prompt goes as tokens. Of the messages, some parsers count the earlier calls, to number the next.
        calls = [call for message in options.messages or () for call in message.tool_calls or ()]
        history = (
            [{"role": "assistant", "content": "", "tool_calls": [_A_CALL] * len(calls)}] if calls else []
        )
        fields = fields | {"messages": [*history, {"role": "assistant", "content": ""}]}
    if len(packed := msgspec.json.encode(fields)) > _MAX_PASSTHROUGH_BYTES:
        largest = max(fields, key=lambda name: len(msgspec.json.encode(fields[name])))
        raise invalid(largest[:100], "is too large: the fields for the engine may have 1 MiB together")
    return Passthrough(chat, packed, options.n, max_tokens, is_whole=not options.stream)


def sampling_for(
    options: RequestOptions, max_tokens: int, request_id: str, passthrough: Passthrough | None
) -> Sampling:
    if options.sim_output_tokens:
        raise invalid("sim_output_tokens", "needs simulated engines", "unsupported_parameter")
    if options.min_tokens > max_tokens:
        raise invalid("min_tokens", f"must not be above the token limit, which is {max_tokens}")
    seed = options.seed
    if seed is None or seed == _NO_SEED:
        seed = int.from_bytes(blake2s(request_id.encode(), digest_size=7).digest())
    return Sampling(
        seed=seed,
        temperature=options.temperature,
        top_p=options.top_p,
        top_k=options.top_k,
        min_p=options.min_p,
        repetition_penalty=options.repetition_penalty,
        presence_penalty=options.presence_penalty,
        frequency_penalty=options.frequency_penalty,
        min_tokens=options.min_tokens,
        passthrough=passthrough,
    )
