"""The `recorders` command."""

from pathlib import Path
from typing import Annotated

from typer import Option

from lanternfall.cli.options import (
    ClusterSecret,
    Json,
    RunningState,
    Store,
    TlsDirectory,
    failure,
    find_cluster,
    print_json,
)
from lanternfall.cli.serve import store_of

_AWAIT_STORE_S = 15.0


def recorders(
    gone: Annotated[
        str | None,
        Option(
            "--retire",
            metavar="NODE",
            help="Stop waiting for that recorder's trio. Its nodes should be gone, and not just cut off. "
            "Unfinished requests of the time since its last marks become unknown.",
        ),
    ] = None,
    leaving: Annotated[
        str | None,
        Option(
            "--remove",
            metavar="NODE",
            help="Have that recorder's trio close as its nodes stop, within a day. "
            "Do this before you drain a region for good, and no outcome is left unknown.",
        ),
    ] = None,
    state: RunningState = None,
    store: Store = None,
    secret_file: ClusterSecret = None,
    tls: TlsDirectory = None,
    as_json: Json = False,
) -> None:
    """List the trios of recorders that final answers wait for, or remove or retire one."""
    import asyncio
    from contextlib import suppress

    from lanternfall.records.jetstream import StoreLog, UsageTable
    from lanternfall.records.marks import Coverage
    from lanternfall.records.reading import MarkReader
    from lanternfall.records.roster import give_notice, listed_trios, retire
    from lanternfall.records.shipping import Shipper
    from lanternfall.runtime.store import StoreAway

    found = find_cluster(state, store, secret_file, tls)
    connection = (store_of(found, secret_file) if isinstance(found, Path) else found).connection()

    async def run() -> list[Coverage]:
        log = StoreLog(connection)
        marks = MarkReader(log, UsageTable(connection))
        async with connection.kept(), asyncio.timeout(_AWAIT_STORE_S):
            coverages = None
            while True:
                with suppress(StoreAway):
                    coverages = coverages or await marks.coverages()
                    if gone:
                        await retire(Shipper(log), coverages, gone)
                    if leaving:
                        await give_notice(Shipper(log), coverages, leaving)
                    return await marks.coverages() if gone or leaving else coverages
                await asyncio.sleep(0.1)

    try:
        trios = listed_trios(*asyncio.run(run()))
    except TimeoutError:
        raise failure("the store did not answer") from None
    if as_json:
        print_json(trios)
        return
    for trio in trios:
        awaited = f", waiting for {', '.join(trio.awaited)}" if trio.awaited else ""
        notice = ", closing as its nodes stop" if trio.is_being_removed else ""
        print(f"{', '.join(trio.recorders)}: {trio.behind_s:.0f} s behind{awaited}{notice}")
