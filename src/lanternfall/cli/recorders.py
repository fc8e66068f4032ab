"""The `recorders` command."""

from typing import Annotated

from typer import Option

from lanternfall.cli.options import ClusterOptions, Json, on_a_cluster, print_json
from lanternfall.config.errors import InputError, NotDone

_AWAIT_STORE_S = 15.0


@on_a_cluster
def recorders(
    cluster: ClusterOptions,
    gone: Annotated[
        str | None,
        Option(
            "--retire",
            metavar="NODE",
            help="Stop waiting for that recorder's trio. Its nodes should be gone, and not just cut off. "
            "Unfinished requests of the time since its last marks become unknown.",
        ),
    ] = None,
    has_stopped: Annotated[
        bool,
        Option(
            "--stopped",
            help="With --retire, now or later: the trio's nodes no longer run. "
            "Otherwise usage has a hole for a week, since they may still serve.",
        ),
    ] = False,
    leaving: Annotated[
        str | None,
        Option(
            "--remove",
            metavar="NODE",
            help="Have that recorder's trio close as its nodes stop, within a day. "
            "Do this before you drain a region for good, and no outcome is left unknown.",
        ),
    ] = None,
    as_json: Json = False,
) -> None:
    """List the trios of recorders that final answers wait for, or remove or retire one."""
    import asyncio

    from lanternfall.cluster.manifest import retry_in_store
    from lanternfall.records.jetstream import StoreLog, UsageTable
    from lanternfall.records.marks import Coverage
    from lanternfall.records.reading import MarkReader
    from lanternfall.records.roster import give_notice, listed_trios, retire
    from lanternfall.records.shipping import Shipper

    if has_stopped and not gone:
        raise InputError("--stopped needs --retire")
    connection = cluster.find_store().connection()
    marks = MarkReader(log := StoreLog(connection), UsageTable(connection))
    before: list[Coverage] = []

    async def run(_: object) -> list[Coverage]:
        nonlocal before
        before = before or await marks.coverages()
        if gone:
            await retire(Shipper(log), before, gone, has_stopped=has_stopped)
        if leaving:
            await give_notice(Shipper(log), before, leaving)
        return await marks.coverages() if gone or leaving else before

    if not (coverages := asyncio.run(retry_in_store(connection, run, _AWAIT_STORE_S))):
        raise NotDone("the store did not answer")
    trios = listed_trios(*coverages)
    if as_json:
        print_json(trios)
        return
    for trio in trios:
        awaited = f", waiting for {', '.join(trio.awaited)}" if trio.awaited else ""
        notice = ", closing as its nodes stop" if trio.is_being_removed else ""
        print(f"{', '.join(trio.recorders)}: {trio.behind_s:.0f} s behind{awaited}{notice}")
