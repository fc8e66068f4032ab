"""`lanternfall explain`."""

from typing import Annotated

from typer import Argument

from lanternfall.cli.options import (
    ClusterSecret,
    Json,
    RunningState,
    Store,
    find_cluster,
    print_json,
    watching,
)
from lanternfall.cli.options_node_options import DEFAULT_STATE, TlsDirectory


def explain(
    request_id: Annotated[str, Argument(help="A response's X-Request-Id.")],
    state: RunningState = DEFAULT_STATE,
    store: Store = None,
    secret_file: ClusterSecret = None,
    tls: TlsDirectory = None,
    as_json: Json = False,
) -> None:
    """Show what happened to a request, the plan that won, and those that lost."""
    from lanternfall.dashboard.text import print_story

    story = watching(find_cluster(state, store, secret_file, tls), lambda poller: poller.look_up(request_id))
    (print_json if as_json else print_story)(story)
