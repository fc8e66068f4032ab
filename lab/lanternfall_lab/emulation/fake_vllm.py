"""A server with the habits of vLLM 0.32 that a pod must cope with. `tests/real` shows that vLLM has them.

Each token depends on the whole context and, unless the request is greedy, on random numbers that are seeded once
for each request. Like the CPU build, it dies if it has to split the prefill of a seeded request.
A chat is answered with some reasoning and then tool calls, whose ids are new each time. Its parser for whole
replies is not the one for streams. A reply can end in each way that vLLM's can.
Its last token comes with its ending.
"""

import asyncio
import itertools
import json
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from random import Random
from typing import Any
from uuid import uuid4
from zlib import crc32

from aiohttp import web

from lanternfall.engine.remote.client import ASK_HEADER, PROCESS_HEADER
from lanternfall.engine.vllm.plugin import HIT_FIRST, IS_FLOAT32
from lanternfall_lab.emulation import fake_images, fake_plugin, fake_shelf
from lanternfall_lab.emulation.fake_vllm_metrics import metrics_of

WINDOW_TOKENS, STEP_TOKENS, BLOCK_TOKENS = 4096, 2048, 128
EOS, _EOS_AT = 1, 99_000
SAYS_SPARE_TOKENS, SPARE_TOKENS = 99_001, 200_000  # After that prompt, its ids are beyond any tokenizer's.
CPU_CONFIG = 'block_size="128",kv_cache_memory_bytes="1073741824",user_specified_block_size="False"'
GPU_CONFIG = 'block_size="16",kv_cache_memory_bytes="None",user_specified_block_size="False"'
_QUIRKS = itertools.count(1)
UNBOUNDED = 2**20
_RANK = "X-data-parallel-rank"
_ABORTED = {"finish_reason": "abort"}


def ending_after(tokens: int) -> list[int]:
    """A prompt to which the model says EOS as that token of its reply."""
    return [_EOS_AT, tokens + 1]


def reply_to(body: dict[str, Any], quirk: int = 0) -> list[int]:
    rng, context, tokens = Random(body.get("seed")), list(body["prompt"]), list[int]()
    settings = [body.get(name) for name in ("temperature", "top_p", "top_k", "min_p")]
    context[0] += (body.get("model") == "adapter") + body.get("weights", 0)
    context[0] += sum([checksum for _, checksum in body.get("images", ())])
    while not (tokens and ending_of(body, tokens)[0]):
        noise: tuple[object, ...] = () if body.get("temperature") == 0 else (rng.random(), settings, quirk)
        if body.get("presence_penalty") or body.get("rounds_prefills"):  # It matters where the prompt ends.
            noise += (len(tokens),)
        token = 1000 + crc32(repr((sum(context), len(context), noise)).encode()) % 5000
        is_eos = context[:2] == [_EOS_AT, len(context)] and len(tokens) >= body.get("min_tokens", 0)
        tokens.append(EOS if is_eos else token + SPARE_TOKENS * (context[0] == SAYS_SPARE_TOKENS))
        tokens[-1:] = body.get("delivered", ())[len(tokens) - 1 : len(tokens)] or tokens[-1:]
        context.append(tokens[-1])
    return tokens


def ending_of(body: dict[str, Any], tokens: list[int]) -> tuple[str | None, int | str | None]:
    """The `finish_reason` and `stop_reason` after those tokens, in the order in which vLLM looks for them."""
    last, stops = tokens[-1], body.get("stop") or []
    if len(tokens) > body.get("min_tokens", 0):
        if last == EOS and not body.get("ignore_eos"):
            return "stop", None
        if last in body.get("stop_token_ids", ()):
            return "stop", last
        for stop in [stops] if isinstance(stops, str) else stops:
            if stop in f"t{last}é":
                return "stop", stop
    if len(tokens) >= body["max_tokens"] or len(body["prompt"]) + len(tokens) >= WINDOW_TOKENS:
        return "length", None
    if len(tokens) == body.get("repetition_detection", {}).get("min_count"):
        return "repetition", "repetition_detected"
    return None, None


def whole_choice_for(body: dict[str, Any], tokens: list[int], tool: str = "weather") -> dict[str, Any]:
    choice = choice_for(body, tokens, 0, len(tokens))
    if "delta" in choice:
        choice["message"] = choice.pop("delta") | {"role": "assistant"}
        for call in choice["message"]["tool_calls"]:
            call["function"]["name"] = tool
    return choice


def _words_of(body: dict[str, Any]) -> list[str]:
    said = [fake_images.text_of(message.get("content")) for message in body.get("messages", ())] or [
        body["prompt"]
    ]
    return " ".join(said).split()


def prompt_for(body: dict[str, Any]) -> list[int]:
    """Unlike any tokenizer that a scheduler has: a token for each word, and one for each field that it reads."""
    words = _words_of(body) + [name for name in ("tools", "response_format") if name in body]
    return [1000 + crc32(word.encode()) % 5000 for word in words]


def choice_for(
    body: dict[str, Any], tokens: list[int], start: int, end: int, spelling: str = "t"
) -> dict[str, Any]:
    """The event for those tokens of a reply. In a chat five are reasoning, and each twenty after them a call."""
    words = [f"{spelling}{token}é" for token in tokens]
    if "says" in body:  # An answer, or in a chat the arguments of one call. It takes two tokens.
        words = [""] * (len(tokens) - 2) + [body["says"][:1], body["says"][1:]]
    ending, cause = ending_of({"prompt": []} | body, tokens) if end == len(tokens) else (None, None)
    if end == len(tokens) > 5 and "messages" in body:
        ending = "tool_calls"
    choice = {"index": 0, "token_ids": tokens[start:end], "finish_reason": ending, "stop_reason": cause}
    if "messages" not in body:
        made_up = len(body.get("delivered", ())[start:end])
        logprobs = (
            {"tokens": ["made up"] * made_up + words[start + made_up : end]} if "logprobs" in body else None
        )
        return choice | {"text": "".join(words[start:end]), "logprobs": logprobs}
    calls: dict[int, Any] = {}
    for position in range(max(start, 5), end):
        index, offset = divmod(position - 5, 20)
        call = calls.setdefault(index, {"index": index, "function": {"arguments": ""}})
        call["function"]["arguments"] += words[position]
        if not offset:
            call["id"], call["function"]["name"] = uuid4().hex, "weather"
    return choice | {
        "delta": {"reasoning": "".join(words[start : min(end, 5)]), "tool_calls": list(calls.values())}
    }


class FakeVllm:
    def __init__(self) -> None:
        self.reset()

    def reset(self) -> None:
        self.calls: list[dict[str, Any]] = []  # All but the pod's probes.
        self.replies: list[list[int]] = []  # What it set out to say in each reply.
        self.reply_to: Callable[[dict[str, Any], int], list[int]] = reply_to
        self.token_s = self.prefill_s = 0.0
        self.prompt_token_s, self._lane = 0.0, asyncio.Lock()  # Unlike `prefill_s`, this is spent in turn.
        self.pixel_mean, self.image_tiles = 0.5, 0  # As an examination sees them. With no tiles it sees none.
        self.image_s = 0.0  # For a step that encodes images.
        self.requests_stop_streams = False  # For `prefill_s`, as when HTTP and the model share a core.
        self.defaults: dict[str, Any] = {}  # The model's own settings for sampling.
        self.quirk = 0  # Engines with different quirks sample differently.
        self.repeats_itself = True  # If not, each request has a quirk of its own, as in bfloat16.
        self.is_paused = False  # As by SIGSTOP: it answers nothing, and its streams stand still.
        self.cache_config = CPU_CONFIG
        self.fails_with = 0  # The status of every answer but a probe's.
        self.breaks_after: int | None = None  # It hangs up on a stream after this many tokens, once.
        self.breaks_with = ""  # If set, it does not hang up then, but ends the reply with `abort` or `error`.
        self.dies_as_it_breaks = False
        self.cuts_calls = False  # If not, the last token of a chat's tool calls counts as an EOS.
        self.checks_window = False  # As it renders a chat.
        self.whole_tool = "weather"  # What its parser for whole replies takes each call's name to be.
        self.has_connector = self.is_dead = self.is_hung = False
        self.reports_hits, self._trial_salts = True, set[str]()
        self.responses_status = 200  # That route always reports the hit.
        self.counts_hits, self.prompt_tokens, self.hit_tokens = False, 0, 0  # In its metrics.
        self.reports_misses = self.takes_chat_tokens = True  # The Rust frontend does neither.
        self.chats_fail_with, self.fails_trial_chats = 0, True  # The status of its chat route, if that fails.
        self.has_render_route, self.parses_reasoning = True, False
        self.window_tokens = self.default_max_tokens = self.max_tokens_cap = WINDOW_TOKENS
        self.parses_tools, self.preamble = True, ""  # Its template puts that before an examination's chats.
        self.served_name, self.other_names = "base", list[str]()
        self.generates = True  # An embedding model does not.
        # If there is one, it gives the texts of a chat's prompt, or nothing if it refuses that chat.
        self.template: Callable[[dict[str, Any]], list[str] | None] | None = None
        self.renders, self.model_source = 0, "maker/model"
        self.word_caches = [set[str](), set[str]()]  # Of its two tokenizers, which take turns.
        self.renderer = asyncio.Lock()  # It has one thread for chats.
        self.spell: Callable[[list[int]], str] = lambda tokens: " word" * len(tokens)
        self.say: Callable[[list[int]], str] = lambda tokens: (
            " word" * len(tokens)
        )  # In a reply, where a special token has no text.
        self.weights = 0  # Engines with different weights say different things, even greedily.
        self.adapter_weights, self.adapter_source, self.reloads_adapters = 0, "maker/adapter", False
        self.rounding: Callable[[list[int]], float] = lambda _: 0.0  # How far it moves a prompt's logprobs.
        self.spoils_top_logprobs = False  # Of all the requests in a batch, once it has had such a call.
        self.has_development_routes = False
        self.compiled: asyncio.Event | None = None  # If there is one, a new grammar takes until it is set.
        self.compiling, self._grammars = 0, set[str]()
        self.backend = ""  # For grammars, once it has one.
        self.boots = 0  # When this rises, what it was doing stops without a word, as at a power cut.
        self.cut_at = ""  # A power cut comes while it is next asked for this page. It catches no other page.
        self.started_s = 1e9  # As its metrics show it. With several API servers they show none.
        self.ready_s = 0.0  # When its HTTP server was built, if its metrics show that.
        self.first_scoring_s = 0.0  # vLLM compiles some code the first time that it is asked for logprobs.
        self.bad_gateways = 0  # A proxy in front of it answers so many replies with a 502.
        self.hangs_up = False  # On every health check.
        self.dies_of: list[int] | None = None  # A prompt that kills it.
        self.step_tokens, self._prefilling_tokens = STEP_TOKENS, 0
        self.lease_s, self.fetch_s = 30.0, 0.0  # For its exports, and from taking a hand-off to fetching it.
        self.counts_expiries, self.unfetched_until_s = True, list[float]()
        self._spoiled: set[tuple[object, ...]] = (
            set()
        )  # Prompts, with their salts, that were fetched too late.
        self.event_tokens, self.spelling = 1, "t"  # A busy vLLM puts several tokens in one event.
        self.capacity_blocks, self.used = 4096, 0.0
        self.caches_prefixes, self.adapter_slots = True, 2
        self.unloads, self.other_adapters = 0, list[str]()
        self.sliding_window: int | None = None
        self.scored_token_s = 0.0  # For each token of an examination's prompts. They take part in its steps.
        self.steps_again_s = 0.0  # Until then, on the monotonic clock, it is in one slow step.
        self.running: int | None = None  # What its metrics say, if anything.
        self.waiting: int | None = None  # Likewise.
        self.slots, self.made_tokens = asyncio.Semaphore(UNBOUNDED), 0  # As with `--max-num-seqs`.
        self.preemptions: int | None = None
        self.logs_stats = True  # If not, its metrics do not count tokens.
        self.max_queued, self._queued = UNBOUNDED, 0  # As with `--max-num-queued-reqs`.
        self.turned_away, self.is_full_after_200 = 0, False  # It says so in the stream, as after a race.
        self.is_draining = False  # As after SIGTERM, with `--shutdown-timeout`: it aborts new requests.
        self.is_hybrid = (
            False  # As with Mamba layers, it splits and caches at a prompt's last block boundary.
        )
        self.block_tokens = BLOCK_TOKENS
        self.has_plugin, self.follows_seeds = False, True  # The second is about replies that it continues.
        self.sureness = 0.0  # The chance that it draws its likeliest token, in a trial of the plugin.
        self.is_float32: bool | None = True  # What the door says, unless its logits are coarse.
        self.plugin_has_door = True  # That of an earlier release has not.
        self.api_servers = 1  # They take turns to answer.
        self.shelf: fake_shelf.FakeShelf | None = None
        self.replay_token_s = 0.0  # What its parsers take for each delivered token.
        self.version = ""  # As it shows it.
        self.has_rust_frontend = False  # It then shows no settings of its cache.
        self.drafts = False  # As with speculative decoding.
        self.ranks, self._turns = 1, itertools.count()  # Data-parallel. Each has a cache of its own.
        self._answers = itertools.count()
        self.times_calls = False  # Its metrics show how long it has spent on each method.
        self.spent_s = {"GET": 1.0, "PATCH": 0.0, "PUT": 0.0, "DELETE": 0.0}
        self.prefilled_tokens = 0
        self.scorings = self.scored_tokens = 0  # The calls of examinations, and the tokens that they made.
        self.can_fetch = self.has_adapter = True
        self.running_blocks, self.peak_blocks = dict[int, int](), 0
        self._cached: set[tuple[int, ...]] = set()
        self._decoded: set[tuple[int, ...]] = set()  # Those of them that a reply has run on.
        self.caches_replies = True  # A model with sliding windows keeps few of those blocks.

    async def start(self, port: int = 0) -> str:
        app = web.Application(client_max_size=2**26)
        app.add_routes(
            [web.get("/{page:.*}", self._get), web.post("/v1/{chat:(chat/)?}completions", self._complete)]
        )
        app.add_routes(
            [web.post("/tokenize", self._tokenize), web.post("/v1/chat/completions/render", self._render)]
        )
        app.add_routes(
            [
                web.post("/detokenize", self._detokenize),
                web.post("/v1/chat/completions/derender", self._derender),
                web.post("/v1/responses", self._respond),
                web.post("/v1/completions/render", self._show_defaults),
            ]
        )
        app.add_routes(
            [web.route(method, "/{page:.*}", self._no_route) for method in ("PATCH", "PUT", "DELETE")]
        )
        app.on_response_prepare.append(self._name_process)
        self.runner = web.AppRunner(app, handler_cancellation=True, shutdown_timeout=0.1)
        await self.runner.setup()
        await web.TCPSite(self.runner, "127.0.0.1", port).start()
        return f"http://127.0.0.1:{self.runner.addresses[0][1]}"

    async def body_of(self, http: web.Request) -> Any:
        return await http.json()

    @property
    def has_door(self) -> bool:
        return self.has_plugin and self.plugin_has_door

    async def _name_process(self, http: web.Request, response: web.StreamResponse) -> None:
        if self.has_door and ASK_HEADER in http.headers:
            start = http.host, self.boots, self.started_s, self.ready_s
            response.headers[PROCESS_HEADER] = f"{start} {next(self._answers) % self.api_servers}"

    async def _take_time(self, seconds: float) -> None:
        boots = self.boots
        await asyncio.sleep(seconds)
        while self.is_paused or boots != self.boots or time.monotonic() < self.steps_again_s:
            await asyncio.sleep(0.01)

    def weights_now(self, body: dict[str, Any]) -> float:
        return self.weights + (self.adapter_weights if body["model"] == "adapter" else 0)

    def _next_quirk(self) -> int:
        return self.quirk if self.repeats_itself else next(_QUIRKS)

    async def _no_route(self, http: web.Request) -> web.Response:
        self.spent_s[http.method] += 0.001 + next(_QUIRKS) / 1e9
        return web.Response(status=404)

    async def _get(self, http: web.Request) -> web.Response:
        if http.path == self.cut_at:
            self.boots, self.cut_at = self.boots + 1, ""
            await asyncio.Future()
        await asyncio.sleep(0)
        while self.is_paused:
            await asyncio.sleep(0.01)
        if self.hangs_up and http.transport:
            http.transport.close()
        if self.is_dead:
            return web.Response(status=503)
        if http.path == "/v1/load_lora_adapter":
            return web.Response(status=405 if self.reloads_adapters else 404)
        if http.path == "/version":
            names = ["version", *["rust_frontend_version"] * self.has_rust_frontend]
            return web.json_response(dict.fromkeys(names, self.version), status=200 if self.version else 404)
        if http.path == "/v1/completions":
            return web.Response(status=405 if self.generates else 404)
        if http.path == "/collective_rpc":
            return web.Response(status=405 if self.has_development_routes else 404)
        if http.path.rstrip("/") == "/metrics":
            own = "http_request_duration_highr_seconds_created 1e9"  # All that one of several servers finds.
            return web.Response(text=metrics_of(self) if self.started_s or not http.query else own)
        adapter = {
            "id": "adapter",
            "root": self.adapter_source,
            "parent": self.served_name,
            "max_model_len": None,
        }
        adapters = [*[adapter] * self.has_adapter, *[adapter | {"id": name} for name in self.other_adapters]]
        base = {"root": self.model_source, "parent": None, "max_model_len": self.window_tokens}
        bases = [base | {"id": name} for name in (self.served_name, *self.other_names)]
        return web.json_response({"data": adapters + bases})

    def _learn_words(self, body: dict[str, Any]) -> None:
        self.word_caches.reverse()
        for word in _words_of(body):
            if len(self.word_caches[0]) < 10_000:
                self.word_caches[0].add(word)

    def prompt_for(self, body: dict[str, Any]) -> list[int]:
        if not (self.template and "messages" in body):
            return prompt_for(body)
        if texts := self.template(body.get("chat_template_kwargs", {}) | body):
            return prompt_for({"prompt": " ".join(texts)})
        raise web.HTTPBadRequest(text=json.dumps(_error("The template refuses that chat.")))

    async def _tokenize(self, http: web.Request) -> web.Response:
        body = await self.body_of(http)
        if _words_of(body)[-1:] == ["Examined."]:  # Its template ends a turn with an EOS.
            return web.json_response({"tokens": [EOS]})
        if "Examination:" in (words := _words_of(body)):  # Its tokens are characters, and below zero.
            if (has_image := bool(_images_in(body))) and not self.image_tiles:
                return web.json_response(_error("It is not a multimodal model."), status=400)
            text = (
                self.preamble * ("messages" in body)
                + "".join(words)
                + "<tile>" * has_image * self.image_tiles
            )
            return web.json_response({"tokens": [-ord(each) for each in text]})
        self._learn_words(body)
        if str(body.get("prompt")).startswith("Nonsense:"):
            return web.json_response({"tokens": []})
        self.renders += 1
        body.pop("response_format", None)
        return web.json_response({"tokens": self.prompt_for(body)})

    async def _detokenize(self, http: web.Request) -> web.Response:
        tokens = (await self.body_of(http))["tokens"]
        return web.json_response(
            {"prompt": "".join([chr(-each) for each in tokens if each < 0]) or self.spell(tokens)}
        )

    async def _show_defaults(self, _: web.Request) -> web.Response:
        shown = [{"sampling_params": self.defaults}]
        return web.json_response(shown) if self.has_render_route else web.Response(status=404)

    async def _derender(self, _: web.Request) -> web.Response:
        call = {"id": f"call-{id(self)}", "function": {"name": self.whole_tool}}
        parsed = {"choices": [{"message": {"tool_calls": [call]}}]}
        return web.json_response(parsed, status=200 if self.has_render_route else 404)

    async def _render(self, http: web.Request) -> web.Response:
        if not self.has_render_route:
            return web.Response(status=403)
        self.renders += 1
        body = await self.body_of(http)
        self._learn_words(body)
        async with self.renderer:
            pass
        while self.is_hung:
            await asyncio.sleep(0.01)
        if body["messages"][0]["role"] == "tool":
            return web.json_response(_error("The template wants a question first."), status=400)
        if len(prompt_for(body)) > self.window_tokens and self.checks_window:
            return web.json_response(_error("This model's maximum context length is less."), status=400)
        limit = {"max_tokens": body.get("max_tokens", self.default_max_tokens)}
        parser: Any = {"reasoning_parser_kwargs": {} if self.parses_reasoning else None}
        prompt, images = self.prompt_for(body), _images_in(body)
        features = {"features": fake_images.features_of(prompt, images) if images else None}
        return web.json_response({"token_ids": prompt, "sampling_params": limit} | parser | features)

    def _answer_greeting(self, body: dict[str, Any]) -> web.Response:
        if body.get("min_tokens"):
            complaint = f"min_tokens must be less than or equal to max_tokens={self.default_max_tokens}"
            return web.json_response(_error(complaint), status=400)
        if body.get("tool_choice") in ("auto", "required") and not self.parses_tools:
            return web.json_response(_error("That needs --enable-auto-tool-choice."), status=400)
        usage: Any = {"completion_tokens_details": {"reasoning_tokens": 0} if self.parses_reasoning else None}
        choice = {"logprobs": {"content": [{"logprob": -self.pixel_mean}] * ("images" in body)}}
        if self._ending_under_grammar(body):  # Each parser spells a call in its own way.
            choice |= {"token_ids": list(self.whole_tool.encode())}  # type: ignore[dict-item]
        return web.json_response({"prompt_token_ids": body["prompt"], "usage": usage, "choices": [choice]})

    def _usage_with(self, cached_tokens: int, body: dict[str, Any]) -> dict[str, Any]:
        self.prompt_tokens += len(body["prompt"])
        self.hit_tokens += cached_tokens
        is_shown = self.reports_hits and (cached_tokens or self.reports_misses)
        is_shown = is_shown or "input" in body
        return {"prompt_tokens_details": {"cached_tokens": cached_tokens} if is_shown else None}

    async def _respond(self, http: web.Request) -> web.StreamResponse:
        if self.responses_status != 200:
            return web.json_response(_error("No responses."), status=self.responses_status)
        body = await self.body_of(http)
        prompt = body["kv_transfer_params"].pop("prompt_token_ids")
        http.match_info["chat"] = ""
        answer = await self._answer(http, body | {"prompt": prompt, "max_tokens": body["max_output_tokens"]})
        if answer.status != 200 or not isinstance(answer, web.Response):
            return answer
        said = json.loads(answer.text or "")
        usage = {"input_tokens": len(prompt), "output_tokens": 1}
        usage["input_tokens_details"] = said["usage"]["prompt_tokens_details"]
        return web.json_response(said | {"usage": usage})

    async def _complete(self, http: web.Request) -> web.StreamResponse:
        if not self.generates:
            return web.json_response({"detail": "Not Found"}, status=404)
        body = self.defaults | await self.body_of(http)
        places = len(body["prompt"]) if isinstance(body.get("prompt", [0])[0], list) else 1
        if self._queued + places > self.max_queued:
            self.turned_away += 1
            is_late = self.is_full_after_200 and body.get("stream")
            full = _error("The engine is busy.", code=503)
            return _one_event(full) if is_late else web.json_response(full, status=503)
        if self.is_draining:
            aborted = {"choices": [{"index": 0} | _ABORTED] * places}
            return _one_event(aborted) if body.get("stream") else web.json_response(aborted)
        if self.drafts and "logit_bias" in body:
            return web.json_response(_error("Speculative decoding does not support logit_bias."), status=400)
        self._queued += places
        try:
            return await self._answer(http, body)
        finally:
            self._queued -= places

    async def _answer(self, http: web.Request, body: dict[str, Any]) -> web.StreamResponse:
        if body["model"] == "adapter" and not self.has_adapter:
            self.calls.append(body)
            return web.json_response(_error("The model does not exist.", code=404), status=404)
        body |= fake_plugin.fields_in(body) if self.has_plugin else {}
        if fake_plugin.is_a_trial(body):
            answer = fake_plugin.answer_to_trial(
                body, follows_seeds=self.follows_seeds, sureness=self.sureness
            )
            return web.json_response(answer)
        if (
            self.shelf
            and fake_shelf.order_in(body) is not None
            and body["cache_salt"].startswith(b"probe".hex())
        ):
            return web.json_response(self.shelf.answer_to_trial(body))
        if "logit_bias" in body and body.get("max_tokens") == 1:
            forced = [int(token) for token in body["logit_bias"]]
            said = {"text": self.say(forced), "token_ids": forced, "finish_reason": "length"}
            return web.json_response({"choices": [said]})
        if body.get("prompt") == [0] and "allowed_token_ids" in body:
            last_tokens = [[0], [EOS], *[each[-1:] for each in self.replies]]  # Zero stands for a hidden one.
            is_eos = not self.cuts_calls and body["allowed_token_ids"] in last_tokens
            return web.json_response({"choices": [{"finish_reason": "stop" if is_eos else "length"}]})
        if weights := self.weights_now(body):
            body["weights"] = weights
        if self.bad_gateways and body.get("stream"):
            self.bad_gateways -= 1
            return web.Response(status=502, text="Bad Gateway")
        self.is_dead |= "prompt_logprobs" in body and bool(self.running_blocks)  # As with LoRA on a CPU.
        is_examined = "return_tokens_as_token_ids" in body and body["cache_salt"].startswith(b"probe".hex())
        self.scorings += is_examined
        self.spoils_top_logprobs |= "logprob_token_ids" in body
        if is_examined and isinstance(body["prompt"][0], list):
            scoring_s, self.first_scoring_s = self.first_scoring_s, 0.0
            tokens = sum(map(len, body["prompt"]))
            self._prefilling_tokens += tokens
            try:
                await asyncio.sleep(scoring_s + tokens * self.scored_token_s)
            finally:
                self._prefilling_tokens -= tokens
            scores = [
                self._scores_for(body, -10.0 - weights - self.rounding(each)) for each in body["prompt"]
            ]
            self.scored_tokens += len(scores) * body["max_tokens"]
            return web.json_response({"choices": scores})
        if is_examined:
            return web.json_response({"choices": [_race_of_two_tokens(body)]})
        is_trial = body.get("cache_salt", "probe").startswith(("probe", b"probe".hex()))
        if http.match_info["chat"]:
            if self.chats_fail_with and (self.fails_trial_chats or not is_trial):
                return web.json_response(
                    _error("No chats.", code=self.chats_fail_with), status=self.chats_fail_with
                )
            given = body.get("kv_transfer_params", {}).pop("prompt_token_ids", None)
            if images := _images_in(body):
                body["images"], given = images, None
            body["prompt"] = given if given and self.takes_chat_tokens else self.prompt_for(body)
            if is_trial and not body.get("stream"):
                return self._answer_greeting(body)
        elif (
            is_trial and len(body["prompt"]) > 1 and not any(body["prompt"])
        ):  # To see whether it shows a hit.
            hit_tokens = (len(body["prompt"]) - 1) // self.block_tokens * self.block_tokens
            usage = self._usage_with(hit_tokens * (body["cache_salt"] in self._trial_salts), body)
            self._trial_salts.add(body["cache_salt"])
            return web.json_response({"choices": [{}], "usage": usage})
        body["max_tokens"] = min(body["max_tokens"], self.max_tokens_cap)
        if body.get("min_tokens", 0) > body["max_tokens"]:
            complaint = f"min_tokens must be less than or equal to max_tokens={body['max_tokens']}"
            return web.json_response(_error(complaint), status=400)
        is_probe = body["prompt"] == [0]
        self.calls += [] if is_probe else [body]
        while self.is_hung:
            await asyncio.sleep(0.01)
        if (grammar := repr(body.get("response_format"))) != "None" and grammar not in self._grammars:
            self.compiling += 1
            await (self.compiled.wait() if self.compiled else asyncio.sleep(0))
            self._grammars.add(grammar)
        if self.backend == "xgrammar" and "(?i)" in repr(body.get("structured_outputs")):
            return _one_event(_error("Internal server error", code=500))
        if is_trial and body.get("stream") and (ending := self._ending_under_grammar(body)):
            return _one_event({"choices": [ending]})
        if is_probe and body.get("stream"):
            opens_door = self.has_door and HIT_FIRST in body.get("vllm_xargs", ())
            first = {HIT_FIRST: 0, IS_FLOAT32: self.repeats_itself and self.is_float32}
            return _one_event(first) if opens_door else web.Response()
        if not self.can_fetch and "prompt_tokens" in body.get("kv_transfer_params", {}):
            return _failed_fetch(body)
        async with self.slots:
            return await self._run(http, body)

    def _ending_under_grammar(self, body: dict[str, Any]) -> dict[str, Any] | None:
        """Its first grammar fixes its backend. Only guidance has `allOf`, and it lacks `oneOf`."""
        is_forced = body.get("tool_choice") == "required"
        if not (grammar := body.get("response_format") or body.get("structured_outputs") or is_forced):
            return None
        fallback = "outlines" if "patternProperties" in repr(grammar) else "guidance"
        self.backend = self.backend or (fallback if "allOf" in repr(grammar) else "xgrammar")
        if self.backend == "guidance" and ("oneOf" in repr(grammar) or body.get("stop")):
            return {"finish_reason": "stop", "stop_reason": next(iter(body.get("stop", ())), None)}
        return {"finish_reason": "length"}

    async def _run(self, http: web.Request, body: dict[str, Any]) -> web.StreamResponse:
        prompt, is_probe = body["prompt"] + body.get("delivered", []), body["prompt"] == [0]
        if "delivered" in body and "prompt_tokens" in body.get("kv_transfer_params", {}):
            return web.json_response(_error("A continuation cannot be used with a hand-off."), status=400)
        assert max(prompt) < 2**31, "a mark for an image has reached an engine"
        prompt = fake_images.as_cached(prompt, body.get("images", []))
        await self._fetch(body)
        if self.image_s and "images" in body:
            self.steps_again_s = time.monotonic() + self.image_s
        ends = range(self.block_tokens, len(prompt), self.block_tokens)
        rank = int(http.headers.get(_RANK, next(self._turns) % self.ranks))
        if rank >= self.ranks:
            return web.json_response(_error(f"data_parallel_rank {rank} is out of range"), status=400)
        cached_tokens = max((end for end in ends if (rank, *prompt[:end]) in self._cached), default=0)
        order = fake_shelf.order_in(body) or {}
        if self.shelf and "load" in order:
            if (loaded_tokens := self.shelf.load(body, cached_tokens)) is None:
                return _failed_fetch(body)
            cached_tokens = loaded_tokens
        self.prefilled_tokens += 0 if is_probe else len(prompt) - cached_tokens
        step_tokens = await self._prefill(len(prompt) - cached_tokens)
        if self.shelf and "save" in order:
            async with self._lane:
                for layer in range(fake_shelf.LAYERS):
                    await asyncio.sleep(
                        self.prompt_token_s * (len(prompt) - cached_tokens) / fake_shelf.LAYERS
                    )
                    self.shelf.save(body, layer)
        elif self.prompt_token_s:
            async with self._lane:
                await asyncio.sleep(self.prompt_token_s * (len(prompt) - cached_tokens))
        is_seeded = "seed" in body and body.get("temperature") != 0 and self.cache_config == CPU_CONFIG
        is_seeded &= not self.has_plugin
        is_split = step_tokens > self.step_tokens or (self.is_hybrid and cached_tokens < max(ends, default=0))
        self.is_dead |= (is_seeded and is_split) or prompt == self.dies_of
        if (
            body["model"] not in (self.served_name, "adapter")
            or self.is_dead
            or (self.fails_with and not is_probe)
        ):
            return web.json_response(_error("a secret of the operator's"), status=self.fails_with or 500)
        if body.get("top_p") == 0:
            return web.json_response(_error("top_p must be in (0, 1]", "top_p"), status=400)
        self._cached |= {(rank, *prompt[:end]) for end in (ends[-1:] if self.is_hybrid else ends)}
        cached_tokens *= "delivered" not in body
        usage = self._usage_with(cached_tokens, body)
        if body.get("stream"):
            try:
                return await self._stream(http, body, usage, cached_tokens)
            finally:
                self.running_blocks.pop(id(body), None)
        if body.get("return_token_ids"):
            return await self._whole(body, usage)
        hands_off = self.has_connector and body.get("kv_transfer_params", {}).get("do_remote_decode")
        params: dict[str, float] | None = {"prompt_tokens": len(prompt)} if hands_off else None
        if params and tuple(prompt[:cached_tokens]) in self._decoded and cached_tokens + 1 == len(prompt):
            params["is_a_replys_own"] = True  # vLLM does not say so. It lets a checker tell a true move.
        if params and self.lease_s < 30:
            params["until_s"] = time.monotonic() + self.lease_s
            self.unfetched_until_s += [params["until_s"]] * is_probe
        return web.json_response({"choices": [{}], "usage": usage, "kv_transfer_params": params})

    def _scores_for(self, body: dict[str, Any], logprob: float) -> dict[str, Any]:
        """As on a CPU, only its coarse logits show that it does not repeat itself."""
        step = 2**-13 * self.repeats_itself
        top = {f"token_id:{rank}": logprob - rank * step for rank in range(body["logprobs"] + 1)}
        count = body["max_tokens"]
        return {
            "token_ids": [5] * count,
            "logprobs": {"token_logprobs": [logprob] * count, "top_logprobs": [top] * count},
        }

    async def _fetch(self, body: dict[str, Any]) -> None:
        """Like NIXL it does not check the lease, and caches what it read."""
        key = (body.get("cache_salt"), *body["prompt"])
        if until_s := body.get("kv_transfer_params", {}).get("until_s"):

            def read() -> None:
                self._spoiled |= {key} if time.monotonic() > until_s else set()

            asyncio.get_running_loop().call_later(self.fetch_s, read)  # An abort comes too late.
            await asyncio.sleep(self.fetch_s + 0.01)
        if key in self._spoiled:
            body["weights"] = 1

    async def _prefill(self, tokens: int) -> int:
        """Returns how full the step was with this prompt and those ahead of it."""
        step_tokens = self._prefilling_tokens = self._prefilling_tokens + tokens
        try:
            if self.requests_stop_streams:
                time.sleep(self.prefill_s)
            else:
                await self._take_time(self.prefill_s)
        finally:
            self._prefilling_tokens -= tokens
        return step_tokens

    async def _whole(self, body: dict[str, Any], usage: Any) -> web.Response:
        tokens = self.reply_to(body, self._next_quirk())
        self.replies.append(tokens)
        made, self.breaks_after = tokens[: self.breaks_after], None
        for _ in made:
            await self._take_time(self.token_s)
            self.made_tokens += 1
        if made != tokens and self.breaks_with != "abort":
            return web.json_response(_error("Internal server error", code=500), status=500)
        choice = whole_choice_for(body, made, self.whole_tool)
        if made != tokens and choice["finish_reason"] != "tool_calls":  # That hides every other ending.
            choice |= _ABORTED
        self.is_draining |= made != tokens and self.dies_as_it_breaks
        usage |= {"completion_tokens": len(made)}
        return web.json_response(
            {"choices": [_as_shown(choice, body)], "usage": usage, "prompt_token_ids": body["prompt"]}
        )

    def _cache_reply(self, rank: int, prompt: list[int], tokens: list[int], start: int, end: int) -> None:
        """A block is cached once the token after it has been made."""
        for made in range(start, end):
            if (len(prompt) + made) % BLOCK_TOKENS == 0 and self.caches_replies:
                self._decoded.add(context := (*prompt, *tokens[:made]))
                self._cached.add((rank, *context))

    async def _stream(
        self, http: web.Request, body: dict[str, Any], usage: Any, hit: int
    ) -> web.StreamResponse:
        response = web.StreamResponse()
        writer = fake_plugin.EventWriter(
            response.write, body.get("vllm_xargs", {}) if self.has_door else {}, hit
        )
        send = writer.send
        await response.prepare(http)
        if max(body["prompt"]) > 100_000 and "messages" not in body:
            await send(_error("Token id is out of vocabulary"))
            return response
        fetched = body.get("kv_transfer_params", {}).get("prompt_tokens", len(body["prompt"]))
        # Another prompt's KV spoils it.
        tokens = self.reply_to(body, self._next_quirk() + fetched - len(body["prompt"]))
        self.replies.append(tokens)
        cached_prompt = fake_images.as_cached(body["prompt"], body.get("images", []))
        with suppress(ConnectionError):
            if "messages" in body:
                opening = {"index": 0, "delta": {"role": "assistant", "content": ""}}
                await send({"choices": [opening], "prompt_token_ids": body["prompt"]})
            step, replayed = 1 if body.get("by_token") else self.event_tokens, len(body.get("delivered", ()))
            for start in range(0, len(tokens), step):
                count = min(start + step, len(tokens))
                await self._take_time(self.token_s if count > replayed else self.replay_token_s)
                self.made_tokens += max(count - max(start, replayed), 0)
                self._cache_reply(int(http.headers.get(_RANK, 0)), cached_prompt, tokens, start, count)
                self.running_blocks[id(body)] = -(-(len(body["prompt"]) + count) // BLOCK_TOKENS)
                self.peak_blocks = max(self.peak_blocks, sum(self.running_blocks.values()))
                choice = _as_shown(choice_for(body, tokens, start, count, self.spelling), body)
                is_counted = "continuous_usage_stats" in body.get("stream_options", ())
                await send(
                    {"choices": [choice]} | ({"usage": {"completion_tokens": count}} if is_counted else {})
                )
                if count == self.breaks_after and count > replayed and http.transport:
                    self.breaks_after, self.is_dead = None, self.is_dead or self.dies_as_it_breaks
                    await writer.drain()
                    if not self.breaks_with and http.transport:
                        http.transport.close()
                    aborted = {"choices": [{"index": 0, "token_ids": []} | _ABORTED]}
                    await send(
                        aborted if self.breaks_with == "abort" else _error("Internal server error", code=500)
                    )
                    break
            await send({"choices": [], "usage": usage})
            await writer.drain()
        return response


def _images_in(body: dict[str, Any]) -> list[tuple[str, int]]:
    try:
        return fake_images.images_in(body)
    except ValueError as error:
        raise web.HTTPBadRequest(text=json.dumps(_error(str(error)))) from None


def _as_shown(choice: dict[str, Any], body: dict[str, Any]) -> dict[str, Any]:
    if body.get("include_reasoning") is False:
        (choice.get("delta") or choice["message"])["reasoning"] = choice["token_ids"] = None
    return choice


def _race_of_two_tokens(body: dict[str, Any]) -> dict[str, Any]:
    """The model likes the first better. Once that has been said, penalties count against it."""
    one, other = body.get("allowed_token_ids", (5, 6))
    lead = 0.5 - body.get("presence_penalty", 0) - body.get("frequency_penalty", 0)
    is_greedy = body.get("temperature") == 0 or body.get("top_k") == 1
    top = {f"token_id:{one}": -1.0, f"token_id:{other}": -1.5}
    second = one if is_greedy and lead > 0 else other
    logprobs = {"token_logprobs": [-1.0, top[f"token_id:{second}"]], "top_logprobs": [top, top]}
    return {"token_ids": [one, second], "logprobs": logprobs}


def _failed_fetch(body: dict[str, Any]) -> web.Response:
    failure = _error("Internal server error", code=500)
    if not body.get("stream"):
        return web.json_response(failure, status=500)
    opening = {"choices": [{"index": 0, "delta": {"role": "assistant"}}], "prompt_token_ids": body["prompt"]}
    events = [opening] * ("messages" in body) + [failure]
    return web.Response(text="".join(f"data: {json.dumps(each)}\n\n" for each in events))


def _one_event(event: object) -> web.Response:
    return web.Response(text=f"data: {json.dumps(event)}\n\n")


def _error(message: str, param: str | None = None, code: int = 400) -> dict[str, Any]:
    return {"error": {"message": message, "param": param, "code": code}}


async def _serve_for_ever() -> None:
    """As a program, it takes vLLM's `--port` and `--served-model-name`, and a little time for each token."""
    engine = FakeVllm()
    if "--served-model-name" in sys.argv:
        engine.served_name = sys.argv[sys.argv.index("--served-model-name") + 1]
    engine.prompt_token_s, engine.token_s = 0.0002, 0.01
    await engine.start(int(sys.argv[sys.argv.index("--port") + 1]))
    await asyncio.Future()


if __name__ == "__main__":
    asyncio.run(_serve_for_ever())
