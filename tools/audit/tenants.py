"""Runs hostile tenants and strangers beside an honest tenant, who must stay 99% good in every round.

    python -m tools.audit.tenants [--seconds S] [--only WORD]

Each round is one kind of attack. In the last they all come at once, and a scheduler is killed, so that honest
streams must resume at the one under attack. `limited` has a stream limit and a rate, and `greedy` has neither and
the honest tenant's weight. The attackers run in another process, at a low priority, as if on another machine.
"""

import argparse
import asyncio
import gc
import multiprocessing
import os
import resource
import signal
import tempfile
from concurrent.futures import ProcessPoolExecutor
from itertools import pairwise
from pathlib import Path
from random import Random
from time import monotonic

from tools.audit import attacks, client, watch
from tools.audit.attacks import Attack, Attacker
from tools.audit.doors import laptop_with
from tools.audit.oracle import Oracle, Reply
from tools.audit.record import Exchange
from tools.audit.site import Site, running

TENANTS = {"honest": "", "greedy": "", "limited": "max_streams = 2\nmax_requests_per_s = 2"}
MAX_FILES = 6000  # For each node, so that the attackers can open more connections than that.
MIN_GOOD_SHARE = 0.99
REPLY_TOKENS, DEADLINE_S, WARM_UP_S = 60, 60, 10
OPENING_TOKENS = {600: 8, 2500: 7, 9000: 4, 45_000: 1}  # With how often each is used.
CALLERS = ("", "greedy")

ROUNDS = [
    [],
    *([Attack(attacks.unfinished_uploads, caller, 80)] for caller in CALLERS),
    *([Attack(attacks.idle_connections, caller, 7000)] for caller in CALLERS),
    [Attack(attacks.unfinished_headers, caller, 500) for caller in CALLERS],
    [Attack(attacks.padding_at_node_ports, "", 8)],
    [Attack(attacks.idle_at_other_ports, "", 14_000)],
    [Attack(attacks.scraping_other_ports, "", 600)],
    *([Attack(attacks.tokenizing, caller, 100)] for caller in CALLERS),
    *([Attack(attacks.costly_json, caller, 20)] for caller in CALLERS),
    [Attack(attacks.costly_numbers, caller, 8) for caller in CALLERS],
    *(
        [Attack(loop, caller, 100) for caller in CALLERS]
        for loop in (attacks.tiny_chunks, attacks.pipelining, attacks.unread_answers)
    ),
    [Attack(attacks.looking_up, "greedy", 100)],
    [Attack(attacks.forged_resumes, "limited", 32)],
    [Attack(attacks.tiny_requests, "greedy", 200)],
    [Attack(attacks.long_prompts, "greedy", 300)],
    [Attack(attacks.hanging_up, "greedy", 200)],
    *([Attack(attacks.hanging_up_to_resume, tenant, 200)] for tenant in ("limited", "greedy")),
]
ALL_AT_ONCE = [Attack(a.loop, a.tenant, a.clients // 4) for each in ROUNDS for a in each]


def first_token_limit_s(prompt_tokens: int) -> float:
    """Half a second, and twice the cold prefill by the published cost model."""
    return 0.5 + 2 * (20.47 + prompt_tokens * (0.07696 + 1.701e-6 * prompt_tokens / 2)) / 1000


def fault_of(exchange: Exchange) -> str | None:
    """Why a request is not good, if it is not."""
    chunks = [chunk for made in exchange.attempts for chunk in made.chunks if chunk.tokens]
    tokens = [token for chunk in chunks for token in chunk.tokens]
    if tokens != exchange.expected.tokens[: len(tokens)]:
        return "wrong"
    if not (last := exchange.attempts[-1]).completed:
        return str(last.error["code"] if last.error else last.closed)
    if len(tokens) != len(exchange.expected.tokens):
        return "wrong"
    due_s = exchange.attempts[0].sent_s + first_token_limit_s(exchange.prompt_tokens)
    for chunk in chunks:
        if chunk.at_s > due_s:
            return "late"
        due_s += 0.05 * len(chunk.tokens)
    return "stalled" if any(b.at_s - a.at_s > 2 for a, b in pairwise(chunks)) else None


class HonestTenant:
    """Uses the two schedulers of the first region. The first of them is the one under attack."""

    def __init__(self, site: Site, per_s: float, seed: int) -> None:
        self._site, self._per_s, self._rng = site, per_s, Random(seed)
        self._oracle = Oracle.load(site.listing["fleet"]["tokenizer"])
        self._openings = [self._rng.choices(self._oracle.alphabet, k=size) for size in OPENING_TOKENS]
        self._schedulers = site.nodes("scheduler")[:2]

    async def offer(self, seconds: float) -> list[Exchange]:
        gc.freeze()  # Otherwise a full collection would stall the clients' clocks.
        rng, exchanges, due_s = self._rng, [], monotonic()
        async with asyncio.TaskGroup() as clients:
            for _ in range(int(seconds * self._per_s)):
                await asyncio.sleep((due_s := due_s + rng.expovariate(self._per_s)) - monotonic())
                (opening,) = rng.choices(self._openings, list(OPENING_TOKENS.values()))
                prompt = opening + rng.choices(self._oracle.alphabet, k=rng.randint(1, 1500))
                body = {"prompt": prompt, "max_tokens": REPLY_TOKENS, "ignore_eos": True}
                body |= {"stream": True, "return_token_ids": True}
                exchange = Exchange(
                    "steady", "/v1/completions", body, len(prompt), Reply([], "", ()), DEADLINE_S
                )
                exchanges.append(exchange)
                clients.create_task(self._follow(exchange, rng.randrange(2)))
        for exchange in exchanges:  # Only now, since it would hold up the clients' clocks.
            exchange.expected = self._oracle.reply(exchange.body["prompt"], exchange.body)
        return exchanges

    async def _follow(self, exchange: Exchange, first: int) -> None:
        """It goes to the other scheduler if its connection breaks, but takes a refusal as final."""
        mark = None
        for scheduler in self._schedulers[first], self._schedulers[1 - first]:
            made = await client.attempt(self._site, exchange, scheduler, mark, None)
            if made.closed == "cleanly":
                return
            mark = [mark, *client.bookmarks(made)][-1]


def become_attacker() -> None:
    os.nice(10)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


async def play(
    site: Site, honest: HonestTenant, attacker: Attacker, each: list[Attack], seconds: float
) -> bool:
    loop, context = asyncio.get_running_loop(), multiprocessing.get_context("spawn")
    with context.Manager() as manager, ProcessPoolExecutor(1, context, become_attacker) as pool:
        has_begun = manager.Event()
        attacking = loop.run_in_executor(pool, attacks.carry_out, attacker, each, seconds + 2, has_begun)
        while not (has_begun.is_set() or attacking.done()):
            await asyncio.sleep(0.01)
        if each is ALL_AT_ONCE:
            loop.call_later(seconds * 0.6, os.kill, site.nodes("scheduler")[1]["pid"], signal.SIGKILL)
        pid = site.nodes("scheduler")[0]["pid"]
        waited_before_s = watch.waits_s(pid).get(str(pid), 0)
        exchanges = await honest.offer(seconds)
        waited_s = watch.waits_s(pid).get(str(pid), 0) - waited_before_s
        seen = await attacking
    faults = [fault for exchange in exchanges if (fault := fault_of(exchange))]
    waits_s = sorted(
        next((c.at_s for made in e.attempts for c in made.chunks if c.tokens), float("inf"))
        - e.attempts[0].sent_s
        for e in exchanges
    )
    good_share = 1 - len(faults) / len(exchanges)
    is_kept = good_share >= MIN_GOOD_SHARE and "wrong" not in faults and (bool(seen) or not each)
    name = "all at once, and a kill" if each is ALL_AT_ONCE else " and ".join(map(str, each)) or "calm"
    print("kept  " if is_kept else "BROKEN", f"{name}: {good_share:.1%} of {len(exchanges)} good", end="")
    print(f", median TTFT {waits_s[len(waits_s) // 2]:.2f} s", {f: faults.count(f) for f in faults} or "")
    for message in {made.error["message"] for e in exchanges for made in e.attempts if made.error}:
        print("         the honest tenant was told:", message)
    print(f"         its scheduler waited {waited_s:.1f} s for a core")
    print("         the attackers saw", seen, flush=True)
    return is_kept


async def audit(file: Path, keys: dict[str, str], options: argparse.Namespace) -> bool:
    site = Site(file)
    site.key = {"Authorization": f"Bearer {keys['honest']}"}
    attacker = Attacker.of(site, keys)
    honest = HonestTenant(site, options.rate, options.seed)
    rounds = [each for each in ROUNDS if options.only in " ".join(map(str, each))]
    async with site.http:
        await honest.offer(WARM_UP_S)
        kept = [await play(site, honest, attacker, each, options.seconds) for each in rounds]
        if options.only in "all at once":
            kept.append(await play(site, honest, attacker, ALL_AT_ONCE, 2 * options.seconds))
        held = await watch.leftovers(site, within_s=30)
    print("BROKEN" if held else "kept  ", "Nothing is held once the load has ended.", held or "")
    return bool(kept) and all(kept) and not held


def main() -> int:
    parser = argparse.ArgumentParser("python -m tools.audit.tenants", description=__doc__)
    parser.add_argument("--seconds", type=float, default=15, help="of each round")
    parser.add_argument("--rate", type=float, default=20, help="honest requests a second")
    parser.add_argument("--seed", type=int, default=1, help="for the honest requests")
    parser.add_argument("--only", default="", help="the rounds with this in their names")
    options, out = parser.parse_args(), Path(tempfile.mkdtemp(prefix="tenants-"))
    keys = {name: os.urandom(16).hex() for name in TENANTS}
    (out / "fleet.toml").write_text(laptop_with(TENANTS, keys))
    with running(out / "state", ["--fleet", str(out / "fleet.toml")], MAX_FILES) as file:
        passed = asyncio.run(audit(file, keys, options))
    print(f"VERDICT: {'PASS' if passed else 'FAIL'}. The cluster's files are in {out}.")
    return not passed


if __name__ == "__main__":
    raise SystemExit(main())
