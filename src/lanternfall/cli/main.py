"""The `lanternfall` command: the list of subcommands, the lab's among them, and how an error is shown."""

import os
import sys
from collections.abc import Callable
from importlib.metadata import version
from typing import Annotated, Any

import typer
from typer.core import TyperGroup

from lanternfall.cli import discover, front, operate, prices, recorders, serve, stored, tenants
from lanternfall.config import plugins
from lanternfall.config.errors import InputError, NotDone


class _Commands(TyperGroup):
    """Allows a name of two words, such as `store backup`, beside a command that is named by the first."""

    def resolve_command(self, ctx: Any, args: list[str]) -> Any:
        name = " ".join(args[:2])
        return super().resolve_command(ctx, [name, *args[2:]] if name in self.commands else args)


app = typer.Typer(
    cls=_Commands,
    help="A scheduler for disaggregated LLM serving across regions.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,  # They print local variables, which may hold keys.
)

# A string names a command of the lab, which is loaded from its entry point.
_COMMANDS: dict[str, list[Callable[..., None] | str]] = {
    "Run a cluster": [
        "demo",
        serve.up,
        serve.node,
        discover.discover,
        serve.keys,
        serve.store,
        serve.publish,
        front.front,
    ],
    "Operate one": [
        operate.status,
        serve.dashboard,
        operate.chat,
        operate.explain,
        operate.usage,
        operate.drain,
        operate.roll,
        recorders.recorders,
        operate.calibrate,
        stored.migrate,
    ],
    "Measure and check": ["sim", "bench", "merge", "check", "campaign", operate.reference],
    "Compare and study": ["compare", "peers", "frontier", "herding", "transports", "census"],
}


def _add_commands() -> None:
    for heading, commands in _COMMANDS.items():
        for command in commands:
            if not isinstance(command, str):
                app.command(rich_help_panel=heading)(command)
            elif point := plugins.installed(plugins.COMMANDS).get(command):
                app.command(command, rich_help_panel=heading)(point.load())
            else:
                _add_missing_command(command)
    for name, copy in (("store backup", stored.backup), ("store restore", stored.restore)):
        app.command(name, rich_help_panel="Operate one")(copy)
    app.add_typer(prices.app, name="prices", rich_help_panel="Operate one")
    app.add_typer(tenants.app, name="tenants", rich_help_panel="Operate one")


def _add_missing_command(name: str) -> None:
    """It takes any arguments, so that the user hears what is missing and not that an option is unknown."""
    any_arguments = {"allow_extra_args": True, "ignore_unknown_options": True}

    @app.command(name, hidden=True, add_help_option=False, context_settings=any_arguments)
    def refuse() -> None:
        raise plugins.needs_lab(f"`{name}`")


def _print_version(is_asked: bool) -> None:
    if is_asked:
        print(f"lanternfall {version('lanternfall')}")
        raise typer.Exit


@app.callback()
def _options(
    _: Annotated[
        bool, typer.Option("--version", callback=_print_version, is_eager=True, help="Print the version.")
    ] = False,
) -> None:
    """The options that come before a command."""


_add_commands()


def main() -> None:
    for pool in ("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "RAYON_NUM_THREADS"):
        os.environ.setdefault(pool, "1")  # Each process is one core's worth of work. Pools would only spin.
    try:
        app(prog_name="lanternfall")
    except (InputError, NotDone) as error:
        print(f"lanternfall: {error}", file=sys.stderr)
        sys.exit(2 if isinstance(error, InputError) else 1)
