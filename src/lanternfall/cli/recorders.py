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
            help="Stop waiting for that recorder's trio. Its nodes must be gone, and not just cut off: "
            "resumes that it still saved would be missing from final answers.",
        ),
    ] = None,
    state: RunningState = None,
    store: Store = None,
    secret_file: ClusterSecret = None,
    tls: TlsDirectory = None,
    as_json: Json = False,
) -> None:
    """List the trios of recorders that final answers wait for, or retire one."""
    import asyncio
    from contextlib import suppress

    from lanternfall.records.jetstream import StoreLog, UsageTable
    from lanternfall.records.marks import Coverage
    from lanternfall.records.reading import MarkReader
    from lanternfall.records.roster import listed_trios, retire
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
                    if not gone:
                        return coverages
                    await retire(Shipper(log), coverages, gone)
                    return await marks.coverages()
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
        print(f"{', '.join(trio.recorders)}: {trio.behind_s:.0f} s behind{awaited}")
