"""The live client against a scripted scheduler, so that each verdict is shown to be reachable."""

import asyncio
import contextlib
import gc
import json
import time
from random import Random
from time import monotonic
from types import SimpleNamespace

import pytest
from aiohttp import web

from lanternfall.api.prompt.template import ChatTemplate
from lanternfall.api.prompt.tokenizer import load_tokenizer
from lanternfall.config.loader import load_fleet
from lanternfall_lab.loadgen import run
from lanternfall_lab.loadgen.clients import Client, Clients
from lanternfall_lab.loadgen.connection import ReplyTranscript, SseConnection
from lanternfall_lab.loadgen.generator import Brief, Generator, Report
from lanternfall_lab.loadgen.history import Attempt
from lanternfall_lab.loadgen.judge import Judge
from lanternfall_lab.loadgen.speech import Speech, template_frames
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.workloads.scenario import Arrival, Shard, Thread

FLEET = load_fleet("laptop")


@pytest.fixture(scope="module")
def speech():
    return Speech(FLEET, template_frames(FLEET), exact=False)


def call_for(speech, **changes):
    arrival = Arrival(0, "us-east", "tenant", ((1, 50),), ((2**30, 20),), 4, **changes)
    return next(filter(None, speech.composer.calls([arrival])))


def test_the_text_that_is_sent_tokenises_to_the_ids_that_are_expected(speech):
    call = call_for(speech, thread=Thread(((((7, 9),), (123, 0, 30)),)))
    messages = json.loads(speech.body(call))["messages"]
    roles, contents = tuple(m["role"] for m in messages), [m["content"] for m in messages]
    assert ChatTemplate(load_tokenizer(None).encoder).encode(roles, contents) == speech.composer.prompt(call)


def test_a_request_names_its_arrival_s_model(speech):
    models = [json.loads(speech.body(call_for(speech, model=model)))["model"] for model in ("", 'a "b"')]
    assert models == [FLEET.model, 'a "b"']


CASES = {
    "a sound stream": (["0 1 2 3 done"], "good"),
    "a reset, then a resume": (["0 1 reset", "2 3 done"], "good"),
    "a drain, then a resume": (["0 scheduler_draining", "1 2 3 done"], "good"),
    "silence, then a resume": (["0 freeze", "1 2 3 done"], "fell_behind"),
    "a long pause, silent at its end": (["0 wait keep-alive freeze", "1 2 3 done"], "stalled"),
    "a slow start": (["wait 0 1 2 3 done"], "late_first_token"),
    "a slow middle": (["0 wait 1 2 3 done"], "fell_behind"),
    "a refusal": (["429"], "refused"),
    "an explicit error": (["0 deadline_exceeded"], "error"),
    "a repeated token": (["0 1 reset", "1 2 3 done"], "wrong"),
    "a short reply": (["0 1 2 done"], "wrong"),
    "text that is not its token": (["0 1 2 3 babble done"], "wrong"),
    "a clean close with no ending": (["0 1"], "lost"),
    "a resume that is refused for good": (["0 reset", "400"], "lost"),
    "a resume that times out": (["0 reset", "408", "1 2 3 done"], "good"),
    "a resume that is told to wait": (["0 reset", "429", "1 2 3 done"], "good"),
    "a resume that meets a server error": (["0 reset", "502", "1 2 3 done"], "good"),
    "no pod at either scheduler": (["503", "503"], "refused"),
    "no pod at the first scheduler": (["503", "0 1 2 3 done"], "good"),
}


@pytest.mark.parametrize(("scripts", "verdict"), CASES.values(), ids=CASES)
@pytest.mark.usefixtures("steady_clock")
async def test_verdict(speech, scripts, verdict):
    call, scripts, last_ids = call_for(speech), list(scripts), []

    async def answer(request):
        steps = scripts.pop(0).split()
        assert request.headers.get("Last-Event-ID") == (last_ids[-1] if last_ids else None)
        assert request.headers.get("X-Is-Latest") == ("1" if last_ids else None)
        if len(steps[0]) == 3 and steps[0].isdigit():
            return web.json_response({"error": {"code": "busy"}}, status=int(steps[0]))
        response = web.StreamResponse()
        await response.prepare(request)
        for step in steps:
            if step == "reset":
                request.transport.close()
            elif step in ("wait", "freeze"):
                await asyncio.sleep(0.8 if step == "wait" else 60)
            else:
                last_ids.extend([f"after-{step}"] * step.isdigit())
                await response.write(event(step, speech, call).encode())
        return response

    app = web.Application()
    app.router.add_post("/v1/chat/completions", answer)
    runner = web.AppRunner(app, shutdown_timeout=0.01, handler_cancellation=True)
    await runner.setup()
    for _ in range(2 if scripts[0] == "503" else 1):
        await web.TCPSite(runner, "127.0.0.1", 0).start()
    schedulers = [(f"http://127.0.0.1:{port}", "us-east") for _, port in runner.addresses]
    judge, ended = Judge(speech, 0, None), asyncio.Queue()
    clients = Clients(FLEET, schedulers, [], {"tenant": "key"}, None, Random(0), ended.put_nowait)
    gc.disable()  # As the load generator does. A pause here would be blamed on the scheduler.
    clients.send(call, speech.body(call), monotonic())
    judge.judge(await ended.get())
    await runner.cleanup()
    assert (judge.counters.verdicts, scripts) == ({verdict: 1}, [])


async def test_a_cache_hit_that_the_server_does_not_know_is_not_taken_for_a_garbled_stream():
    connection, transcript = SseConnection(), ReplyTranscript([Attempt("", 0.0)])
    connection._transcript = transcript
    connection._on_data(b'{"choices":[],"usage":{"prompt_tokens_details":{"cached_tokens":null}}}')
    assert transcript.cached_tokens is None


@pytest.mark.parametrize("lag_s", [5.0, None], ids=["always late", "stuck"])
async def test_a_generator_that_cannot_keep_up_makes_the_run_void(monkeypatch, lag_s):
    monkeypatch.setattr(run, "_VOID_AFTER_S", 0.2)

    async def read():
        await asyncio.sleep(0.01 if lag_s else 60)
        return Report(lag_s=lag_s)

    late = run._Generator(None, SimpleNamespace(write=len))
    late.read = read
    with pytest.raises(run.VoidRun):
        await late.run(0.0)


async def test_a_drills_stream_that_never_ends_is_lost_at_its_deadline_and_described(monkeypatch):
    monkeypatch.setattr("lanternfall_lab.workloads.drill.LAST_DEADLINE_S", 2.0)

    async def keep_alive(request):
        response = web.StreamResponse()
        await response.prepare(request)
        while True:
            await response.write(b": keep-alive\n\n")
            await asyncio.sleep(0.05)

    app = web.Application()
    app.router.add_post("/v1/chat/completions", keep_alive)
    runner = web.AppRunner(app, shutdown_timeout=0.01, handler_cancellation=True)
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    options = Options(
        fleet="laptop", workload="peak", seconds=5, warmup_s=5, load=0.05, phases=(("calm", 5),)
    )
    brief = Brief(
        options=options,
        fleet=FLEET,
        shard=Shard(0, 1),
        frames=template_frames(FLEET),
        schedulers=[(f"http://127.0.0.1:{runner.addresses[0][1]}", "us-east")],
        keys=dict.fromkeys(prepare(options, FLEET).tenants, "key"),
    )
    reports = []
    counters, _ = await Generator(brief, contextlib.ExitStack()).run(time.time(), reports.append)
    await runner.cleanup()
    failures = [failure for each in (counters, *(r.progress for r in reports)) for failure in each.failures]
    assert failures and all(each.left_s <= 0 < each.age_s for each in failures if each.verdict == "lost")
    assert counters.verdicts["lost"] > 0
    assert counters.verdicts.keys() <= {"lost", "error"}  # On a starved machine, some are never accepted.


def test_a_request_that_never_found_a_scheduler_to_try_is_an_error(speech):
    judge = Judge(speech, 0, None)
    judge.judge(Client(call_for(speech), b"", 0.0, 2.0))
    assert judge.counters.verdicts == {"error": 1}


def event(step, speech, call):
    def data(**choice):
        return f"data: {json.dumps({'choices': [{'delta': {}} | choice]})}\n\n"

    if step.isdigit():
        tokens = [int(call.reply[int(step)])]
        return f": \nid: after-{step}\n" + data(
            delta={"content": speech.text_of(tokens).decode()}, token_ids=tokens
        )
    if step == "keep-alive":
        return ": keep-alive\n"
    if step == "done":
        return data(finish_reason="stop") + "data: [DONE]\n\n"
    if step == "babble":
        return data(delta={"content": "!"})
    return f"data: {json.dumps({'error': {'code': step}})}\n\n"
