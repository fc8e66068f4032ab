"""Whatever `tenants` or `publish` is given, it is refused, or a scheduler starts and serves on what was stored."""

import asyncio
import json
from contextlib import suppress
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.cluster.manifest import decode_bootstrap
from lanternfall.cluster.settings.publish import first_publication
from lanternfall.config.errors import InputError
from lanternfall.config.loader import load_fleet
from lanternfall.config.tenant_records import MODEL_LIMIT, SETTINGS, TenantRecord
from lanternfall.config.tenants import key_digest
from lanternfall.protocol.node import StoreEntry
from lanternfall_lab.fuzz.api.world import World
from tests.api.rig import tenant
from tests.cluster.tenants.rig import FLEET, OPERATOR_KEY, TenantWorld, edit

NUMBERS = [0, 1, -1, 2, 0.5, 1e-9, 1e-320, 1000, 10**9, 10**15, 2**63, 10**30, 1e308]
TEXTS = [
    "",
    " ",
    "none",
    "null",
    "nan",
    "inf",
    "true",
    "{}",
    "[]",
    "1,5",
    "a.b",
    "a\n",
    "\0",
    "灯笼",
    "x" * 300,
]
PATHS = [*SETTINGS, MODEL_LIMIT + FLEET.model] * 3 + [
    MODEL_LIMIT,
    "objectives",
    "objectives.",
    "name",
    "",
    ".",
]
BODY = {"model": FLEET.model, "prompt": [1, 2, 3], "max_tokens": 2}


def odd_settings(rng):
    return {rng.choice(PATHS): str(rng.choice(NUMBERS + TEXTS)) for _ in range(rng.randrange(1, 3))}


async def post(world, scheduler, path, body, key):
    exchange = world.call(scheduler, f"POST {path}", {"X-Deadline-Ms": 5000}, body, key)
    return await exchange.json(), exchange.status


@pytest.mark.parametrize("seed", range(4))
def test_odd_edits_and_odd_records_leave_a_new_scheduler_serving(seed, tmp_path):
    rng = Random(seed)

    async def story(world):
        first, made = world.schedulers[0], 0
        await world.make(edit("add", "acme", "acme"))
        for number in range(300):
            action = rng.choice(["set"] * 6 + ["add", "add-key", "revoke", "remove"])
            body = {"action": action, "name": rng.choice(["acme", "bob", f"t{number}", rng.choice(TEXTS)])}
            body |= {"settings": odd_settings(rng)}
            if action != "set":
                body |= {"key_sha256": [key_digest(b"%d" % number) + rng.choice(["", "", "\n"])]}
            answer, status = await post(world, first, "/admin/tenants/edit", [body], OPERATOR_KEY)
            assert status == 400 or bool(answer["records"]) != bool(answer["refusal"]), body
            made += status == 200 and len(answer["records"])
        rows = await world.operator().tenants()
        assert made > 10 and not any(row.bad_settings for row in rows)
        assert "\n" not in "".join(each for row in rows for each in (row.tenant.name, *row.tenant.key_sha256))

        for number, name in enumerate(TEXTS * 3):  # As an earlier release may have stored them.
            record = TenantRecord(
                version=1, name=f"{number}{name}", is_added=True, settings=odd_settings(rng)
            )
            content = record.encode() if number % 5 else name.encode() + b"\xff"
            world.stored.entries[record.name] = StoreEntry(content, next(world.stored.revisions))
        await asyncio.sleep(3)
        world.kill(first)
        await asyncio.wait_for(world.restart(first), 30)
        await asyncio.sleep(3)
        for name in world.schedulers:
            statuses = [
                (await post(world, name, "/v1/completions", BODY, key))[1] for key in ("acme", "bob", "ada")
            ]
            assert statuses[-1] == 200 and set(statuses) <= {200, 429}
        assert not [error for error in world.errors if "passed over" not in error]

    TenantWorld(tmp_path, seed).run(story)


def test_a_name_that_was_stored_with_a_line_break_can_be_removed(tmp_path):
    async def story(world):
        record = TenantRecord(version=1, name="acme\n", is_added=True, keys=frozenset([key_digest(b"key")]))
        world.stored.entries[record.name] = StoreEntry(record.encode(), next(world.stored.revisions))
        await asyncio.sleep(3)
        assert await world.takers("key") == [True] * 3
        await world.make(edit("remove", "acme\n"))
        assert await world.takers("key") == [False] * 3

    TenantWorld(tmp_path).run(story)


def places_in(written):
    for key, value in written.items() if isinstance(written, dict) else enumerate(written):
        yield from places_in(value) if value and isinstance(value, dict | list) else [(written, key)]


@pytest.mark.parametrize("seed", range(12))
def test_a_fleet_file_with_odd_values_is_refused_or_starts_schedulers(seed, tmp_path):
    rng, path = Random(seed), tmp_path / "fleet.json"
    limited = tenant(
        "bob", weight=2, max_streams=2, max_requests_per_s=2, max_tokens_per_min=9, cache_domain="d"
    )
    written = json.loads(msgspec.json.encode(replace(FLEET, tenants=(tenant("ada"), limited))))
    published = first_publication(FLEET)
    for place, key in rng.sample(list(places_in(written)), 30):
        usual, place[key] = place[key], rng.choice(NUMBERS + TEXTS)
        path.write_text(json.dumps(written))
        with suppress(InputError):
            fleet = load_fleet(str(path))
            region = fleet.regions[0]
            if region.pods + region.schedulers + region.gates + fleet.controllers < 20:  # Each is simulated.
                published = first_publication(fleet)
                continue
        place[key] = usual

    async def story(world):
        for name in world.schedulers:
            answer, status = await post(world, name, "/v1/completions", BODY, "ada")
            assert status == 200 or answer["error"]["code"] != "internal_error"
        assert not world.errors

    World(seed, decode_bootstrap(msgspec.msgpack.encode(published)).layout.fleet).run(story)
