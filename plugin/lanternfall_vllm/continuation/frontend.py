"""In vLLM's API server: checks a continuation, and replays its tokens through the detokeniser and the parsers."""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterator
from typing import Any

from lanternfall_vllm.continuation.options import (
    DELIVERED,
    BadOption,
    has_options,
    read_options,
    seal,
)
from lanternfall_vllm.hooks import Hooks, find

# A long replay lets the server's other streams have a turn this often.
_PRIMED_IN_A_TURN, _PARSED_IN_A_TURN = 256, 16


class UnmergedOutputs:
    """Stands in for the methods of a request's queue, which would merge the outputs that wait in it."""

    def __init__(self) -> None:
        self._waiting: deque[Any] = deque()
        self._has_some = asyncio.Event()
        self._taken = 0

    def put(self, output: Any) -> None:
        self._waiting.append(output)
        self._has_some.set()

    def get_nowait(self) -> None:
        """vLLM then calls `get`, which can give up its turn."""

    async def get(self) -> Any:
        self._taken += 1
        if self._waiting and self._taken % _PARSED_IN_A_TURN == 0:
            await asyncio.sleep(0)
        while not self._waiting:
            self._has_some.clear()
            await self._has_some.wait()
        if isinstance(output := self._waiting.popleft(), Exception):
            raise output
        return output


def _refusal(problem: object) -> Exception:
    refusal: Exception = find("vllm.exceptions:VLLMValidationError")(str(problem), parameter="vllm_xargs")
    return refusal


async def _refuse_other_paths(
    original: Callable[..., Awaitable[Any]],
    engine: Any,
    request_id: str,
    prompt: Any,
    params: Any,
    *args: Any,
    **named: Any,
) -> Any:
    if has_options(params) and (params.n != 1 or isinstance(prompt, AsyncGenerator)):
        raise _refusal("a continuation must have one choice, and its whole prompt")
    return await original(engine, request_id, prompt, params, *args, **named)


async def _add_with_replay(
    original: Callable[..., Awaitable[None]],
    engine: Any,
    request: Any,
    prompt: str | None,
    parent: Any,
    index: int,
    queue: Any,
) -> None:
    """Does what the original does, with the replay between its two steps."""
    params, model, processor = request.sampling_params, engine.model_config, engine.output_processor
    if not has_options(params):
        await original(engine, request, prompt, parent, index, queue)
        return
    if request.prompt_embeds is not None:
        raise _refusal("a continuation must have its prompt as tokens")
    try:
        options = read_options(
            params, len(request.prompt_token_ids), model.get_vocab_size(), model.max_model_len
        )
    except BadOption as problem:
        raise _refusal(problem) from None
    seal(params, options.delivered)
    if options.grammar_first:
        request.reasoning_ended = True
    if options.by_token:
        queue.unmerged = unmerged = UnmergedOutputs()
        queue.put, queue.get, queue.get_nowait = unmerged.put, unmerged.get, unmerged.get_nowait
    engine.check_admission(request_id=request.request_id)
    processor.add_request(request, prompt, parent, index, queue)
    try:
        await _replay(processor.request_states[request.request_id], options.delivered)
    except BaseException:  # Its caller has no queue yet, so it would not abort the request.
        processor.abort_requests([request.request_id], internal=True)
        raise
    if processor.has_request(request.request_id):  # A server that is shutting down may have aborted it.
        await engine.engine_core.add_request_async(request)


async def _replay(state: Any, delivered: list[int]) -> None:
    rows = find("numpy:array")
    for count, token in enumerate(delivered, 1):
        if state.detokenizer.update([token], False) is not None:
            raise _refusal(f"the reply has ended within `{DELIVERED}`")
        if state.logprobs_processor.logprobs is not None:
            # The true logprob went with the first engine. Later offsets need the token's true text.
            made_up = rows([[token]]), rows([[0.0]]), rows([1]), None
            state.logprobs_processor._update_sample_logprobs(made_up)
        if output := state.make_request_output([token], None, None, None):
            state.queue.put(output)
        if count % _PRIMED_IN_A_TURN == 0:
            await asyncio.sleep(0)


def _process_by_token(
    original: Callable[..., Any], processor: Any, outputs: list[Any], *args: Any, **named: Any
) -> Any:
    """With speculative decoding, one step can give a request several tokens."""
    if any(len(output.new_token_ids) > 1 for output in outputs):
        outputs = [piece for output in outputs for piece in _pieces_of(output, processor.request_states)]
    return original(processor, outputs, *args, **named)


def _pieces_of(output: Any, states: dict[str, Any]) -> Iterator[Any]:
    state, tokens, logprobs = states.get(output.request_id), output.new_token_ids, output.new_logprobs
    if len(tokens) > 1 and state and hasattr(state.queue, "unmerged"):
        for at, token in enumerate(tokens[:-1]):
            yield type(output)(output.request_id, [token], logprobs and logprobs.slice_request(at, 1))
        output.new_token_ids = tokens[-1:]
        output.new_logprobs = logprobs and logprobs.slice_request(len(tokens) - 1, 1)
    yield output


HOOKS: Hooks = {
    "vllm.v1.engine.async_llm:AsyncLLM.add_request": _refuse_other_paths,
    "vllm.v1.engine.async_llm:AsyncLLM._add_request": _add_with_replay,
    "vllm.v1.engine.output_processor:OutputProcessor.process_outputs": _process_by_token,
}
