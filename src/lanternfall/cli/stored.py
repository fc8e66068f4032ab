"""The commands that copy what the store holds: `store backup`, `store restore` and `migrate`."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

from typer import Argument, Option

from lanternfall.cli.options import ClusterSecret, RunningState, Store, TlsDirectory, failure, find_cluster
from lanternfall.cli.serve import store_of
from lanternfall.config.errors import InputError

if TYPE_CHECKING:
    from lanternfall.cluster.store.backup import Backup


def backup(
    url: Annotated[str, Argument(metavar="URL", help="A directory, or a bucket such as s3://NAME/PATH.")],
    state: RunningState = None,
    store: Store = None,
    secret_file: ClusterSecret = None,
    tls: TlsDirectory = None,
) -> None:
    """Copy all that a running store holds. A later backup to the same place copies only what is new."""
    import asyncio

    from lanternfall.cluster.store.archive.places import open_place
    from lanternfall.cluster.store.archive.shelf import Kind
    from lanternfall.cluster.store.backup import Incomplete, back_up
    from lanternfall.cluster.store.backup_notes import note_backups

    found = find_cluster(state, store, secret_file, tls)
    connection = (store_of(found, secret_file) if isinstance(found, Path) else found).connection()

    async def run() -> "Backup":
        place = open_place(url)
        async with connection.kept():
            await note_backups(connection)
            return await back_up(connection, place)

    try:
        done = asyncio.run(run())
    except (Incomplete, OSError) as error:
        raise failure(f"the backup to {url} is not complete: {error}") from None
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
) -> None:
    """Merge copies of a store onto an empty disk. Started with the other nodes empty too, it founds a new store."""
    from lanternfall.cluster.local.layout import make_state_directory
    from lanternfall.cluster.store import restore as restoring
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
        streams = restoring.restore(found, make_state_directory(state), first_wins=first_wins, warn=warn)
    except OSError as error:
        raise failure(f"nothing was restored: {error}") from None
    for each in streams:
        until = f", up to {restoring.time_of(each.newest_at_ns)}" if each.newest_at_ns else ""
        print(f"{each.stream}: {each.count:,} {'keys' if each.is_table else 'messages'}{until}")
        for first, last in each.dropped:
            print(
                f"  No source has numbers {first} to {last}. They were settled, and their requests now expire."
            )
        effect = " A key that was last written then is missing, or has an older value." * each.is_table
        for first, last in each.gaps:
            print(f"  No source has numbers {first} to {last}.{effect}")
    print(
        f"Restored to {state}. Any later write is lost. Now start every store node, the others on empty disks."
    )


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
    found = find_cluster(state if is_under_up else None, store, secret_file, tls)
    if isinstance(found, Path):
        if state and not is_under_up:
            raise InputError(
                f"no `up` is running in {state}; start it, and it migrates by itself, or give --store"
            )
        state = found.parent
    access = store_of(found, secret_file) if isinstance(found, Path) else found
    try:
        report = entry.run(access.connection(), access.secret, state, without or ())
    except StoreAway:
        raise failure("the store did not answer, or lacks a node; run this again once all are up") from None
    print(entry.summary(report), *entry.caveats(report), sep="\n")
    if report.awaited:
        raise failure(entry.what_is_awaited(report))
