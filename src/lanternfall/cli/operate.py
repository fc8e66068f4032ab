"""The commands that an operator runs against a cluster or an engine, and `reference`, which checks a reply."""

import csv
import json
import os
import re
import sys
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
from typer import Argument, Option

from lanternfall.cli.options import (
    ClusterOptions,
    Fleet,
    Json,
    Models,
    RunningState,
    checked_drain_s,
    on_a_cluster,
    print_json,
    with_poller,
    write_utf8,
)
from lanternfall.config.errors import InputError, NotDone

if TYPE_CHECKING:
    from lanternfall.dashboard.poller import Poller
    from lanternfall.dashboard.server import ChatRequest
    from lanternfall.dashboard.snapshot import ClusterSnapshot


@on_a_cluster
def status(
    cluster: ClusterOptions,
    seconds: Annotated[float, Option(min=0.1, max=600, help="Rates are measured over this long.")] = 2.0,
    as_json: Json = False,
) -> None:
    """Show a running cluster: traffic, pools, links and the controller."""
    import asyncio

    from lanternfall.dashboard.text import print_status

    async def look_twice(poller: "Poller") -> "ClusterSnapshot":
        await poller.snapshot()
        await asyncio.sleep(seconds)
        return await poller.snapshot()

    snapshot = with_poller(cluster.find(), look_twice)
    (print_json if as_json else print_status)(snapshot)
    if not any(region.schedulers for region in snapshot.regions):
        raise NotDone("no scheduler answers")


@on_a_cluster
def explain(
    cluster: ClusterOptions,
    request_id: Annotated[str, Argument(help="A response's X-Request-Id.")],
    as_json: Json = False,
) -> None:
    """Show what happened to a request, the plan that won, and those that lost."""
    from lanternfall.dashboard.text import print_request

    record = with_poller(cluster.find(), lambda poller: poller.look_up(request_id))
    (print_json if as_json else print_request)(record)


@on_a_cluster
def usage(
    cluster: ClusterOptions,
    since: Annotated[
        str | None,
        Option("--from", metavar="T", help="Unix seconds, or a date or time in UTC. By default the start."),
    ] = None,
    until: Annotated[
        str | None, Option("--to", metavar="T", help="Leave out the hours that begin then or later.")
    ] = None,
    tenant: Annotated[str | None, Option(metavar="NAME", help="By default every tenant.")] = None,
    as_json: Json = False,
) -> None:
    """Print requests and tokens by hour, tenant and model, as CSV."""
    from lanternfall.dashboard.corrections import corrected_rows
    from lanternfall.records.usage import Query, Row, read_time_s

    everything = Query()
    query = Query(
        tenant,
        everything.from_s if since is None else read_time_s(since, "--from"),
        everything.to_s if until is None else read_time_s(until, "--to"),
    )
    if query.to_s < query.from_s:
        raise InputError("--to is before --from")
    if tenant == "":
        raise InputError("--tenant is empty")
    # Nothing is printed until all has come, so that a failure cannot pass for a short bill.
    export = with_poller(cluster.find(), lambda poller: poller.usage(query))
    print(f"Counted through {export.counted_through or 'a time that is not known'}.", file=sys.stderr)
    for hole in export.holes:
        span = f"from {hole.since} to {hole.until}" if hole.until else f"since {hole.since}"
        print(f"Requests that arrived {span} may be missing, since their records may be.", file=sys.stderr)
    if export.corrections:
        print(f"The rows include {len(export.corrections)} corrections.", file=sys.stderr)
    if not (rows := corrected_rows(export)):
        print(f"No usage is on record{f' for {tenant}' if tenant else ''} in that time.", file=sys.stderr)
    if as_json:
        print_json(rows)
        return
    write_utf8()
    writer = csv.writer(sys.stdout, lineterminator="\n")
    writer.writerow(Row.__struct_fields__)
    writer.writerows(map(_as_cell, msgspec.structs.astuple(row)) for row in rows)


def _as_cell(value: object) -> object:
    """Keeps a spreadsheet from taking a name for a formula."""
    return f"'{value}" if isinstance(value, str) and value.startswith(tuple("=+-@\t\r")) else value


@on_a_cluster
def drain(
    cluster: ClusterOptions,
    name: Annotated[str, Argument(metavar="NODE", help="A pod, scheduler, link gate or controller.")],
    within: Annotated[
        float | None,
        Option(callback=checked_drain_s, help="Seconds for streams. By default, the node's --drain-seconds."),
    ] = None,
    # Gain: it drains a node without seeing another that serves; not measured. Why off: its streams may have
    # nowhere to go. Turn on: to take out the last one, or a pod while no scheduler answers.
    # See journal/bugs/bug-o8-drain-takes-the-last-pod.md.
    force: Annotated[bool, Option("--force", help="Drain even the last decode pod or scheduler.")] = False,
    as_json: Json = False,
) -> None:
    """Take a node out, wait, and fail if that cut a stream. Under `up`, any node but a pod then restarts."""
    from lanternfall.dashboard.drain import check_drain, drain_node

    async def run(poller: "Poller") -> dict[str, object]:
        node, started_s = await check_drain(poller, name, force), time.monotonic()
        print(f"Draining {name}.", file=sys.stderr)
        drained = await drain_node(poller, node, within, force)
        took_s = round(time.monotonic() - started_s, 1)
        return {"node": name, "role": node.role, "took_s": took_s} | drained._asdict()

    done = with_poller(cluster.find(), run)
    if as_json:
        print_json(done)
    else:
        print(f"{name} drained and {done['outcome']} in {done['took_s']} s.")
    if done["streams_cut"]:
        fate = "were lost" if done["role"] == "scheduler" else "had to be made again, which may fail"
        raise NotDone(f"{done['streams_cut']} of its streams did not end in time and {fate}; raise --within")


def roll(
    # Gain: it rolls a cluster that has no node to spare; not measured. Why off: requests may then fail. Turn on:
    # with one decode pod, or to go back from a release that does not start. See journal/rolling-upgrades.md.
    force: Annotated[
        bool, Option("--force", help="Roll though a node is down, or is the last of its kind.")
    ] = False,
    state: RunningState = None,
    as_json: Json = False,
) -> None:
    """Restart the nodes of `up` one at a time, on the release that is now installed, while they serve."""
    from lanternfall.dashboard.roll import Step, roll

    async def run(poller: "Poller") -> list[Step]:
        steps = []
        async for step in roll(poller, force):
            steps.append(step)
            line = f"{step.node} restarted on {step.version} in {step.took_s} s."
            print(line, file=sys.stderr if as_json else sys.stdout, flush=True)
        return steps

    if not isinstance(cluster := ClusterOptions(state).find(), Path):
        raise InputError("`roll` is for a cluster that `up` runs, so give its --state")
    steps = with_poller(cluster, run)
    if as_json:
        print_json(steps)
    if streams_cut := sum(step.streams_cut for step in steps):
        raise NotDone(f"{streams_cut} streams outlasted the --drain-seconds of `up`, and may have been lost")


@on_a_cluster
def chat(
    cluster: ClusterOptions,
    message: Annotated[str | None, Argument(help="If omitted, each line of input is a turn.")] = None,
    region: Annotated[str | None, Option(help="Start at this region's schedulers.")] = None,
    model: Annotated[
        str | None, Option(help="A model, adapter or alias. By default, the first model.")
    ] = None,
    max_tokens: Annotated[int, Option(min=1, max=128_000, help="The reply's token limit.")] = 256,
    ignore_eos: Annotated[bool, Option("--ignore-eos", help="Never stop before the limit.")] = False,
    as_json: Json = False,
) -> None:
    """Talk to a running cluster. A reply carries on if its pod or its scheduler dies."""
    from functools import partial

    from lanternfall.dashboard.server import ChatRequest, ChatTurn

    def prompted() -> str | None:
        print("> " if sys.stdin.isatty() else "", end="", file=sys.stderr, flush=True)
        return sys.stdin.readline() or None

    where = cluster.find()
    turns: list[ChatTurn] = []
    for line in iter(prompted, None) if message is None else [message]:
        if line.strip():
            turns.append(ChatTurn("user", line.removesuffix("\n")))
            reply = partial(_print_reply, ChatRequest(turns, region, max_tokens, ignore_eos, model), as_json)
            turns.append(ChatTurn("assistant", with_poller(where, reply)))


async def _print_reply(ask: "ChatRequest", as_json: bool, poller: "Poller") -> str:
    from lanternfall.dashboard.server import Began, Ended, Failed, Text, converse

    request_id = text = ""
    async for part in converse(poller, ask):
        match part:
            case Began():
                request_id = part.id
            case Text():
                text += part.text
                print("" if as_json else part.text, end="", flush=True)
            case Ended() if as_json:
                facts = {"id": request_id, "text": text, "tokens": part.tokens}
                waits = {"first_token_s": part.first_token_s, "longest_gap_s": part.longest_gap_s}
                print(msgspec.json.encode(facts | waits).decode(), flush=True)
            case Ended():
                print(flush=True)
                first = f"the first after {1000 * part.first_token_s:.0f} ms"
                print(f"[{part.tokens} tokens, {first}: lanternfall explain {request_id}]", file=sys.stderr)
            case Failed():
                raise NotDone(part.error)
    return text


def calibrate(
    files: Annotated[
        list[Path] | None, Argument(metavar="[CSV]...", help="Timings, or a directory of *_points.csv.")
    ] = None,
    config: Annotated[str | None, Option(help="The value of the `config` column to fit.")] = None,
    engine: Annotated[
        str | None, Option(metavar="URL", help="Measure this engine instead. Its key is $OPENAI_API_KEY.")
    ] = None,
    model: Annotated[str | None, Option(help="The model to time. By default the engine's first.")] = None,
    max_context: Annotated[int, Option(min=256, max=128_000, help="The longest context to time.")] = 8192,
    max_batch: Annotated[int, Option(min=2, max=1024, help="The most streams to time at once.")] = 32,
    temperature: Annotated[
        float | None, Option(min=0, help="The sampling temperature. By default the engine's own.")
    ] = None,
    # Gain: `fabric_bytes_per_s` is timed and not assumed; what that is worth was not measured. Why off: it needs
    # a second engine with a KV connector. Turn on: for a fleet with `engines_hand_off`. See
    # journal/switches-that-are-off.md.
    peer: Annotated[
        str | None,
        Option(metavar="URL", help="A second engine, to time a transfer of KV cache to the first."),
    ] = None,
    kv_bytes_per_token: Annotated[
        int | None, Option(min=1, help="KV cache size, if the engine does not report it.")
    ] = None,
    usd_per_hour: Annotated[float | None, Option(min=1e-6, help="What the engine's machine costs.")] = None,
    save: Annotated[Path | None, Option(metavar="DIR", help="Keep the timings there, as CSV.")] = None,
    name: Annotated[str, Option(help="The profile's name.")] = "default",
    as_json: Json = False,
) -> None:
    """Fit a pod profile to timings, and print it for a fleet file, with its held-out error."""
    import asyncio

    from lanternfall.calibration.fit import (
        ProfileSetting,
        as_toml,
        cautions,
        describe,
        fit_phases,
        read_points,
    )
    from lanternfall.calibration.timing import measure

    if bool(files) == bool(engine):
        raise InputError("give either CSV files or an --engine")
    if not re.fullmatch(r"[\w-]+", name, re.ASCII):
        raise InputError(f"--name may have letters, digits and hyphens, not {name}")
    if not engine and (peer or kv_bytes_per_token or usd_per_hour):
        raise InputError("--peer, --kv-bytes-per-token and --usd-per-hour are for an --engine")
    settings: list[ProfileSetting] = []
    if engine:
        key = os.environ.get("OPENAI_API_KEY")
        settings = asyncio.run(describe(engine, peer, key, max_context, kv_bytes_per_token, usd_per_hour))
        points = asyncio.run(
            measure(
                engine,
                key,
                model,
                max_context,
                max_batch,
                lambda news: print(news, file=sys.stderr),
                temperature,
            )
        )
    else:
        points = read_points(files or [], config)
    if save:
        points.save(save)
    fits = fit_phases(points)
    if as_json:
        profile: dict[str, object] = {
            key: value for fit in fits.values() for key, value in fit.coefficients.items()
        }
        profile |= {key: value for key, value, _ in settings}
        print_json({"profile": profile, **fits, "cautions": cautions(fits)})
    else:
        print(as_toml(name, fits, settings))


def reference(
    alphabet: Annotated[bool, Option("--alphabet", help="Print the ids that replies are made of.")] = False,
    prompt: Annotated[str | None, Option(help="Print the reply to this text.")] = None,
    chat: Annotated[bool, Option("--chat", help="Take the prompt as a user's chat message.")] = False,
    max_tokens: Annotated[int, Option(min=1, max=128_000, help="The reply's token limit.")] = 16,
    models: Models = None,
    model: Annotated[str, Option(help="Which of the fleet's models. By default, the first.")] = "",
    ignore_eos: Annotated[bool, Option("--ignore-eos", help="Never stop before the limit.")] = False,
    fleet: Fleet = "laptop",
) -> None:
    """Print, as JSON, what one machine with no faults would reply."""
    import numpy as np

    from lanternfall.api.options.conversation import ChatMessage
    from lanternfall.api.prompt.template import template_for
    from lanternfall.api.prompt.tokenizer import load_tokenizer
    from lanternfall.config.loader import load_fleet, with_models
    from lanternfall.protocol.reference import reply

    if alphabet == bool(prompt):
        raise InputError("give either --alphabet or a --prompt")
    chosen = with_models(load_fleet(fleet), models)
    if not (spec := chosen.model_named.get(model or chosen.default_model.name)):
        raise InputError(f"--model must be one of {', '.join(chosen.model_named)}, not {model}")
    tokenizer = load_tokenizer(spec.tokenizer)
    if not prompt:
        print(json.dumps(tokenizer.alphabet.tolist()))
        return
    if chat:
        template = template_for(chosen.for_model(spec), tokenizer.encoder)
        packed = template.encode_chat([ChatMessage("user", prompt)], True, False, time.time())
    else:
        packed = tokenizer.encoder.encode(prompt, add_special_tokens=True)
    ids = np.frombuffer(packed, np.uint32)
    tokens, finish_reason = reply(ids, tokenizer.alphabet, max_tokens, ignore_eos=ignore_eos, salt=spec.salt)
    answer = {"text": tokenizer.decode(tokens), "token_ids": tokens, "finish_reason": finish_reason}
    print(json.dumps(answer | {"prompt_token_ids": ids.tolist()}))
