"""The bodies of vLLM's requests and answers."""

import os
from array import array
from collections.abc import AsyncIterator, Callable
from typing import Any

import aiohttp
import msgspec
from msgspec import Raw, Struct

from lanternfall.engine.remote.client import PROBE_SALT, Generation
from lanternfall.engine.remote.errors import EngineAborted, EngineError, error_from
from lanternfall.protocol.images import GAP, equals_but_for_marks
from lanternfall.protocol.reply import Delta, StopReason
from lanternfall.protocol.sampling import Passthrough
from lanternfall.protocol.tokens import AT_LENGTH, GOES_ON, STOPPED

COMPLETIONS = "/v1/completions"
CHAT_COMPLETIONS = "/v1/chat/completions"
ENDS = {None: GOES_ON, "stop": STOPPED, "length": AT_LENGTH, "tool_calls": STOPPED, "repetition": STOPPED}
STREAMED = {"stream": True, "return_token_ids": True, "stream_options": {"include_usage": True}}
_WHOLE = {"stream": False, "return_token_ids": True}
_WHOLE_KEYS = ("message", "text", "logprobs", "finish_reason", "stop_reason", "token_ids")
_PASSTHROUGH_KEYS = ("delta", "text", "logprobs", "finish_reason", "stop_reason")
_PIECE_BYTES = 2**15  # A message carries a few hundred deltas, and must fit one frame.
_GRAMMAR_FIELDS = {"response_format", "structured_outputs", "tools"}


class _Choice(Struct):
    token_ids: list[int] | None = None
    finish_reason: str | None = None
    stop_reason: StopReason = None


class _PromptDetails(Struct):
    cached_tokens: int | None = None


class _CompletionDetails(Struct):
    reasoning_tokens: int | None = None


class _Usage(Struct):
    completion_tokens: int | None = None
    completion_tokens_details: _CompletionDetails | None = None
    prompt_tokens_details: _PromptDetails | None = None


class Answer(Struct):
    choices: list[_Choice] = []
    usage: _Usage | None = None
    kv_transfer_params: Raw = Raw(b"null")
    prompt_token_ids: list[int] | None = None
    error: Any = None
    lanternfall_hit: int | None = None  # In the first event of a stream through the door.
    lanternfall_is_float32: bool | None = None  # Likewise, if it was asked for.

    @property
    def reasoning_tokens(self) -> int | None:
        details = self.usage.completion_tokens_details if self.usage else None
        return details.reasoning_tokens if details else None

    @property
    def cached_tokens(self) -> int | None:
        details = self.usage.prompt_tokens_details if self.usage else None
        return details.cached_tokens if details else None


class Detokenized(Struct):
    prompt: str


class Tokenized(Struct):
    tokens: list[int]


_decode_answer = msgspec.json.Decoder(Answer).decode


def new_probe_salt() -> str:
    """What is cached may have come from other weights."""
    return (PROBE_SALT + os.urandom(8)).hex()


def options_for(generation: Generation) -> dict[str, Any]:
    """The fields of `Sampling` have vLLM's names. Those that the client left out are left out here too."""
    options = {
        name: value
        for name, value in msgspec.structs.asdict(generation.sampling).items()
        if value is not None and name != "passthrough" and (name != "seed" or generation.sends_seed)
    }
    options |= {"max_tokens": generation.max_tokens, "ignore_eos": generation.ignore_eos}
    return options | (_WHOLE if generation.sampling.is_whole else STREAMED)


async def answers_in(
    events: aiohttp.ClientResponse, rewrite: Callable[[bytes], bytes] = bytes
) -> AsyncIterator[tuple[Answer, bytes]]:
    content, unfinished = events.content, b""
    # Reading by lines is slow, so only a line that was cut is finished that way, which also bounds its length.
    while (more := await (content.readline() if unfinished else content.readany())) or unfinished:
        *lines, unfinished = (unfinished + more, b"") if unfinished else more.split(b"\n")
        for line in lines:
            if line.startswith(b"data: {"):
                data = rewrite(line.removeprefix(b"data:"))
                yield checked_answer(data), data


def checked_answer(data: bytes) -> Answer:
    """Decodes an answer. vLLM's `abort` and `error` are failures, after which another attempt must finish."""
    answer = _decode_answer(data)
    if answer.error:
        raise error_from(COMPLETIONS, None, data)
    for choice in answer.choices:
        if choice.finish_reason not in ENDS:
            kind = EngineAborted if choice.finish_reason == "abort" else EngineError
            raise kind(f"a reply ended with the finish_reason {choice.finish_reason!r}")
    return answer


def check_counted(last: Answer, token_ids: int) -> None:
    """A reply is billed by its token ids, so one that came with none must not pass for empty."""
    if not token_ids and last.usage and last.usage.completion_tokens:
        raise EngineError("a reply came without its token ids")


# Passthrough replies.


def may_have_grammar(passthrough: Passthrough) -> bool:
    return not _GRAMMAR_FIELDS.isdisjoint(msgspec.json.decode(passthrough.fields, type=dict[str, Raw]))


def passthrough_body(
    passthrough: Passthrough, ours: dict[str, Any], image_chat: bytes = b"", *, needs_messages: bool
) -> dict[str, Any]:
    """`ours` is a request to the completions route. None of the client's fields can replace one of its own."""
    body = msgspec.json.decode(passthrough.fields, type=dict[str, Any]) | ours
    if image_chat:
        body["messages"] = GAP
    if passthrough.chat and (needs_messages or image_chat):
        del body["prompt"]
    elif passthrough.chat:
        params = body.get("kv_transfer_params")
        handoff = msgspec.json.decode(params) if params else {}
        body["kv_transfer_params"] = handoff | {"prompt_token_ids": body.pop("prompt")}
    return body


def check_prompt(reported: list[int] | None, prompt: bytes) -> None:
    if not equals_but_for_marks(prompt, reported or []):
        raise EngineError("its chat route did not report the prompt that was routed")


def whole_choice_of(answer: bytes, index: int, finish_reason: str | None) -> bytes:
    """The one choice of an unstreamed reply, as a line of JSON."""
    (choice,) = msgspec.json.decode(answer)["choices"]
    choice["finish_reason"] = finish_reason
    return (
        msgspec.json.encode({"index": index} | {key: choice[key] for key in _WHOLE_KEYS if key in choice})
        + b"\n"
    )


def whole_deltas(lines: bytes, tokens: list[int], reasoning_tokens: int | None) -> list[Delta]:
    """Cuts an unstreamed reply into deltas. Only the last has tokens, so none is released before all the text."""
    *pieces, last = [lines[start : start + _PIECE_BYTES] for start in range(0, len(lines), _PIECE_BYTES)]
    return [
        *(Delta(b"", piece) for piece in pieces),
        Delta(array("I", tokens).tobytes(), last, reasoning_tokens),
    ]


def deltas_of(event: bytes, index: int) -> list[tuple[list[int], Delta]]:
    """vLLM puts all that has waited into one event, which no link might carry. So its logprobs are cut up.

    Each piece has the tokens of its logprobs. The last has all the text.
    """
    (choice,) = msgspec.json.decode(event)["choices"]
    said = {key: choice[key] for key in _PASSTHROUGH_KEYS if choice.get(key) is not None}
    tokens = choice.get("token_ids") or []
    if len(event) <= _PIECE_BYTES:
        return [(tokens, _delta(tokens, said, index))]
    return [(ids, _delta(ids, piece, index)) for ids, piece in _cut_up(tokens, said, len(event))]


def _cut_up(
    tokens: list[int], said: dict[str, Any], size_bytes: int
) -> list[tuple[list[int], dict[str, Any]]]:
    lists = {name: run for name, run in said.get("logprobs", {}).items() if run}
    if {len(run) for run in lists.values()} != {len(tokens)}:
        return [(tokens, said)]
    count = max(len(tokens) * _PIECE_BYTES // size_bytes, 1)
    cuts = [slice(start, start + count) for start in range(0, len(tokens), count)]
    pieces = [(tokens[cut], {"logprobs": {name: run[cut] for name, run in lists.items()}}) for cut in cuts]
    pieces[-1] = pieces[-1][0], said | pieces[-1][1]
    return pieces


def _delta(tokens: list[int], said: dict[str, Any], index: int) -> Delta:
    return Delta(array("I", tokens).tobytes(), msgspec.json.encode(said | {"index": index}))
