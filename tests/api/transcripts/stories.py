"""The stories that are recorded. Each is a coroutine that is given a `Stage`."""

import asyncio
from functools import partial

from lanternfall_lab.fuzz.api.world import STORE
from tests.api.transcripts.recording import TOKEN_S, Story

HELLO = [{"role": "user", "content": "Hello"}]
TOOL = {"name": "weather", "parameters": {"type": "object"}}
PATHS = {
    "completions": "/v1/completions",
    "chat": "/v1/chat/completions",
    "messages": "/v1/messages",
    "responses": "/v1/responses",
}
PROMPTS = {
    "completions": {"prompt": "Hello"},
    "chat": {"messages": HELLO},
    "messages": {"messages": HELLO},
    "responses": {"input": "Hello"},
}
TOOLS = {
    "chat": [{"type": "function", "function": TOOL}],
    "messages": [{"name": "weather", "input_schema": {"type": "object"}}],
    "responses": [{"type": "function", **TOOL}],
}


def request(dialect, tokens=2, **fields):
    """Returns a path and a body."""
    limit = "max_output_tokens" if dialect == "responses" else "max_tokens"
    return PATHS[dialect], PROMPTS[dialect] | {limit: tokens, "temperature": 0} | fields


def streamed(dialect, tokens=3, **fields):
    return request(dialect, tokens, stream=True, return_token_ids=True, **fields)


# Told in every dialect.


async def plain(dialect, stage):
    await stage.post(*request(dialect)).read()
    await stage.post(*request(dialect, stream=True)).read()


async def resumed(dialect, stage):
    """The client hangs up, and goes on at another scheduler."""
    first = await stage.post(*streamed(dialect), x_resumable=1).hang_up_after(1)
    await stage.post(*streamed(dialect), scheduler=1, last_event_id=first.event_ids[-1]).read()


async def errors(dialect, stage):
    """Bad input and a deadline that cannot be met are refused. Then the pod freezes under two replies."""
    await stage.post(*request(dialect, -1)).read()
    await stage.post(*request(dialect, 20), x_deadline_ms=2000).read()
    whole = stage.post(*request(dialect, 6), x_deadline_ms=6000)
    await asyncio.sleep(TOKEN_S / 2)
    stream = await stage.post(*streamed(dialect, 6), x_deadline_ms=6000).read(1)
    stage.world.host(stage.world.pods[0]).pause()
    await asyncio.gather(whole.read(), stream.read())


async def tool_call(dialect, stage):
    """A stand-in engine reasons for five tokens, and then calls the tool, with arguments that are not JSON."""
    stage.world.engines[0].event_tokens = 4
    await stage.post(*streamed(dialect, 8, tools=TOOLS[dialect]), x_resumable=1).read()
    await stage.post(*request(dialect, 8, tools=TOOLS[dialect])).read()


# Told in one dialect, since the others share all that they show.

SHORT, LONG = streamed("completions"), streamed("completions", 6)


async def usage_and_stop_string(stage):
    usage = {"include_usage": True, "continuous_usage_stats": True}
    whole = await stage.post(*request("completions", 4)).read()
    text = whole.lines[0].partition('"text":"')[2].partition('"')[0]
    stop = text[len(text) // 2 - 1 :][:4]
    await stage.post(*streamed("completions", 4, stop=stop, stream_options=usage), x_resumable=1).read()


async def two_prompts(stage):
    await stage.post(*request("completions", prompt=["Hello", "Goodbye"])).read()


async def hang_ups(stage):
    """Neither can be resumed, and the second is not streamed."""
    await stage.post(*LONG).hang_up_after(2)
    whole = stage.post(*request("completions", 6))
    await asyncio.sleep(2.5 * TOKEN_S)
    whole.exchange.hang_up()


async def whole_resumed(stage):
    first = stage.post(*request("completions", 4), x_resumable_whole=1)
    await first.hang_up_after(0)
    second = stage.post(*request("completions", 4), x_resumable_whole=1, last_event_id=first.event_ids[-1])
    await second.read()


async def resumed_after_its_end(stage):
    """The client asks again from the middle and from the end, and then with an id that is not of this request."""
    first = await stage.post(*SHORT, x_resumable=1).read()
    for event_id in first.event_ids[1], first.event_ids[-1]:
        await stage.post(*SHORT, last_event_id=event_id).read()
    await stage.post(*LONG, last_event_id=first.event_ids[1]).read()


async def call_repeated(stage):
    for scheduler in 0, 1:
        await stage.post(*request("completions"), scheduler=scheduler, x_call_key="0123456789abcdef").read()


async def scheduler_killed(stage):
    first = await stage.post(*LONG, x_resumable=1).read(2)
    stage.world.kill(first.exchange.scheduler)
    await stage.post(*LONG, scheduler=1, last_event_id=first.event_ids[-1]).read()


async def pod_killed(stage):
    reply = await stage.post(*LONG, x_resumable=1).read(2)
    stage.world.kill(reply.event_ids[-1].split("/")[2])
    await reply.read()


async def slow_reader(stage):
    """The client stops reading until its reply has been made."""
    reply = await stage.post(*LONG, x_resumable=1).read(1)
    reply.exchange.stop_reading()
    await asyncio.sleep(8 * TOKEN_S)
    reply.exchange.read_on()
    await reply.read()


async def reader_that_never_returns(stage):
    reply = await stage.post(*LONG, x_resumable=1, x_deadline_ms=6000).read(1)
    reply.exchange.stop_reading()
    await asyncio.sleep(10)


async def refusals(stage):
    """A wrong key, a model that does not exist, and no pod."""
    await stage.post(*SHORT, key="nobody").read()
    await stage.post(*streamed("completions", model="other")).read()
    stage.world.kill(stage.world.pods[0])
    await asyncio.sleep(15)
    await stage.post(*SHORT).read()


async def nowhere_to_record(stage):
    world = stage.world
    world.far_side = {STORE, *world.schedulers[1:]}
    await stage.post(*SHORT, x_resumable=1).read()
    world.far_side = set()


def _stories():
    for dialect in PATHS:
        for tell in plain, resumed, errors:
            yield f"{tell.__name__}-{dialect}", Story(partial(tell, dialect))
    for dialect in TOOLS:
        yield f"tool_call-{dialect}", Story(partial(tool_call, dialect), "repeating")
    for tell in usage_and_stop_string, two_prompts, hang_ups, whole_resumed, call_repeated:
        yield tell.__name__, Story(tell)
    for tell in reader_that_never_returns, refusals, nowhere_to_record:
        yield tell.__name__, Story(tell)
    for engines in "simulated", "repeating", "varying":
        for tell in resumed_after_its_end, scheduler_killed:
            yield f"{tell.__name__}-{engines}", Story(tell, engines)
        yield f"pod_killed-{engines}", Story(pod_killed, engines, pods=2)
    for engines in "simulated", "varying":
        yield f"slow_reader-{engines}", Story(slow_reader, engines)
    yield "plain-chat-varying", Story(partial(plain, "chat"), "varying")
    yield "resumed-chat-varying", Story(partial(resumed, "chat"), "varying")


STORIES = dict(_stories())
