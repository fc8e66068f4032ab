"""Open-loop clients, well and badly behaved.

Each follows its request to the end, then asks the request log about it.
"""

import asyncio
import json
from collections import deque
from random import Random
from time import monotonic

from tools.audit import client
from tools.audit.oracle import Oracle
from tools.audit.record import Bookmark, Exchange, Json, Lookup, Record
from tools.audit.site import Site

MANNERS = {
    "steady": 8,  # Resumes from its last id whenever it must.
    "hopping": 3,  # Also hangs up twice on purpose, and resumes from any earlier id.
    "replaying": 2,  # After the end, resumes from its last id, and then from an earlier one.
    "hurried": 1,  # Asks for more than its deadline can hold, and resumes after the error.
    "plain": 2,  # Never resumes, unless it asked to and is let go for want of pods.
    "quitting": 1,  # Hangs up early in a long reply, for good.
    "unstreamed": 1,
}
REQUEST_LOG_DUE_S = 30  # After the deadline.
REQUEST_LOG_TIMEOUT_S = 180  # Beyond that, for a store that is away.
_POD_START_S = 10


class Traffic:
    def __init__(self, site: Site, oracle: Oracle, record: Record, rng: Random, allowed_s: float) -> None:
        self.site, self.oracle, self.record, self.rng, self.allowed_s = site, oracle, record, rng, allowed_s
        self.openings = [rng.choices(oracle.alphabet, k=size) for size in (0, 127, 128, 700, 2000, 6000)]
        self.conversations: deque[list[int]] = deque(maxlen=50)

    async def offer(self, per_s: float) -> None:
        async with asyncio.TaskGroup() as clients:
            due_s = monotonic()
            while (due_s := due_s + self.rng.expovariate(per_s)) < self.record.until_s:
                await asyncio.sleep(due_s - monotonic())
                clients.create_task(self.visit())

    async def visit(self) -> None:
        if exchange := await self.draw():
            await self.follow(exchange)
            if exchange.accepted:
                await self.ask_request_log(exchange)

    async def burst(self, requests: int, prompt_tokens: int) -> None:
        """More cold prefill at once than the fleet can take on."""
        document = self.rng.choices(self.oracle.alphabet, k=prompt_tokens)
        exchanges = []
        for _ in range(requests):
            prompt = self.rng.choices(self.oracle.alphabet, k=4) + document
            body = self.options("burst") | {"prompt": prompt, "max_tokens": 20}
            expected = await asyncio.to_thread(self.oracle.reply, prompt, body)
            exchanges.append(Exchange("burst", "/v1/completions", body, len(prompt), expected, 90))
        async with asyncio.TaskGroup() as clients:
            for exchange in exchanges:
                clients.create_task(self.follow(exchange))
                await asyncio.sleep(0.01)

    def options(self, manner: str) -> Json:
        rng = self.rng
        options: Json = {"model": self.site.listing["fleet"]["model"], "return_token_ids": True}
        if manner != "unstreamed":
            options |= {"stream": True, "stream_options": {"include_usage": True}}
        if manner in ("hurried", "quitting"):
            return options | {"max_tokens": 600, "ignore_eos": True}
        if rng.random() < 0.1:
            options["service_tier"] = "flex"
        endings: list[Json] = [{}, {"ignore_eos": True}, {"sim_output_tokens": rng.randint(1, 200)}]
        return options | rng.choice(endings) | {"max_tokens": rng.choice((1, 2, 40, 128, 200, 250))}

    async def draw(self) -> Exchange | None:
        rng, oracle = self.rng, self.oracle
        manner = rng.choices(list(MANNERS), list(MANNERS.values()))[0]
        words = rng.choice([*self.openings, *list(self.conversations)[-6:]])
        prompt = words = words + rng.choices(oracle.alphabet, k=rng.randint(1, 300))
        path, body = "/v1/completions", self.options(manner)
        if rng.random() < 0.3:
            path, chat = "/v1/chat/completions", [{"role": "user", "content": oracle.spell(words) + " é✓"}]
            url = rng.choice(self.site.nodes("scheduler"))["url"] + "/tokenize"
            status, text = await self.site.fetch(url, {"model": body["model"], "messages": chat})
            if status != 200:
                return None
            body["messages"], prompt = chat, json.loads(text)["tokens"]
        else:
            body["prompt"] = rng.choice((words, oracle.spell(words)))
        expected = oracle.reply(prompt, body)
        if manner not in ("hurried", "quitting") and rng.random() < 0.35:
            # One stop spans several tokens. The other nearly matches, so that text is held back and then let go.
            hit, miss = (rng.randrange(len(expected.text)) for _ in range(2))
            stops = [expected.text[miss : miss + 120] + "!", expected.text[hit : hit + rng.randint(4, 60)]]
            body["stop"] = stops[: rng.randint(1, 2)]
            expected = oracle.reply(prompt, body)
        if len(words) < 10_000:
            self.conversations.append(words + expected.tokens)
        allowed_s = rng.uniform(1, 8) if manner == "hurried" else self.allowed_s
        exchange = Exchange(manner, path, body, len(prompt), expected, round(allowed_s, 3))
        # Half of the clients that never resume do not ask to be able to, like a stock SDK.
        exchange.asks_for_ids = manner not in ("plain", "quitting") or len(prompt) % 2 == 0
        return exchange

    async def follow(self, exchange: Exchange) -> None:
        rng, manner = self.rng, exchange.manner
        self.record.exchanges.append(exchange)
        hops = {"hopping": 2, "quitting": 1}.get(manner, 0)
        marks: list[Bookmark] = []
        after = None
        shunned: set[str] = set()
        scheduler = self.pick(shunned)
        while True:
            made = await client.attempt(
                self.site, exchange, scheduler, after, (hops and rng.randint(1, 9)) or None
            )
            marks += client.bookmarks(made)
            if manner == "plain" and marks and made.closed == "broken" and self.may_lack_pods(scheduler):
                # It asked to resume, so a scheduler with no pod may let go of it. It is still owed an ending.
                manner = exchange.manner = "steady"
            if (
                made.ended
                or not marks
                or manner in ("plain", "quitting")
                or monotonic() > exchange.deadline_s
            ):
                break
            if made.closed == "left":
                hops, after = hops - 1, rng.choice(marks)
            else:
                after = marks[-1]
                shunned.add(made.scheduler)
                await asyncio.sleep(0.05 if made.after and made.closed != "silent" else 0)
            scheduler = await self.pick_in_time(shunned, exchange)
        if manner == "hurried" and made.ended and marks:
            await client.attempt(self.site, exchange, self.pick(set()), marks[-1], None)
        if manner == "replaying" and made.completed and marks:
            for after in (marks[-1], rng.choice(marks)):
                await client.attempt(self.site, exchange, self.pick(set()), after, None)

    def may_lack_pods(self, scheduler: Json) -> bool:
        """Whether every decode pod of its region has lately been struck, and not merely slowed."""
        struck = {
            victim
            for fault in self.record.faults
            if "slow" not in fault.what and monotonic() < fault.until_s + _POD_START_S
            for victim in fault.victims
        }
        pods = self.site.nodes("decode")
        return all(pod["name"] in struck for pod in pods if pod["region"] == scheduler["region"])

    async def pick_in_time(self, shunned: set[str], exchange: Exchange) -> Json:
        """With time to spare it goes anywhere, frozen or not."""
        while 0 < exchange.deadline_s - monotonic() < 2 + 2 * client.SILENCE_S:
            schedulers = self.site.nodes("scheduler")
            if found := await client.first_to_answer(self.site, self.rng.sample(schedulers, len(schedulers))):
                return found
            await asyncio.sleep(0.05)
        return self.pick(shunned)

    def pick(self, shunned: set[str]) -> Json:
        schedulers = self.site.nodes("scheduler")
        return self.rng.choice([node for node in schedulers if node["name"] not in shunned] or schedulers)

    async def ask_request_log(self, exchange: Exchange) -> None:
        """Asks at once, then when the verdict is due, and twice in all after it is final."""
        await self.look_up(exchange)
        if not exchange.lookups[-1].final:
            await asyncio.sleep(2)
            await self.look_up(exchange)
        due_s = exchange.deadline_s + REQUEST_LOG_DUE_S
        await asyncio.sleep(due_s - monotonic())
        while monotonic() < due_s + REQUEST_LOG_TIMEOUT_S:
            await self.look_up(exchange)
            if sum(lookup.final for lookup in exchange.lookups) >= 2:
                return
            if not exchange.lookups[-1].final:
                await asyncio.sleep(5)

    async def look_up(self, exchange: Exchange) -> None:
        scheduler, asked_s = self.pick(set()), monotonic()
        url = f"{scheduler['url']}/v1/requests/{exchange.attempts[0].request_id}"
        status, text = await self.site.fetch(url, headers=self.site.key)
        body = {
            key: value for key, value in json.loads(text or "{}").items() if key not in ("plan", "timeline")
        }
        exchange.lookups.append(Lookup(asked_s, scheduler["name"], status, body))
