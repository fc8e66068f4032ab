"""Tries to fill the nodes' memory, as `doors` does with and without TLS. The kernel says how much each has."""

import asyncio
from collections.abc import AsyncIterator
from threading import Event

import psutil

from tools.audit import attacks
from tools.audit.attacks import Attack, Attacker
from tools.audit.site import Site

ATTACK_S = 12
# With the most that each may add to one node, in MB: what docs/tenants.md allows, and as much again.
HOARDS = {
    Attack(attacks.unfinished_headers, "", 1500): 150,
    Attack(attacks.unfinished_headers, "ada", 1500): 150,
    Attack(attacks.unfinished_headers_at_other_ports, "", 1500): 100,
    Attack(attacks.unfinished_handshakes, "", 3000): 336,  # No more than containers leave room for.
    Attack(attacks.unread_answers, "ada", 300): 600,
}
LONG_WORD_BYTES, KEPT_PER_DOMAIN_MB = 3_000_000, 100


def resident_mb(site: Site) -> dict[str, float]:
    nodes = site.nodes("scheduler", "prefill", "decode", "controller", "link")
    return {node["name"]: psutil.Process(node["pid"]).memory_info().rss / 1e6 for node in nodes}


async def hoarded(site: Site, keys: dict[str, str]) -> AsyncIterator[str]:
    attacker, before = Attacker.of(site, keys), resident_mb(site)
    for tenant in (domains := ("ada", "bob", "twin-1")):
        for _ in range(2):
            await attacker.ask(attacker.post("/tokenize", tenant, attacker.word(LONG_WORD_BYTES)))
    await asyncio.sleep(3)
    for name, now_mb in resident_mb(site).items():
        if now_mb - before[name] > KEPT_PER_DOMAIN_MB * len(domains):
            yield f"long words left {now_mb - before[name]:.0f} MB in {name}"
    for attack, limit_mb in HOARDS.items():
        if attack.loop is attacks.unfinished_handshakes and not attacker.ca_file:
            continue
        attacker, before, added_mb = Attacker.of(site, keys), resident_mb(site), (0.0, "")
        attacking = asyncio.create_task(
            asyncio.to_thread(attacks.carry_out, attacker, [attack], ATTACK_S, Event())
        )
        while not attacking.done():
            added_mb = max(added_mb, *((now - before[name], name) for name, now in resident_mb(site).items()))
            await asyncio.sleep(0.2)
        print(f"         {attack} added {added_mb[0]:.0f} MB to {added_mb[1]}, and saw {attacking.result()}")
        if added_mb[0] > limit_mb or not attacking.result():
            yield f"{attack} may add {limit_mb} MB, and must connect"
