"""`make demo`: a three-region cluster of real processes keeps its promises while things break around it."""

import asyncio
import os
import signal
import time
from dataclasses import dataclass, field
from itertools import cycle
from typing import Any

import aiohttp
import numpy as np
from rich.console import Console, Group
from rich.live import Live
from rich.panel import Panel
from rich.text import Text

from lanternfall.api.prompt.template import ChatTemplate
from lanternfall.api.prompt.tokenizer import load_tokenizer
from lanternfall.client import connect_async
from lanternfall.config.fleet import BYTES_PER_S_PER_GBPS
from lanternfall.protocol.reference import reply
from lanternfall_lab.emulation.events import SetLink
from lanternfall_lab.loadgen.result import summarise
from lanternfall_lab.loadgen.run import LiveRun
from lanternfall_lab.loadgen.target import Target, own_cluster
from lanternfall_lab.options import Options
from lanternfall_lab.report import show_result

OPTIONS = Options(fleet="demo", workload="light", load=7, warmup_s=2, seconds=32)
_QUESTIONS = ("Why is the sky blue?", "Plan a weekend in Lisbon.", "Explain consensus to a child.")
_REPLY_TOKENS = 200
_SOURCE, _TARGET = "us-east", "eu-west"
_LEGEND = (
    "\nA disaggregated request was prefilled on one pod and decoded on another. A transport is how its KV cache "
    "reached the decode pod. The planner chose each request's pods and transport by cost, and none was forced."
)


@dataclass
class _Chat:
    region: str
    question: str = ""
    words: list[str] = field(default_factory=list)
    request_id: str = ""


class _Demo:
    def __init__(self, target: Target, console: Console, http: aiohttp.ClientSession) -> None:
        self.wrong_chats = 0
        self._target, self._cluster, self._console, self._http = target, target.cluster, console, http
        self._chats = [_Chat(region) for region in target.fleet.region_named]
        self._tokenizer = load_tokenizer(None)
        self._template = ChatTemplate(self._tokenizer.encoder)
        self._started_s, self._over = time.monotonic(), False
        self._link = self._load = ""

    async def run(self) -> bool:
        def note_load(_at_s: float, verdicts: Any) -> None:
            self._load = ", ".join(
                f"{count} {verdict.replace('_', ' ')}" for verdict, count in verdicts.items()
            )

        self._say(
            f"{len(self._cluster.nodes())} processes are up. Replies are random words that can be checked."
        )
        with Live(console=self._console, get_renderable=self._picture, transient=True, refresh_per_second=8):
            async with asyncio.TaskGroup() as tasks:
                load = tasks.create_task(LiveRun(OPTIONS, self._target).run(note_load))
                for n, chat in enumerate(self._chats):
                    tasks.create_task(self._talk(chat, n))
                await self._break_things()
                self._over = True
        result, _ = summarise([load.result()])
        self._console.rule("The score of the background load")
        show_result(result, {})
        self._console.print(_LEGEND, style="dim")
        return result.kept_promises and not self.wrong_chats

    async def _break_things(self) -> None:
        await self._change_link(4.3, "runs at")
        await self._change_link(0.4, "degrades to")
        east, europe, _ = self._chats
        await self._mid_reply(east)
        status = await self._get(self._urls(east.region)[0], f"/v1/requests/{east.request_id}")
        pod = status["plan"]["decode_pod"]
        self._kill(pod, f"decoding the {east.region} chat, {len(east.words)} words in")
        await asyncio.sleep(6)
        await self._mid_reply(europe)
        self._kill(
            self._cluster.nodes("scheduler", europe.region)[0].name, f"serving the {europe.region} chat"
        )
        await asyncio.sleep(3)
        await self._change_link(4.3, "recovers to")

    async def _change_link(self, gbps: float, verb: str) -> None:
        await asyncio.to_thread(self._cluster.apply, SetLink(source=_SOURCE, target=_TARGET, gbps=gbps))
        changed_s = time.monotonic()
        self._say(f"The link from {_SOURCE} to {_TARGET} {verb} {gbps} Gb/s. No node is told.", "yellow")
        measured_gbps = 0.0
        while abs(measured_gbps - gbps) > gbps / 4 and time.monotonic() < changed_s + 10:
            await asyncio.sleep(0.1)
            for gate in self._cluster.nodes("link", _SOURCE):
                capacities = (await self._get(gate.url, "/health"))["capacity_bytes_per_s"]
                measured_gbps = (
                    capacities.get(_TARGET, measured_gbps * BYTES_PER_S_PER_GBPS) / BYTES_PER_S_PER_GBPS
                )
            self._link = f"{_SOURCE} to {_TARGET}: {gbps} Gb/s, and its gate measures {measured_gbps:.1f}"
        self._say(f"{time.monotonic() - changed_s:.1f} s later, its gate measures {measured_gbps:.1f} Gb/s.")
        await asyncio.sleep(3)

    async def _mid_reply(self, chat: _Chat) -> None:
        while not _REPLY_TOKENS / 8 < len(chat.words) < _REPLY_TOKENS / 2:
            await asyncio.sleep(0.05)

    def _kill(self, name: str, doing: str) -> None:
        os.kill(next(node.pid for node in self._cluster.nodes() if node.name == name), signal.SIGKILL)
        self._say(f"kill -9 {name}, which was {doing}.", "bold red")

    async def _talk(self, chat: _Chat, first: int) -> None:
        """Through the stock SDK, with our transport under it."""
        async with connect_async(self._urls(chat.region), self._cluster.api_key) as client:
            for chat.question in cycle(_QUESTIONS[first:] + _QUESTIONS[:first]):
                if self._over:
                    return
                stream = await client.chat.completions.create(
                    model=self._target.fleet.model,
                    messages=[{"role": "user", "content": chat.question}],
                    max_tokens=_REPLY_TOKENS,
                    stream=True,
                    extra_body={"ignore_eos": True},
                )
                chat.request_id = stream.response.headers["X-Request-Id"]
                async for chunk in stream:
                    chat.words += (chunk.choices[0].delta.content or "").split()
                self._check(chat)
                chat.words = []

    def _check(self, chat: _Chat) -> None:
        prompt = np.frombuffer(self._template.encode(("user",), [chat.question]), np.uint32)
        tokens, _ = reply(prompt, self._tokenizer.alphabet, _REPLY_TOKENS, ignore_eos=True)
        exact = chat.words == self._tokenizer.decode(tokens).split()
        self.wrong_chats += not exact
        verdict = f"{len(chat.words)} words, {'exact' if exact else 'WRONG'}"
        self._say(f'{chat.region}: "{" ".join(chat.words[:4])} ..." {verdict}', "green" if exact else "red")

    def _urls(self, region: str) -> list[str]:
        return [node.url for node in self._cluster.nodes("scheduler", region)]

    async def _get(self, url: str, path: str) -> Any:
        async with self._http.get(
            url + path, headers={"Authorization": f"Bearer {self._cluster.api_key}"}
        ) as answer:
            return await answer.json()

    def _say(self, text: str, style: str = "") -> None:
        stamp = f"{time.monotonic() - self._started_s:5.1f} s  "
        self._console.print(Text.assemble((stamp, "dim"), (text, style)), soft_wrap=True)

    def _picture(self) -> Group:
        if not self._console.is_terminal:
            return Group()
        shown_words = self._console.width // 5
        panels = [
            Panel(
                " ".join(c.words[-shown_words:]),
                title=f"{c.region}: {c.question}",
                title_align="left",
                height=5,
            )
            for c in self._chats
        ]
        return Group(*panels, Text(self._link, "yellow"), Text(f"Background load: {self._load}", "dim"))


def demo() -> bool:
    """Returns whether every promise was kept."""

    async def run(target: Target) -> bool:
        async with aiohttp.ClientSession(raise_for_status=True) as http:
            return await _Demo(target, console, http).run()

    console = Console(highlight=False)
    console.print("Starting a cluster in three regions...")
    with own_cluster(OPTIONS) as target:
        return asyncio.run(run(target))
