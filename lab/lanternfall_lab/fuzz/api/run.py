"""Runs one seed through the API: draws a fleet, clients and faults, lets the records settle, and judges it all."""

import asyncio
import time
import traceback
from contextlib import nullcontext
from functools import partial
from itertools import permutations
from random import Random
from typing import NamedTuple
from zlib import crc32

from msgspec.structs import replace

from lanternfall.api.prompt.template import ChatTemplate
from lanternfall.api.prompt.tokenizer import load_tokenizer
from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import DEFAULT_PROFILE, Fleet, Link, Region
from lanternfall.config.models import Model
from lanternfall.config.objectives import Objectives
from lanternfall.records.facts import decode_facts
from lanternfall.records.log import Kind
from lanternfall.records.spool import SpoolLimits
from lanternfall_lab.emulation import fake_images
from lanternfall_lab.emulation.fake_vllm import prompt_for
from lanternfall_lab.fuzz.api import bills, checks, exports, shelves
from lanternfall_lab.fuzz.api.callers import Caller, draw_caller
from lanternfall_lab.fuzz.api.clients import Client, Habit, look_up
from lanternfall_lab.fuzz.api.dialects import MESSAGES, RESPONSES
from lanternfall_lab.fuzz.api.faults import Faults
from lanternfall_lab.fuzz.api.floods import flood
from lanternfall_lab.fuzz.api.last_tokens import SEEDS_OF_LAST_TOKENS, leave_near_the_end
from lanternfall_lab.fuzz.api.shelves import SEEDS_OF_SHELVES
from lanternfall_lab.fuzz.api.upheavals import Backup, Upheaval, back_up, befall
from lanternfall_lab.fuzz.api.visitors import visit, with_visitors
from lanternfall_lab.fuzz.api.world import TENANTS, World, engine_url
from lanternfall_lab.fuzz.geos import draw_geos_fleet, has_geos
from lanternfall_lab.fuzz.models import has_several_models
from lanternfall_lab.fuzz.pools import FIRST_POOLS_SEED, PoolsWitness, with_pools_of_engines
from lanternfall_lab.fuzz.run import HUNG_CPU_S, SEEDS_OF_CELLS, SeedReport, cpu_limit

# Each seed has the next of these in turn.
ENGINES = ("simulated", "vLLM that repeats itself", "vLLM that does not", "vLLM that does not")
_CLIENTS = 16
SEEDS_OF_OVERLOAD = range(6_000_000, 7_000_000)  # Beside their other faults, schedulers are flooded.
SEEDS_OF_MOVES = range(12_000_000, 13_000_000)  # Engines hand KV cache off, and their pods are drained.
_SHORT_OF_A_BLOCK = 104  # Added to those seeds' prompts, so that each reply fills a block.
SEEDS_OF_DIALECTS = range(8_000_000, 9_000_000)  # Their clients call Messages and Responses.
_TOOL = {"name": "weather", "type": "custom", "input_schema": {}}
SEEDS_OF_HANDOVERS = range(14_000_000, 15_000_000)  # An interim relieves a scheduler, among the other faults.
# These also draw several prompts, hidden reasoning, deferred work, short deadlines and changes of trios.
FIRST_MIXED_SEED = 200_000_000
FIRST_UPHEAVAL_SEED = (
    240_000_000  # Some of these end with a trimmed log, a restore, or the loss of every disk.
)
_UPHEAVAL_SHARE = 0.4
FIRST_ENDINGS_SEED = 260_000_000  # In some of these, schedulers are killed as they hold or write endings.
_ENDINGS_SHARE = 0.4
_OPERATOR_SHARE = 0.25  # Of the same seeds. An operator removes or retires a trio that goes on running.
# All of their engines have the plugin, or only some. A third call the dialects, and a third hand KV cache off.
SEEDS_OF_PLUGINS = range(70_000_000, 71_000_000)
SEEDS_OF_SWAPS = SEEDS_OF_PLUGINS[500_000:]  # An engine is swapped for another model, and back.
# Their clients call the dialects, on engines that may have Mamba layers, ignore token ids, or leave misses out.
SEEDS_OF_ODD_ENGINES = range(16_000_000, 17_000_000)
# Their recorders' memory holds only a few batches, so outages leave files. Every fourth fleet has a lone recorder.
SEEDS_OF_BACKLOGS = range(280_000_000, 281_000_000)
SEEDS_OF_RECORDING_GATES = range(290_000_000, 291_000_000)  # Most regions have gates that only record.
# In even ones the log first works minutes after the fleet's start. In odd ones it goes while every disk is full.
SEEDS_OF_OUTAGES = range(310_000_000, 311_000_000)
_UNBORN_S = 120
# One pod has most of each prompt, so attempts have different hits. Prefill is slow enough for clients to leave.
SEEDS_OF_HITS = range(380_000_000, 381_000_000)
# Most clients send an image, which may travel in pieces. Half have the plugin, and a third hand KV cache off.
SEEDS_OF_IMAGES = range(472_000_000, 473_000_000)
_MORE_TOKENS_FOR_HITS, _SLOW_PREFILL_MS = 400, 4
_SMALL_SPOOL = SpoolLimits(segment_bytes=2000, memory_bytes=12_000)
_HOLES_SHOW_WITHIN_S = 70
_CALLERS = 3
_FLOODS = 2
_TOKEN_S = 0.25
_MAX_TOKENS = 40
CALM_EVERY = 11  # Seeds. Such a one has no fault, so nothing excuses an error or a doubt.
_SETTLES_WITHIN_S = 12.0  # Of a request's deadline.
# A doubt is settled after six hours, and recorders then get ten minutes to ship.
_SKIPS_S = (7 * 3600, 15 * 60)
_SKIP_TAKES_S = 5.0
_SHIPPED_WITHIN_S = 3.0
_SERVES_WITHIN_S = 30
_COUNTED_WITHIN_S = 12


class Pace(NamedTuple):
    faults_s: float
    allowed_s: float
    long_pause_s: tuple[float, float]


_BRISK = Pace(16.0, 40.0, (5.0, 5.0))
# Its faults, and its clients' pauses, outlast the 30 s for which an event is recent and a completion unsettled.
_SLOW = Pace(50.0, 100.0, (24.0, 38.0))
_FORGETFUL = Pace(16.0, 120.0, (32.0, 38.0))  # Its clients' pauses outlast a pod's memory of a reply.
_SLOW_EVERY = 7  # Seeds.


def draw_fleet(rng: Random, *, has_real_engines: bool, has_cells: bool = False) -> Fleet:
    schedulers = rng.choice(((1,), (2,), (3,), (3,), (3,), (2, 2), (2, 2), (2, 1)))
    pods = 3 if len(schedulers) == 1 else 2
    if has_cells:
        schedulers, pods = rng.choice((((4,), 2), ((4,), 4), ((6,), 3), ((4, 4), 2), ((4, 2), 2)))
    regions = [
        Region(name=f"r{number}", cloud="any", prefill_pods=0, decode_pods=pods, schedulers=count)
        for number, count in enumerate(schedulers)
    ]
    if has_real_engines:
        regions = [
            replace(region, engines=tuple(engine_url(number * pods + pod) for pod in range(pods)))
            for number, region in enumerate(regions)
        ]
    rtt_ms = rng.choice((2, 80, 250))
    links = [
        Link(source=a.name, target=b.name, reserved_gbps=1, rtt_ms=rtt_ms)
        for a, b in permutations(regions, 2)
    ]
    return Fleet(
        name="campaign",
        regions=tuple(regions),
        links=tuple(links),
        profiles={DEFAULT_PROFILE: Profile(decode_d_ms=1000 * _TOKEN_S)},
        objectives=Objectives(tpot_ms=2000 * _TOKEN_S, ttft_base_ms=3000),
        tenants=TENANTS,
        stores=rng.choice((1, 3)),
        controllers=0,
        cell_pods=1,
    )


def draw_client(world: World, rng: Random, number: int, pace: Pace, *, is_calm: bool) -> Client:
    """Its prompt's first token and its prompt's length are its own, so each names it."""
    has_moves = world.fleet.regions[0].engines_hand_off
    length = number + 1 + _SHORT_OF_A_BLOCK * has_moves
    length += shelves.MORE_PROMPT_TOKENS * world.fleet.kv_crosses_regions
    length += _MORE_TOKENS_FOR_HITS * (world.seed in SEEDS_OF_HITS)
    body = {"prompt": [int(world.alphabet[number])] * length, "max_tokens": _MAX_TOKENS}
    habit = rng.choice([*Habit, Habit.OURS, Habit.OURS, Habit.OURS])
    if habit is Habit.LIES and not is_calm:  # A tenant cannot cause a fault, so it cannot count on one.
        habit = Habit.OURS
    options: dict[str, object] = {"stream": habit is not Habit.WHOLE, "return_token_ids": True}
    if habit is not Habit.WHOLE:
        options["stream_options"] = {"include_usage": True}
    if world.engines:
        greedy = [{"temperature": 0}] * (5 if has_moves else 1)
        options |= rng.choice([{}, {}, {}, {}, {"seed": 7}, *greedy, {"logprobs": 1}])
    else:
        options["sim_output_tokens"] = rng.randrange(3, _MAX_TOKENS + 10)
    if aliases := list(world.fleet.aliases):
        options["model"] = rng.choice([*world.fleet.model_named, *aliases, *aliases])
    # A reply that is completed in the end hides what was recorded wrongly on the way, so many clients give up.
    gives_up = rng.choice((0.05, 0.05, 0.5))
    tenant = rng.choice(TENANTS).name
    client = Client(
        world, Random(rng.random()), habit, body | options, tenant, pace.allowed_s, gives_up=gives_up
    )
    client.long_pause_s = client.rng.uniform(*pace.long_pause_s)
    return client


def give_dialect(client: Client) -> None:
    """On real engines, one that would have asked for logprobs gets reasoning and tool calls instead."""
    body = client.body
    client.dialect = client.rng.choice((MESSAGES, RESPONSES))
    if client.world.engines and client.habit is Habit.WHOLE:
        client.dialect = RESPONSES  # A whole message needs JSON arguments, which a fake engine lacks.
    number = len(body["prompt"])  # Its prompt's length must stay its own, though tools add a token.
    client.text = " ".join([f"word{number}"] * (_CLIENTS + 2 * number))
    if client.world.engines:
        if body.pop("logprobs", None) or client.rng.random() < 0.3:
            body["tools"] = [_TOOL | {"type": "function"} if client.dialect == RESPONSES else _TOOL]
        body["prompt"] = prompt_for(body | {"prompt": client.text})
    else:
        tokens = ChatTemplate(load_tokenizer(None).encoder).encode(("user",), [client.text])
        body["prompt"] = memoryview(tokens).cast("I").tolist()


def give_image(client: Client) -> None:
    file = fake_images.picture(client.text, side=client.rng.choice((8, 8, 100, 400)))
    client.image_url = fake_images.data_url(file)
    text = fake_images.text_of([{"text": client.text}, {"image_url": client.image_url}])
    client.body["prompt"] = prompt = prompt_for(client.body | {"prompt": text})
    client.world.images[prompt[0]] = [crc32(file)]


def install_plugin(world: World, rng: Random) -> None:
    share = rng.choice((1.0, 1.0, 0.5))
    for engine in world.engines:
        engine.has_plugin, engine.version = rng.random() < share, "0.32.0"
        engine.replay_token_s = rng.choice((0.0, 0.0, 0.05))
    for engine in world.engines:
        engine.plugin_has_door, engine.api_servers = rng.random() < 0.8, rng.choice((1, 1, 3))


def make_engines_odd(world: World, rng: Random) -> None:
    is_hybrid, takes_chat_tokens, reports_misses = (rng.random() < 0.5 for _ in range(3))
    for engine in world.engines:
        engine.is_hybrid, engine.block_tokens = is_hybrid, 16  # So that short prompts have several blocks.
        engine.takes_chat_tokens, engine.reports_misses = takes_chat_tokens, reports_misses


def let_continue(client: Client) -> None:
    """More of them have an engine with state, and some add a field that no engine reads."""
    rng = client.rng
    client.body |= rng.choice([{}, {"logprobs": 1}]) | rng.choice([{}, {"on_engine_loss": "continue"}])
    client.body |= rng.choice([{}, {}, {"team": "search"}])


def mix(world: World, rng: Random, clients: list[Client], pace: Pace) -> list[Caller]:
    """Defers some clients and hurries others. Returns more kinds of calls to go beside them."""

    def draw_allowed_s() -> float:
        return rng.uniform(2, 14) if rng.random() < 0.2 else pace.allowed_s

    for client in clients:
        client.allowed_s = draw_allowed_s()
        if rng.random() < 0.2:
            client.body["service_tier"] = "flex"
    return [draw_caller(world, rng, number, draw_allowed_s()) for number in range(_CALLERS)]


def run_api_seed(seed: int) -> SeedReport:
    needs_engines = any(
        seed in seeds
        for seeds in (
            SEEDS_OF_IMAGES,
            SEEDS_OF_MOVES,
            SEEDS_OF_PLUGINS,
            SEEDS_OF_ODD_ENGINES,
            SEEDS_OF_SHELVES,
        )
    )
    engines = ENGINES[0 if seed in SEEDS_OF_HITS else max(seed % len(ENGINES), needs_engines)]
    draw = partial(draw_fleet, has_real_engines=engines != ENGINES[0], has_cells=seed in SEEDS_OF_CELLS)
    rng = Random(f"fleet {seed}")
    fleet = with_visitors(draw_geos_fleet(draw, rng), rng) if has_geos(seed) else draw(rng)
    if seed in SEEDS_OF_SHELVES:
        while len(fleet.regions) < 2:
            fleet = draw(rng)
        fleet = shelves.with_reason_to_cross(fleet)
    if seed in SEEDS_OF_MOVES or ((seed in SEEDS_OF_PLUGINS or seed in SEEDS_OF_IMAGES) and seed % 3 == 1):
        fleet = replace(fleet, regions=tuple(replace(each, engines_hand_off=True) for each in fleet.regions))
    if seed in SEEDS_OF_BACKLOGS and seed % 4 == 0:
        region = replace(fleet.regions[0], schedulers=1)
        fleet = replace(fleet, regions=(region,), links=(), controllers=1)
    if seed in SEEDS_OF_RECORDING_GATES:
        while len(fleet.regions) < 2:
            fleet = draw(rng)
        regions = tuple(replace(each, gates=rng.choice((2, 5, 5, 8))) for each in fleet.regions)
        fleet = replace(fleet, regions=regions)
    if seed in SEEDS_OF_HITS:
        profile = replace(fleet.default_profile, prefill_b_ms=_SLOW_PREFILL_MS)
        fleet = replace(fleet, profiles={DEFAULT_PROFILE: profile})
    if seed in SEEDS_OF_IMAGES:
        fleet = replace(fleet, inputs=("text", "image"))
    if seed >= FIRST_POOLS_SEED:
        fleet = with_pools_of_engines(rng, fleet)
    if has_several_models(seed):
        models = Model(name="old", inputs=fleet.inputs), Model(name="new", inputs=fleet.inputs)
        fleet = replace(fleet, models=models, aliases={"either": {"old": 1.0, "new": 1.0}})
    report = SeedReport(seed)
    report.faults.append(f"{engines}; schedulers: {[region.schedulers for region in fleet.regions]}")
    report.seen[engines] += 1
    world = World(seed, fleet, repeats=engines in ENGINES[:2])
    if seed in SEEDS_OF_BACKLOGS or seed in SEEDS_OF_OUTAGES:
        world.spool_limits = _SMALL_SPOOL
    world.is_log_away = seed in SEEDS_OF_OUTAGES and seed % 2 == 0
    if seed in SEEDS_OF_PLUGINS or (seed in SEEDS_OF_IMAGES and seed // 4 % 2):
        install_plugin(world, Random(f"plugin {seed}"))
    if seed in SEEDS_OF_ODD_ENGINES:
        make_engines_odd(world, Random(f"engines {seed}"))
    try:
        with cpu_limit(HUNG_CPU_S), shelves.shelves_in(world) if fleet.kv_crosses_regions else nullcontext():
            world.run(partial(_story, report))
    except Exception:
        report.breaches.append(f"crashed: at {world.clock.now_s:.3f} s\n{traceback.format_exc(-4)}")
    return report


async def _story(report: SeedReport, world: World) -> None:
    rng = Random(f"clients {report.seed}")
    world.set_token_s(_TOKEN_S)
    world.pools = PoolsWitness(world.emulation, report.seen) if world.fleet.has_pools else None
    is_calm = report.seed % CALM_EVERY == 0 and report.seed not in SEEDS_OF_OUTAGES
    if is_unborn := world.is_log_away:
        report.breaches += await _check_no_resume_hangs(world, rng)
    pace = _BRISK if report.seed % _SLOW_EVERY != _SLOW_EVERY - 1 else _SLOW
    if leaves_late := report.seed in SEEDS_OF_LAST_TOKENS:
        pace = _FORGETFUL
    clients = [draw_client(world, rng, number, pace, is_calm=is_calm) for number in range(_CLIENTS)]
    for number, client in enumerate(clients if leaves_late else ()):
        if world.engines and report.seed % 3 == 0:
            give_dialect(client)
        leave_near_the_end(client, number)
    has_plugin = report.seed in SEEDS_OF_PLUGINS
    for client in clients if has_plugin else ():
        let_continue(client)
    for client in (
        clients
        if report.seed in SEEDS_OF_DIALECTS
        or report.seed in SEEDS_OF_ODD_ENGINES
        or report.seed in SEEDS_OF_IMAGES
        or (has_plugin and report.seed % 3 == 2)
        else ()
    ):
        give_dialect(client)
        if report.seed in SEEDS_OF_IMAGES and client.rng.random() < 0.8:
            give_image(client)
    is_mixed = report.seed >= FIRST_MIXED_SEED
    callers = mix(world, rng, clients, pace) if is_mixed else []
    for client in clients if report.seed in SEEDS_OF_HITS else ():
        start = {"prompt": client.body["prompt"][:_MORE_TOKENS_FOR_HITS], "max_tokens": 1}
        body = start | {"model": client.body.get("model", world.fleet.default_model.name)}
        await world.call(world.schedulers[0], "POST /v1/completions", {}, body, client.tenant).json()
    faults = Faults(world, clients, Random(f"faults {report.seed}"))
    faults.log = report.faults
    loop = asyncio.get_running_loop()
    looking = [loop.create_task(client.keep_looking_up()) for client in clients if rng.random() < 0.6]
    exported: list[bills.Answer] = []
    exporting = loop.create_task(exports.keep_exporting(world, Random(f"exports {report.seed}"), exported))
    later = Random(f"upheaval {report.seed}")
    has_upheaval = report.seed >= FIRST_UPHEAVAL_SEED and later.random() < _UPHEAVAL_SHARE
    backup = loop.create_task(back_up(world, later.uniform(0, pace.allowed_s))) if has_upheaval else None
    async with asyncio.TaskGroup() as group:
        if not is_calm:
            group.create_task(faults.run(pace.faults_s))
        if report.seed in SEEDS_OF_OUTAGES:
            for_s = rng.uniform(0, pace.faults_s / (4 if is_unborn else 1))
            group.create_task(faults.keep_log_away(for_s, fills_disks=not is_unborn))
        if report.seed in SEEDS_OF_HANDOVERS and not is_calm:
            group.create_task(faults.hand_over(rng.uniform(0, pace.faults_s / 4), rng.uniform(3, 12)))
        for number in range(_FLOODS if report.seed in SEEDS_OF_OVERLOAD and not is_calm else 0):
            group.create_task(
                flood(world, Random(f"flood {number} {report.seed}"), pace.faults_s, faults.log)
            )
        if report.seed in SEEDS_OF_SWAPS and not is_calm:
            swaps, half_s = Random(f"swaps {report.seed}"), pace.faults_s / 2
            group.create_task(faults.swap_engine(swaps.uniform(0, half_s), swaps.uniform(0, half_s), swaps))
        at_endings = Random(f"endings {report.seed}")
        if report.seed >= FIRST_ENDINGS_SEED and not is_calm and at_endings.random() < _ENDINGS_SHARE:
            group.create_task(faults.crash_at_endings(pace.faults_s - 3, at_endings))
        operator = Random(f"operator {report.seed}")
        if report.seed >= FIRST_ENDINGS_SEED and not is_calm and operator.random() < _OPERATOR_SHARE:
            group.create_task(faults.misjudge_a_trio(pace.faults_s, operator))
        if is_mixed and not is_calm and rng.random() < 0.25:
            report.seen["changes of trios"] += 1
            group.create_task(faults.regroup(rng.uniform(0, pace.faults_s / 2), rng.uniform(3, 6)))
        if report.seed in SEEDS_OF_SHELVES and not is_calm:
            group.create_task(shelves.trouble_the_link(world, Random(f"link {report.seed}"), pace.faults_s))
        if has_geos(report.seed):
            group.create_task(visit(world, Random(f"visitors {report.seed}"), pace.faults_s))
        everyone: list[Client | Caller] = [*clients, *callers]
        for each in everyone:
            group.create_task(each.run(rng.uniform(0, pace.faults_s / 2)))
    await asyncio.sleep(faults.calm_from_s - time.monotonic())
    report.breaches += await _check_service(world, rng)
    await asyncio.sleep(_SHIPPED_WITHIN_S)
    await _settle(world, clients)
    for task in looking:
        task.cancel()
    late = [client for client in clients if client.id and not client.is_final]
    finals = await read_all_finals(world, rng)
    await asyncio.gather(*(client.look_up() for client in clients))
    for client in clients:
        report.seen["replies about images"] += bool(client.image_url and client.usage)
        _note(report, client, checks.judge(client, is_late=client in late))
    purchases = [checks.purchase_of(client) for client in clients]
    for caller in callers:
        report.seen["hidden reasoning" if caller.is_hidden else "several prompts"] += bool(
            caller.tries[-1].usage
        )
        report.seen["resumes of several prompts"] += sum(len(each.resumes) for each in caller.tries)
        report.breaches += caller.judge()
        purchases += caller.purchases()
    lost = {request_id for request_id, losses in world.witness.losses.items() if losses}
    report.breaches += await _check_usage(world, finals)
    corrections = (await exports.read(world))["corrections"]
    report.seen["corrections"] += len(corrections)
    report.breaches += bills.corrections_name_their_rows(corrections, finals)
    for purchase in purchases:
        report.breaches += bills.judge(purchase, finals, lost, world.witness.lost_power, corrections)
    exporting.cancel()
    report.breaches += exports.judge(exported, finals)
    if report.seed in SEEDS_OF_BACKLOGS and not world.witness.gaps_s:
        report.breaches += await _check_no_hole_stays(world)
    if report.seed in SEEDS_OF_MOVES:
        reasons = [final["plan"]["reason"] or "" for final in finals if final.get("plan")]
        report.seen["moves"] += sum("handed the stream over" in reason for reason in reasons)
    if report.seed in SEEDS_OF_HANDOVERS:
        report.seen["handovers"] += len(world.retired)
    if own_shelves := [engine.shelf for engine in world.engines if engine.shelf]:
        report.breaches += shelves.judge(own_shelves)
        report.seen["tokens from shelves"] += sum(shelf.loaded_tokens for shelf in own_shelves)
    if has_plugin:
        report.seen["continued"] += sum(bool(final.get("continued")) for final in finals)
    report.seen["waived"] += sum(bool(final.get("waived")) for final in finals)
    if backup and not report.breaches:
        upheaval = later.choice(list(Upheaval))
        report.breaches += await check_upheaval(report, world, later, upheaval, await backup, finals)
    report.breaches += world.pools.breaches if world.pools else []
    if world.borders:
        report.breaches += world.borders.breaches
        report.seen += world.borders.seen
    if over := world.emulation.limit_violations:
        report.breaches.append(f"over: a memory or link limit, {over} times")


async def _settle(world: World, clients: list[Client]) -> None:
    """Waits until each client has a final answer, or should have."""
    until_s = max(client.deadline_s for client in clients) + _SETTLES_WITHIN_S
    while True:
        is_last_try = time.monotonic() >= until_s
        await asyncio.gather(*(client.look_up() for client in clients if not client.is_final))
        if is_last_try or all(client.is_final or not client.id for client in clients):
            return
        await asyncio.sleep(min(4, until_s - time.monotonic()))


async def _check_service(world: World, rng: Random, number: int = _CLIENTS) -> list[str]:
    """To refuse everything would keep every other promise, so a healed fleet must serve a new request."""
    for _ in range(_SERVES_WITHIN_S):
        client = draw_client(world, rng, number, _BRISK, is_calm=False)
        client.body["max_tokens"] = 2
        await client.try_once(may_break=False)
        if client.ending == "completed":
            return []
        await asyncio.sleep(1)
    return [f"stuck: the healed fleet answers a new request with {client.ending or 'nothing'}"]


async def _check_no_resume_hangs(world: World, rng: Random) -> list[str]:
    """A fleet whose log has never worked must accept a stream, and end its resume explicitly by the deadline."""
    await asyncio.sleep(_UNBORN_S / 2)
    client = draw_client(world, rng, _CLIENTS + 2, _BRISK, is_calm=False)
    client.habit, client.gives_up, client.body["stream"] = Habit.OURS, 0, True
    while not client.ending:
        await client.try_once(may_break=not client.id)
    await asyncio.sleep(_UNBORN_S / 2)
    if client.ending in ("completed", "resume_timed_out") and client.ended_s < client.deadline_s + 1:
        return []
    return [f"stuck: before the log worked, a resumable stream ended with {client.ending}"]


async def read_all_finals(world: World, rng: Random) -> list[bills.Answer]:
    """Lets hours pass if it must. It returns every request's answer, since a client never hears of some tries."""
    answers: dict[str, bills.Answer] = {}
    for skip_s in (0, *_SKIPS_S):
        if skip_s:
            world.skip_time(skip_s)
            await asyncio.sleep(_SKIP_TAKES_S)
        pages = [entries for (kind, _), entries in world.store.pages.items() if kind is Kind.FACTS]
        facts = (fact for entries in pages for entry in entries for fact in decode_facts(entry.body))
        tenants = {fact.request.id: fact.tenant for fact in facts if fact.request.id not in answers}
        found = await asyncio.gather(*(look_up(world, rng, *each) for each in tenants.items()))
        finals = {each.answer["id"]: each.answer for each in found if each and each.answer.get("final")}
        answers |= finals
        refused = sum(1 for each in found if each and each.status == 404)  # `judge` allows no client's to be.
        if len(finals) + refused == len(tenants):
            return list(answers.values())
    raise AssertionError(f"unsettled: {sorted(tenants.keys() - answers.keys())} never became final")


async def _check_usage(world: World, finals: list[bills.Answer]) -> list[str]:
    for _ in range(_COUNTED_WITHIN_S):
        calls = [
            world.call(world.schedulers[0], "GET /v1/usage", {}, key=tenant.name)
            for tenant in world.fleet.tenants
        ]
        rows = [row for call in calls for row in (await call.json())["data"]]
        if not (breaches := list(bills.usage(rows, finals))):
            break
        await asyncio.sleep(1)
    return breaches


async def _holes(world: World) -> list[bills.Answer]:
    call = world.call(world.schedulers[0], "GET /v1/usage", {}, key=world.fleet.tenants[0].name)
    return list((await call.json())["holes"])


async def _check_no_hole_stays(world: World) -> list[str]:
    """A trio that lags makes a hole until the settlers' next checkpoints."""
    for _ in range(_HOLES_SHOW_WITHIN_S // 10):
        if not (holes := await _holes(world)):
            return []
        await asyncio.sleep(10)
    return [f"usage: it lists {holes}, though no trio has lost a fact"]


async def _check_holes(report: SeedReport, world: World, missing: list[bills.Answer]) -> list[str]:
    """Usage must own up to the requests that a restore has taken from it."""
    report.seen["in holes"] += len(missing)
    await asyncio.sleep(_HOLES_SHOW_WITHIN_S)
    holes = await _holes(world)
    return [
        f"usage: {each['id']} is gone, and not in {holes}" for each in missing if not bills.is_in(holes, each)
    ]


async def check_upheaval(
    report: SeedReport,
    world: World,
    rng: Random,
    upheaval: Upheaval,
    backup: Backup,
    earlier: list[bills.Answer],
) -> list[str]:
    """No final answer may change unless the store has lost it, and a new request must be billed once."""
    report.seen[upheaval.value] += 1
    in_store = await befall(world, upheaval, backup, rng, report.faults)
    breaches = await _check_service(world, rng, _CLIENTS + 1)
    await asyncio.sleep(_SHIPPED_WITHIN_S)
    is_rolled_back = upheaval is Upheaval.RESTORE_BACKUP
    kept = {final["id"]: final for final in earlier if final["id"] in in_store or not is_rolled_back}
    found = await asyncio.gather(*(look_up(world, rng, each["id"], each["tenant"]) for each in kept.values()))
    for final, now in zip(kept.values(), found, strict=True):
        has_expired = now and now.status == 404 and now.answer["error"]["code"] == "request_expired"
        if has_expired and upheaval is Upheaval.TRIM and final["id"] not in in_store:
            report.seen["expired"] += 1
        elif not now or now.answer != final:
            breaches.append(f"changed: after the upheaval, {final} became {now and now.answer}")
    finals = {final["id"]: final for final in await read_all_finals(world, rng)}
    new = [finals[each] for each in finals.keys() - {final["id"] for final in earlier}]
    if not any(
        each["status"] == "completed" and not each.keys() & {"waived", "usage_in_doubt"} for each in new
    ):
        breaches.append(f"billed: after the upheaval, a new request has no sure bill: {new}")
    missing = [final for final in earlier if final["id"] not in finals.keys() | kept.keys()]
    if missing and report.seed in SEEDS_OF_BACKLOGS:
        breaches += await _check_holes(report, world, missing)
    return breaches + await _check_usage(world, list((finals | kept).values()))


def _note(report: SeedReport, client: Client, breaches: list[str]) -> None:
    report.seen.update(
        {"requests": 1, "tries": client.tries, "look-ups": len(client.look_ups), client.ending: 1}
    )
    if "service_tier" in client.body and client.ending == "completed":
        report.seen["deferred"] += 1
    last = client.answers[-1] if client.answers else {}
    if last.get("final"):
        report.seen[f"final {last['status']}" + " in doubt" * bool(last.get("usage_in_doubt"))] += 1
    if breaches:
        report.breaches += [f"{breaches[0]}\n{checks.account_of(client)}", *breaches[1:]]
