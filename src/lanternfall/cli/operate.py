"""`lanternfall status`, `explain`, `drain` and `chat`: for a cluster that is running."""

import sys
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import msgspec
from typer import Argument, Exit, Option

from lanternfall.model.errors import InputError

if TYPE_CHECKING:
    from lanternfall.dashboard.chat import Ask
    from lanternfall.dashboard.picture import Picture
    from lanternfall.dashboard.watch import Watch

T = TypeVar("T")

State = Annotated[
    Path,
    Option(
        "--state", "--cluster", metavar="DIR|FILE", help="The state directory of `up`, or a cluster.json."
    ),
]
Json = Annotated[bool, Option("--json", help="Print JSON.")]

_DEFAULT_STATE = Path(".lanternfall")
_RESTART_S = 45.0


def status(
    state: State = _DEFAULT_STATE,
    seconds: Annotated[float, Option(min=0.1, max=600, help="Rates are measured over this long.")] = 2.0,
    as_json: Json = False,
) -> None:
    """Show a running cluster: traffic, pools, links and the controller."""
    import asyncio

    from lanternfall.dashboard.text import print_status

    async def look_twice(watch: "Watch") -> "Picture":
        await watch.picture()
        await asyncio.sleep(seconds)
        return await watch.picture()

    picture = _watching(state, look_twice)
    (print_json if as_json else print_status)(picture)
    if not any(region.schedulers for region in picture.regions):
        raise _failure("no scheduler answers")


def explain(
    request_id: Annotated[str, Argument(help="A response's X-Request-Id.")],
    state: State = _DEFAULT_STATE,
    as_json: Json = False,
) -> None:
    """Show what happened to a request, the plan that won, and those that lost."""
    from lanternfall.dashboard.text import print_story

    (print_json if as_json else print_story)(_watching(state, lambda watch: watch.look_up(request_id)))


def drain(
    name: Annotated[str, Argument(metavar="NODE", help="A pod, scheduler, gate or controller.")],
    within: Annotated[float, Option(min=0, max=3600, help="The seconds that a pod is given.")] = 30.0,
    force: Annotated[bool, Option("--force", help="Even the last decode pod or scheduler.")] = False,
    state: State = _DEFAULT_STATE,
    as_json: Json = False,
) -> None:
    """Take a node out without losing a stream, and wait. A pod is given up; any other node restarts."""
    from lanternfall.cluster.handle import Cluster, ClusterError
    from lanternfall.model.node import POD_ROLES

    picture = _watching(state, lambda watch: watch.picture())
    cluster = Cluster.attach(_roster_file(state))
    nodes = {node.name: node for node in cluster.nodes()}
    if not (node := nodes.get(name)):
        raise InputError(f"no node is named {name}; cluster.json lists them")
    if node.role in ("store", "world"):
        raise InputError(f"{name} carries no streams, so there is nothing to drain")
    pods = [pod for region in picture.regions for pod in region.pods]
    decoders = [pod.name for pod in pods if pod.role == "decode" and pod.state == "serving"]
    schedulers = [n.name for n in nodes.values() if n.role == "scheduler" and n.name not in picture.down]
    if [name] in (decoders, schedulers) and not force:
        raise InputError(
            f"{name} is the last of its kind, so its streams have nowhere to go; --force insists"
        )

    is_pod, started_s = node.role in POD_ROLES, time.monotonic()
    print(f"Draining {name}" + (f", for {within:g} s." if is_pod else "."), file=sys.stderr)

    def is_done() -> bool:
        """A restart is done only once the node answers, so that the next of a rolling restart is safe."""
        pids = [each.pid for each in cluster.nodes() if each.name == name]
        if is_pod:
            return not pids
        return node.pid not in pids and name not in _watching(state, lambda watch: watch.picture()).down

    try:
        cluster.drain(name, within)
        while not is_done():
            if time.monotonic() > started_s + _RESTART_S + is_pod * within:
                raise ClusterError(f"{name} {'is still there' if is_pod else 'has not come back'}")
            time.sleep(0.2)
    except (ClusterError, OSError) as error:
        raise _failure(str(error)) from None
    outcome, took_s = "ended" if is_pod else "restarted", round(time.monotonic() - started_s, 1)
    if as_json:
        print_json({"node": name, "role": node.role, "outcome": outcome, "took_s": took_s})
    else:
        print(f"{name} drained and {outcome} in {took_s} s.")


def chat(
    message: Annotated[str | None, Argument(help="Without one, a conversation: a message a line.")] = None,
    region: Annotated[str | None, Option(help="Start at this region's schedulers.")] = None,
    max_tokens: Annotated[int, Option(min=1, max=128_000)] = 256,
    ignore_eos: Annotated[bool, Option("--ignore-eos", help="Never stop before the limit.")] = False,
    state: State = _DEFAULT_STATE,
    as_json: Json = False,
) -> None:
    """Talk to a running cluster. A reply carries on if its pod or its scheduler dies."""
    from functools import partial

    from lanternfall.dashboard.chat import Ask, Said

    def prompted() -> str | None:
        print("> " if sys.stdin.isatty() else "", end="", file=sys.stderr, flush=True)
        return sys.stdin.readline() or None

    said: list[Said] = []
    for line in iter(prompted, None) if message is None else [message]:
        if line.strip():
            said.append(Said("user", line.removesuffix("\n")))
            reply = partial(_print_reply, Ask(said, region, max_tokens, ignore_eos), as_json)
            said.append(Said("assistant", _watching(state, reply)))


async def _print_reply(ask: "Ask", as_json: bool, watch: "Watch") -> str:
    from lanternfall.dashboard import chat

    request_id = text = ""
    async for part in chat.converse(watch, ask):
        match part:
            case chat.Began():
                request_id = part.id
            case chat.Text():
                text += part.text
                print("" if as_json else part.text, end="", flush=True)
            case chat.Ended() if as_json:
                facts = {"id": request_id, "text": text, "tokens": part.tokens}
                waits = {"first_token_s": part.first_token_s, "longest_gap_s": part.longest_gap_s}
                print(msgspec.json.encode(facts | waits).decode(), flush=True)
            case chat.Ended():
                print(flush=True)
                first = f"the first after {1000 * part.first_token_s:.0f} ms"
                print(f"[{part.tokens} tokens, {first}: lanternfall explain {request_id}]", file=sys.stderr)
            case chat.Failed():
                raise _failure(part.error)
    return text


def print_json(value: object) -> None:
    print(msgspec.json.format(msgspec.json.encode(value)).decode())


def _watching(state: Path, act: Callable[["Watch"], Awaitable[T]]) -> T:
    import asyncio
    from contextlib import aclosing

    from lanternfall.dashboard.watch import NoAnswer, Watch

    async def run() -> T:
        async with aclosing(Watch(_roster_file(state))) as watch:
            return await act(watch)

    try:
        return asyncio.run(run())
    except NoAnswer as error:
        raise _failure(str(error)) from None


def _roster_file(state: Path) -> Path:
    return state if state.is_file() or state.suffix == ".json" else state / "cluster.json"


def _failure(why: str) -> Exit:
    print(f"lanternfall: {why}", file=sys.stderr)
    return Exit(1)
