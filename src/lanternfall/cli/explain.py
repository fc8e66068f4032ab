"""`lanternfall explain`."""

from typing import Annotated

from typer import Argument

from lanternfall.cli.shared.node_options import DEFAULT_STATE
from lanternfall.cli.shared.running_cluster import Json, State, print_json, watching


def explain(
    request_id: Annotated[str, Argument(help="A response's X-Request-Id.")],
    state: State = DEFAULT_STATE,
    as_json: Json = False,
) -> None:
    """Show what happened to a request, the plan that won, and those that lost."""
    from lanternfall.dashboard.text import print_story

    (print_json if as_json else print_story)(watching(state, lambda watch: watch.look_up(request_id)))
