"""What the commands for a running cluster share: finding it, asking it, and printing the answer."""

import sys
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import msgspec
from typer import Exit, Option

if TYPE_CHECKING:
    from lanternfall.dashboard.watch import Watch

T = TypeVar("T")

State = Annotated[
    Path,
    Option(
        "--state", "--cluster", metavar="DIR|FILE", help="The state directory of `up`, or a cluster.json."
    ),
]
Json = Annotated[bool, Option("--json", help="Print JSON.")]


def print_json(value: object) -> None:
    print(msgspec.json.format(msgspec.json.encode(value)).decode())


def watching(state: Path, act: Callable[["Watch"], Awaitable[T]]) -> T:
    import asyncio
    from contextlib import aclosing

    from lanternfall.dashboard.watch import NoAnswer, Watch

    async def run() -> T:
        async with aclosing(Watch(roster_file(state))) as watch:
            return await act(watch)

    try:
        return asyncio.run(run())
    except NoAnswer as error:
        raise failure(str(error)) from None


def roster_file(state: Path) -> Path:
    return state if state.is_file() or state.suffix == ".json" else state / "cluster.json"


def failure(why: str) -> Exit:
    print(f"lanternfall: {why}", file=sys.stderr)
    return Exit(1)
