"""The commands that copy what the store holds: `store backup`, `store restore` and `migrate`."""

import sys
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

from typer import Argument, Option

from lanternfall.cli.options import (
    ArchiveGib,
    ClusterOptions,
    ClusterSecret,
    Store,
    TlsDirectory,
    on_a_cluster,
)
from lanternfall.config.errors import InputError, NotDone

if TYPE_CHECKING:
    from lanternfall.cluster.store.backup import Backup
    from lanternfall.cluster.store.restored_log import Restored


@on_a_cluster
def backup(
    cluster: ClusterOptions,
    url: Annotated[str, Argument(metavar="URL", help="A directory, or a bucket such as s3://NAME/PATH.")],
) -> None:
    """Copy all that a running store holds. A later backup to the same place copies only what is new."""
    import asyncio

    from lanternfall.cluster.store.archive.places import open_place
    from lanternfall.cluster.store.archive.shelf import Kind
    from lanternfall.cluster.store.backup import Incomplete, back_up
    from lanternfall.cluster.store.backup_notes import note_backups

    connection = cluster.find_store().connection()

    async def run() -> "Backup":
        place = open_place(url)
        async with connection.kept():
            await note_backups(connection)
            return await back_up(connection, place)

    try:
        done = asyncio.run(run())
    except (Incomplete, OSError) as error:
        raise NotDone(f"the backup to {url} is not complete: {error}") from None
    print(f"Backed up store {done.store_id} to {url}: {done.files} new files, {done.size_bytes:,} bytes.")
    if done.folder != done.store_id:
        print(
            f"The store has been rolled back since its first backup there, so this one is in {done.folder}."
        )
    for stream, span in done.lacking:
        fate = "has dropped" if span.kind is Kind.DROPPED else "has no copy of"
        print(f"The store {fate} numbers {span.first} to {span.last} of {stream}, so the backup lacks them.")
    for rank in done.unheard:
        print(f"The archive of node {rank} did not answer, and may have them. Back up again once it does.")


def restore(
    sources: Annotated[
        list[str],
        Option(
            "--from", metavar="SOURCE", help="A backup, an archive or a stopped node's disk. Name several."
        ),
    ],
    state: Annotated[
        Path, Option(metavar="DIR", help="One new store node's empty disk. Under `up`, DIR/disks/store-0.")
    ],
    more: Annotated[list[str] | None, Argument(metavar="[SOURCE]...", help="Further sources.")] = None,
    # Gain: a restore goes through although its sources are of two histories; not measured. Why off: it leaves out
    # data, which only an operator can judge. Turn on: once the message has named the sources. See
    # journal/archiving-the-store.md.
    first_wins: Annotated[
        bool, Option("--first-wins", help="Leave out each source that disagrees with an earlier one.")
    ] = False,
    archive_gib: ArchiveGib = None,
) -> None:
    """Merge copies of a store onto an empty disk. Started with the other nodes empty too, it founds a new store."""
    from lanternfall.cluster.local.layout import make_state_directory
    from lanternfall.cluster.store import restore as restoring
    from lanternfall.cluster.store.archive.options import ArchiveOptions
    from lanternfall.cluster.store.sources import find_sources

    warnings: set[str] = set()

    def warn(what: str) -> None:
        if what not in warnings:
            print(f"lanternfall: {what}", file=sys.stderr)
        warnings.add(what)

    if more and len(sources) > 1 and first_wins:
        raise InputError(
            "with --first-wins, give --from once or before every source, so that their order is clear"
        )
    try:
        found = [source for url in (*sources, *(more or ())) for source in find_sources(url, warn)]
        if state.parent.name == "disks":
            make_state_directory(state.parent.parent)  # Only the last folder that is made would be private.
        streams = restoring.restore(
            found,
            make_state_directory(state),
            first_wins=first_wins,
            warn=warn,
            max_bytes=ArchiveOptions.checked(None, archive_gib).max_bytes,
        )
    except OSError as error:
        raise NotDone(f"nothing was restored: {error}") from None
    for each in streams:
        print(*_lines_about(each), sep="\n  ")
    if any(each.left for each in streams):
        print("Keep the sources for what was left in them. A larger disk, or --archive-gib, restores more.")
    if lacking := [each.stream for each in streams if each.unfetched]:
        raise NotDone(
            f"all else was restored to {state}, but needed files of {', '.join(lacking)} could not be fetched. "
            "Run this again once they can be read. A store that starts without them may take keys that were "
            "revoked, and lack bills"
        )
    if doubt := next(filter(None, map(_doubt_about_keys, streams)), ""):
        raise NotDone(
            f"all else was restored to {state}, but {doubt}. Run this again with another source. "
            "If there is none, start the store, and check every tenant's keys and geos before it serves: a key "
            "that was revoked may be valid again"
        )
    print(
        f"Restored to {state}. Any later write is lost. Now start every store node, the others on empty disks."
    )


def _doubt_about_keys(table: "Restored") -> str:
    from lanternfall.cluster.tenants.table import TENANTS_TABLE
    from lanternfall.runtime.node import CONTROL_TABLE

    if table.stream not in (CONTROL_TABLE, TENANTS_TABLE):
        return ""
    writes = f"writes to `{table.stream}`, which holds keys and tenants"
    if table.gaps:
        return f"no source has a readable copy of some {writes}"
    if table.open_ended:
        source = table.open_ended[0]
        return f"{source} lacks its manifest or that table's files, and may have lost its last {writes}"
    return ""


def _lines_about(stream: "Restored") -> Iterator[str]:
    from lanternfall.cluster.store.restore import time_of

    until = f", up to {time_of(stream.newest_at_ns)}" if stream.newest_at_ns else ""
    yield f"{stream.stream}: {stream.count:,} {'keys' if stream.is_table else 'messages'}{until}"
    for first, last in stream.dropped:
        yield f"No source has numbers {first} to {last}. They were settled, and their requests now expire."
    if stream.left:
        before = f", from before {time_of(stream.oldest_at_ns)}" if stream.count else ""
        yield (
            f"Left in the sources: numbers {stream.left[0]} to {stream.left[1]}{before}. "
            "They were settled, and their requests now expire."
        )
    for first, last in stream.gaps:
        if stream.is_table:
            effect = "A key that was last written then is missing, or has an older value."
        elif last < stream.needed_from:
            effect = "They were settled, but a look-up of their requests may now expire or be in doubt."
        else:
            effect = "Their requests may not have been settled, and may go unbilled or be in doubt."
        yield f"No source has numbers {first} to {last}. {effect}"
    if stream.unfetched:
        yield f"Some of those are in files that are there but could not be fetched ({len(stream.unfetched):,})."


def migrate(
    state: Annotated[
        Path | None,
        Option(metavar="DIR", help="The state directory of `up`, or of this machine's old schedulers."),
    ] = None,
    store: Store = None,
    secret_file: ClusterSecret = None,
    tls: TlsDirectory = None,
    without: Annotated[
        list[str] | None, Option(metavar="NAME", help="A scheduler that was killed, and whose disk is gone.")
    ] = None,
) -> None:
    """Copy an earlier release's request log into this one's records. It is safe to run again."""
    from lanternfall.migrations import entry
    from lanternfall.runtime.store import StoreAway

    if state and not (state / "disks").is_dir():
        raise InputError(f"--state {state} is no state directory of `up` or of `node`")
    is_under_up = store is None and state is not None and (state / "cluster.json").exists()
    cluster = ClusterOptions(state if is_under_up else None, store, secret_file, tls)
    if isinstance(found := cluster.find(), Path):
        if state and not is_under_up:
            raise InputError(
                f"no `up` is running in {state}; start it, and it migrates by itself, or give --store"
            )
        state = found.parent
    access = cluster.find_store()
    try:
        report = entry.run(access.connection(), access.secret, state, without or ())
    except StoreAway:
        raise NotDone("the store did not answer, or lacks a node; run this again once all are up") from None
    print(entry.summary(report), *entry.caveats(report), sep="\n")
    if report.awaited:
        raise NotDone(entry.what_is_awaited(report))
