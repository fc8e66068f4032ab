"""What a real engine is sent for a request.

Sampling is fixed at admission. A request with no seed gets one that is derived from its id. The id is random and
comes back with every resume, so any scheduler can have the same reply made again, and nothing has to be stored.
The tries of a call are billed as one, so they share a seed that is derived from its key. Event ids carry that.

Most replies need only their tokens, and schedulers write their text. One that asks for more, such as tool calls
or logprobs, is a *passthrough*: the engine gets the client's fields as they came, and its deltas are passed back.

An engine is never sent a body as it came. It knows keys that we do not, and some make it fetch a URL. So a message
is cut down to the keys that were checked, and a field that is passed on may name no file and no address.
"""

from collections.abc import Callable
from hashlib import blake2s
from itertools import repeat
from typing import Any

import msgspec
from msgspec import Struct
from msgspec.structs import astuple, replace

from lanternfall.api.errors import invalid
from lanternfall.api.options.conversation import ImagePart
from lanternfall.api.options.fields import LABELS, NO_SEED, ON_ENGINE_LOSS, RequestOptions
from lanternfall.protocol.sampling import Passthrough, Sampling

_MAX_PASSTHROUGH_BYTES = 2**20  # The fields are kept while the reply runs, and go with every offer.
_OF_THE_PROMPT = ("messages", "add_special_tokens", "truncate_prompt_tokens", "truncation_side")
_NO_IMAGE = {"type": "image_url"}
_A_CALL = {"id": "earlier", "type": "function", "function": {"name": "earlier", "arguments": "{}"}}


def body_to_render(options: RequestOptions) -> bytes:
    """What a real engine needs in order to make the prompt, but for any images."""
    unread = {
        *LABELS,
        ON_ENGINE_LOSS,
        "inference_geo",
        "delivered_text",
        "echo",
        "request_id",
    } - options.passed_on.keys()
    fields = {name: value for name, value in options.given.items() if name not in unread}
    if options.messages is not None:
        fields["messages"] = checked_part(fields["messages"], options.messages, lambda _: _NO_IMAGE)
    return msgspec.json.encode(fields)


def checked_part(value: Any, checked: Any, write_image: Callable[[ImagePart], Any]) -> Any:
    """`value` without the keys that were skipped in making `checked` from it."""
    if type(checked) is ImagePart:
        return write_image(checked)
    if isinstance(checked, Struct):
        known = dict(zip(checked.__struct_encode_fields__, astuple(checked), strict=True))
        tag = checked.__struct_config__.tag_field
        return {
            name: checked_part(value[name], known.get(name), write_image)
            for name in value
            if name in known or name == tag
        }
    is_list = isinstance(checked, list)
    return list(map(checked_part, value, checked, repeat(write_image))) if is_list else value


def hides_reasoning(options: RequestOptions, *, parses_reasoning: bool) -> bool:
    """If so, its client must not get the reply's token ids either."""
    if not isinstance(is_included := options.passed_on.get("include_reasoning", True), bool):
        raise invalid("include_reasoning", "must be true or false")
    return parses_reasoning and not is_included


def seed_from(name: bytes) -> int:
    return int.from_bytes(blake2s(name, digest_size=7).digest())


def passthrough_for(
    options: RequestOptions, max_tokens: int, *, chat: bool, parses_reasoning: bool
) -> Passthrough | None:
    # Schedulers match stop strings from the first token on, and the engine only from `min_tokens`.
    if not (options.needs_relay or (chat and parses_reasoning) or (options.min_tokens and options.stops)):
        return None
    if options.n > 1 and options.temperature == 0:
        raise invalid("n", "must be 1 when `temperature` is 0")
    fields = {
        name: value
        for name, value in options.passed_on.items()
        if name != "include_reasoning" or value is True
    }
    if hides_reasoning(options, parses_reasoning=chat and parses_reasoning):
        fields["include_reasoning"] = False
    if chat:
        # The prompt goes as tokens. Some parsers number a tool call by the earlier ones, so those are stubbed in.
        calls = [call for message in options.messages or () for call in message.tool_calls or ()]
        history = (
            [{"role": "assistant", "content": "", "tool_calls": [_A_CALL] * len(calls)}] if calls else []
        )
        fields = fields | {"messages": [*history, {"role": "assistant", "content": ""}]}
    return Passthrough(chat, _packed(fields), options.n, max_tokens, is_whole=not options.stream)


def with_messages(passthrough: Passthrough, options: RequestOptions) -> Passthrough:
    """Puts a chat's own messages in place of the stubs, for engines that do not take its prompt as tokens."""
    chat = msgspec.json.decode(body_to_render(options), type=dict[str, msgspec.Raw])
    fields = msgspec.json.decode(passthrough.fields, type=dict[str, msgspec.Raw])
    return replace(
        passthrough, fields=_packed(fields | {name: chat[name] for name in _OF_THE_PROMPT if name in chat})
    )


def _packed(fields: dict[str, Any]) -> bytes:
    if len(packed := msgspec.json.encode(fields)) > _MAX_PASSTHROUGH_BYTES:
        largest = max(fields, key=lambda name: len(msgspec.json.encode(fields[name])))
        raise invalid(largest[:100], "is too large: the fields for the engine may have 1 MiB together")
    return packed


def sampling_for(
    options: RequestOptions, max_tokens: int, default_seed: int, passthrough: Passthrough | None
) -> Sampling:
    if options.sim_output_tokens:
        raise invalid("sim_output_tokens", "needs simulated engines", "unsupported_parameter")
    if options.min_tokens > max_tokens:
        raise invalid("min_tokens", f"must not be above the token limit, which is {max_tokens}")
    seed = options.seed
    if seed is None or seed == NO_SEED:
        seed = default_seed
    # Each further choice is asked for with the next seed, which must be one that vLLM's API takes.
    if seed < NO_SEED < seed + options.n or seed + options.n > 2**63:
        raise invalid(
            "seed", f"cannot be used with `n` of {options.n}: the seeds that follow it are not valid"
        )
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
