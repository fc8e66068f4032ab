"""`lanternfall status`."""

from typing import TYPE_CHECKING, Annotated

from typer import Option

from lanternfall.cli.options import (
    ClusterSecret,
    Json,
    RunningState,
    Store,
    failure,
    find_cluster,
    print_json,
    watching,
)
from lanternfall.cli.options_node_options import DEFAULT_STATE, TlsDirectory

if TYPE_CHECKING:
    from lanternfall.dashboard.poller import Poller
    from lanternfall.dashboard.snapshot import ClusterSnapshot


def status(
    state: RunningState = DEFAULT_STATE,
    seconds: Annotated[float, Option(min=0.1, max=600, help="Rates are measured over this long.")] = 2.0,
    store: Store = None,
    secret_file: ClusterSecret = None,
    tls: TlsDirectory = None,
    as_json: Json = False,
) -> None:
    """Show a running cluster: traffic, pools, links and the controller."""
    import asyncio

    from lanternfall.dashboard.text import print_status

    async def look_twice(poller: "Poller") -> "ClusterSnapshot":
        await poller.snapshot()
        await asyncio.sleep(seconds)
        return await poller.snapshot()

    snapshot = watching(find_cluster(state, store, secret_file, tls), look_twice)
    (print_json if as_json else print_status)(snapshot)
    if not any(region.schedulers for region in snapshot.regions):
        raise failure("no scheduler answers")
