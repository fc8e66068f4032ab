"""`lanternfall status`."""

from typing import TYPE_CHECKING, Annotated

from typer import Option

from lanternfall.cli.options import (
    ClusterSecret,
    Json,
    State,
    Store,
    failure,
    find_cluster,
    print_json,
    watching,
)
from lanternfall.cli.options_node_options import DEFAULT_STATE, TlsDirectory

if TYPE_CHECKING:
    from lanternfall.dashboard.poller import Watch
    from lanternfall.dashboard.snapshot import Picture


def status(
    state: State = DEFAULT_STATE,
    seconds: Annotated[float, Option(min=0.1, max=600, help="Rates are measured over this long.")] = 2.0,
    store: Store = None,
    secret_file: ClusterSecret = None,
    tls: TlsDirectory = None,
    as_json: Json = False,
) -> None:
    """Show a running cluster: traffic, pools, links and the controller."""
    import asyncio

    from lanternfall.dashboard.text import print_status

    async def look_twice(watch: "Watch") -> "Picture":
        await watch.picture()
        await asyncio.sleep(seconds)
        return await watch.picture()

    picture = watching(find_cluster(state, store, secret_file, tls), look_twice)
    (print_json if as_json else print_status)(picture)
    if not any(region.schedulers for region in picture.regions):
        raise failure("no scheduler answers")
