"""Open-loop clients, well and badly behaved.

Each follows its request to the end, then asks the request log about it.
"""

import asyncio
import json
from collections import Counter, deque
from collections.abc import Iterator
from itertools import takewhile
from random import Random
from time import monotonic

from tools.audit import client
from tools.audit.oracle import Oracle, state_of
from tools.audit.outcomes import REQUEST_LOG_DUE_S
from tools.audit.record import Bookmark, Exchange, Json, Lookup, Record
from tools.audit.site import Site

MANNERS = {
    "steady": 8,  # Resumes from its last id whenever it must.
    "hopping": 3,  # Also hangs up twice on purpose, and resumes from any earlier id.
    "replaying": 2,  # After the end, resumes from its last id, and then from an earlier one.
    "hurried": 1,  # Asks for more than its deadline can hold, and resumes after the error.
    "plain": 2,  # Never resumes, unless it asked to and a running scheduler lets it go.
    "quitting": 1,  # Hangs up early in a long reply, for good.
    "unstreamed": 1,  # A third of them have little time.
}
REQUEST_LOG_TIMEOUT_S = 180  # Beyond when an outcome is due, for a store that is away.
TIGHT_S = 15  # The deadline of two requests in five, so that some fall in the middle of a failover.
BURST_REFUSALS = 50  # Enough to end a burst.
_BURST_AT_ONCE = (
    5  # On a crowded machine, one request for each turn of the loop is too few to overload a fleet.
)
_PREFIX_STEP_TOKENS = 32


def prefixes(tokens: list[int]) -> Iterator[int]:
    digest = 0
    for end in range(_PREFIX_STEP_TOKENS, len(tokens) + 1, _PREFIX_STEP_TOKENS):
        yield (digest := hash((digest, *tokens[end - _PREFIX_STEP_TOKENS : end])))


class Traffic:
    def __init__(self, site: Site, oracle: Oracle, record: Record, rng: Random, allowed_s: float) -> None:
        self.site, self.oracle, self.record, self.rng, self.allowed_s = site, oracle, record, rng, allowed_s
        self.openings = [rng.choices(oracle.alphabet, k=size) for size in (0, 127, 128, 700, 2000, 6000)]
        self.conversations: deque[list[int]] = deque(maxlen=50)
        self.sent_prefixes: Counter[int] = Counter()  # Of prompts with their replies.

    async def offer(self, per_s: float) -> None:
        async with asyncio.TaskGroup() as clients:
            due_s = monotonic()
            while (due_s := due_s + self.rng.expovariate(per_s)) < self.record.until_s:
                await asyncio.sleep(due_s - monotonic())
                clients.create_task(self.visit())

    async def visit(self) -> None:
        if drawn := await self.draw():
            exchange, prompt = drawn
            self.sent_prefixes.update(prefixes(prompt + exchange.expected.tokens))
            await self.follow(exchange)
            steps = sum(1 for _ in takewhile(lambda each: self.sent_prefixes[each] > 1, prefixes(prompt)))
            exchange.shared_tokens = (steps + 1) * _PREFIX_STEP_TOKENS - 1
            if exchange.accepted:
                await self.ask_request_log(exchange)

    async def burst(self, most: int, prompt_tokens: int) -> str | None:
        """Cold prefill, sent faster than the fleet can take it on, is soon refused."""
        document = self.rng.choices(range(10), k=prompt_tokens)  # Short ids are quick to send.
        rest, refused = state_of(document, 4), 0

        async def send(opening: list[int]) -> None:
            nonlocal refused
            body, size = self.options("burst") | {"max_tokens": 20}, len(opening) + len(document)
            expected = self.oracle.continuation(state_of(opening) + rest, size, body)
            exchange = Exchange(
                "burst", "/v1/completions", body | {"prompt": opening + document}, size, expected, 90
            )
            await self.follow(exchange)
            exchange.body = body  # The record has no room for such prompts.
            refused += exchange.attempts[0].status == 429

        async with asyncio.TaskGroup() as clients:
            for number in range(most):
                if refused < BURST_REFUSALS:
                    clients.create_task(send(self.rng.choices(self.oracle.alphabet, k=4)))
                    if number % _BURST_AT_ONCE == 0:
                        await asyncio.sleep(0.01 * _BURST_AT_ONCE)
        return None if refused else f"none of {most} was refused, so nothing was shown"

    def options(self, manner: str) -> Json:
        rng = self.rng
        options: Json = {"model": self.site.listing["fleet"]["model"], "return_token_ids": True}
        if manner != "unstreamed":
            options |= {"stream": True, "stream_options": {"include_usage": True}}
        if manner == "hurried":  # If it said how long its reply is, it would be refused.
            return options | {"max_tokens": 600, "sim_output_tokens": 600}
        if manner == "quitting":
            return options | {"max_tokens": 600, "ignore_eos": True}
        if rng.random() < 0.1:
            options["service_tier"] = "flex"
        endings: list[Json] = [{}, {"ignore_eos": True}, {"sim_output_tokens": rng.randint(1, 200)}]
        return options | rng.choice(endings) | {"max_tokens": rng.choice((1, 2, 40, 128, 200, 250))}

    async def draw(self) -> tuple[Exchange, list[int]] | None:
        """Gives its prompt's tokens too."""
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
        if manner == "unstreamed" and len(prompt) % 3 == 0:
            allowed_s = 4
        elif len(prompt) % 5 < 2:
            allowed_s = min(allowed_s, TIGHT_S)
        exchange = Exchange(manner, path, body, len(prompt), expected, round(allowed_s, 3))
        # Half of the clients that never resume do not ask to be able to, like a stock SDK.
        exchange.asks_for_ids = manner not in ("plain", "quitting") or len(prompt) % 2 == 0
        return exchange, prompt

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
            if manner == "plain" and marks and made.closed == "broken":  # Why it broke is judged later.
                is_running = await client.first_to_answer(self.site, [scheduler])
                manner = exchange.manner = "steady" if is_running else "plain"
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
        """Asks at once, then when the verdict is due, until it has twice been final or never can be."""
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
        exchange.lookups.append(Lookup(asked_s, scheduler["name"], status, json.loads(text or "{}")))
