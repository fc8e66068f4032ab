"""The *door*: a cheaper way through vLLM's own routes, for a caller that asks for it. It opens no port and adds no
route, so the server's key and middleware guard it as they guard any other call.

- With `ASK_HEADER`, an answer names the process that made it, so its caller need not check for a restart.
  Its usage has the cache hit, as with `--enable-prompt-tokens-details`.
- With `HIT_FIRST` in `vllm_xargs`, a stream's first event has the prompt's cache hit, under that name.
- With `IS_FLOAT32` beside that, a completion's first event also says whether all of the model is in float32.
- With `ONLY_TOKENS`, a completion is not detokenised, and its events carry only token ids, once a tick.
"""

import asyncio
import copy
import json
import queue
import time
from collections import deque
from collections.abc import AsyncGenerator, Awaitable, Callable
from contextlib import aclosing, suppress
from typing import Any
from uuid import uuid4

from lanternfall_vllm.hooks import Hooks, find

ASK_HEADER, PROCESS_HEADER = b"x-lanternfall-door", b"x-lanternfall-process"
HIT_FIRST, ONLY_TOKENS = "lanternfall_hit", "lanternfall_only_tokens"
IS_FLOAT32 = "lanternfall_is_float32"
_TICK_S = 0.05  # A pod sends frames no more often. An engine with slower steps is not held up.
_BURST_S = 0.003  # For a tick's steps to pass from the core to the API server.
_PROMPT_EVENTS = 2  # A stream's first events are never held, since a pod times its first frames by them.

Stream = AsyncGenerator[Any, None]
AsgiCall = Callable[..., Awaitable[None]]


def _next_tick_s() -> float:
    """All streams and processes share the ticks, so each process wakes once for all of them."""
    return (time.monotonic() // _TICK_S + 1) * _TICK_S


# In the core.


def _can_wait(message: Any, requests: dict[str, Any]) -> bool:
    """Whether a step has only tokens from the middle of streams with `ONLY_TOKENS`."""
    outputs = message[1].outputs if isinstance(message, tuple) else ()
    return bool(outputs) and all(
        (request := requests.get(output.request_id))
        and not (output.finished or output.prefill_stats)
        and request.num_output_tokens > _PROMPT_EVENTS
        and (request.sampling_params.extra_args or {}).get(ONLY_TOKENS)
        for output in outputs
    )


def _send_in_bursts(original: Callable[..., None], core: Any, *args: Any, **named: Any) -> None:
    """Runs the output thread. Most of what a step costs an API server is to wake with cold caches."""
    take, held, tick_s = core.output_queue.get, deque[Any](), 0.0

    def get() -> Any:
        nonlocal tick_s
        if not held:
            held.append(take())
            with suppress(queue.Empty):
                while (left_s := tick_s - time.monotonic()) > 0 and _can_wait(
                    held[-1], core.scheduler.requests
                ):
                    held.append(take(timeout=left_s))
            tick_s = _next_tick_s()
        return held.popleft()

    core.output_queue.get = get
    original(core, *args, **named)


# In the API server.


def _name_process(original: Callable[[Any], AsgiCall], server: Any) -> AsgiCall:
    app, header = original(server), (PROCESS_HEADER, uuid4().hex.encode())

    def serve(scope: dict[str, Any], receive: Any, send: AsgiCall) -> Awaitable[None]:
        def send_named(message: dict[str, Any]) -> Awaitable[None]:
            if message["type"] == "http.response.start":
                message["headers"] = [*message.get("headers", ()), header]
            return send(message)

        return app(scope, receive, send_named if (ASK_HEADER, b"1") in scope.get("headers", ()) else send)

    return serve


def _show_hits(original: Callable[..., Any], serving: Any, request: Any, raw_request: Any = None) -> Any:
    if (
        not serving.enable_prompt_tokens_details
        and raw_request
        and (ASK_HEADER, b"1") in raw_request.headers.raw
    ):
        serving = copy.copy(serving)
        serving.enable_prompt_tokens_details = True
    return original(serving, request, raw_request)


def _asks_for(request: Any, field: str) -> bool:
    return bool(request.stream and request.vllm_xargs and request.vllm_xargs.get(field))


def _skip_text(original: Callable[..., Any], request: Any, *args: Any, **named: Any) -> Any:
    params = original(request, *args, **named)
    if _asks_for(request, ONLY_TOKENS) and not params.stop:
        params.detokenize = False
    return params


async def _only_tokens(serving: Any, results: Stream, request_id: str) -> Stream:
    events = 0
    try:
        async for _, result in results:
            (output,) = result.outputs
            serving._raise_if_error(output.finish_reason, request_id)
            choice = {"token_ids": list(output.token_ids), "finish_reason": output.finish_reason}
            yield f"data: {json.dumps({'choices': [choice]})}\n\n"
            if (events := events + 1) >= _PROMPT_EVENTS and not result.finished:
                await asyncio.sleep(_next_tick_s() + _BURST_S - time.monotonic())  # vLLM merges what waits.
    except Exception as error:
        yield f"data: {serving.create_streaming_error_response(error)}\n\n"


def _is_float32(config: Any) -> bool:
    """Any coarser part makes a prefill round otherwise than the decode steps that it stands in for."""
    model, cache, lora = config.model_config, config.cache_config, config.lora_config
    dtypes = [model.dtype, model.head_dtype, lora.lora_dtype if lora else "auto"]
    dtypes += [cache.cache_dtype, cache.mamba_cache_dtype, cache.mamba_ssm_cache_dtype]
    return (
        {str(each).removeprefix("torch.") for each in dtypes} <= {"auto", "float32"}
        and not model.quantization
        and find("vllm.envs:VLLM_FLOAT32_MATMUL_PRECISION") == "highest"
    )


async def _with_hit(events_of: Callable[[Stream], Stream], results: Stream, **more: object) -> Stream:
    hits: list[int | None] = []

    async def note_hit() -> Stream:
        async for result in results:
            if not hits:  # A completion's results come with their prompt's number.
                hits.append((result[1] if isinstance(result, tuple) else result).num_cached_tokens)
            yield result

    async with aclosing(results), aclosing(events_of(note_hit())) as events:  # Closing aborts the request.
        first = await anext(events)
        yield first.replace("{", json.dumps({HIT_FIRST: hits[0]} | more)[:-1] + ",", 1) if hits else first
        async for event in events:
            yield event


def _stream_completion(
    original: Callable[..., Stream], serving: Any, request: Any, *args: Any, **named: Any
) -> Stream:
    prompts, results, request_id, *rest = args

    def events_of(results: Stream) -> Stream:
        if _asks_for(request, ONLY_TOKENS):
            return _only_tokens(serving, results, request_id)
        return original(serving, request, prompts, results, request_id, *rest, **named)

    if _asks_for(request, IS_FLOAT32):
        return _with_hit(events_of, results, **{IS_FLOAT32: _is_float32(serving.engine_client.vllm_config)})
    return _with_hit(events_of, results) if _asks_for(request, HIT_FIRST) else events_of(results)


def _stream_chat(
    original: Callable[..., Stream], serving: Any, request: Any, results: Stream, *args: Any, **named: Any
) -> Stream:
    def events_of(results: Stream) -> Stream:
        return original(serving, request, results, *args, **named)

    return _with_hit(events_of, results) if _asks_for(request, HIT_FIRST) else events_of(results)


_COMPLETION, _CHAT = "vllm.entrypoints.openai.completion", "vllm.entrypoints.openai.chat_completion"
HOOKS: Hooks = {
    "vllm.v1.engine.core:EngineCoreProc.process_output_sockets": _send_in_bursts,
    "fastapi:FastAPI.build_middleware_stack": _name_process,
    f"{_COMPLETION}.protocol:CompletionRequest.to_sampling_params": _skip_text,
    f"{_COMPLETION}.serving:OpenAIServingCompletion.completion_stream_generator": _stream_completion,
    f"{_CHAT}.serving:OpenAIServingChat.chat_completion_stream_generator": _stream_chat,
    f"{_COMPLETION}.serving:OpenAIServingCompletion.create_completion": _show_hits,
    f"{_CHAT}.serving:OpenAIServingChat.create_chat_completion": _show_hits,
}
