"""How a store restores itself, when half-made copies have writes that its only whole disk lacks.

NATS cannot lead from a half-made copy, and to go on from the whole disk would deny those writes. So that disk's
node fetches all that its peers have, and merges it with its own data and its bucket, as `store restore` does. The
peers set their data aside only once the result is on its disk, and a new store is founded on that. If the sources
disagree, or one cannot be read, nothing is changed, and the nodes wait for an operator. So they do if the store
may have been backed up, since only the operator knows where.

No server runs meanwhile, so the files take the routes' way, where they are paced and have TLS.
"""

import asyncio
import hmac
import logging
import os
import shutil
import socket
import subprocess
import sys
import tarfile
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec

from lanternfall.cluster.local.layout import LOOPBACK
from lanternfall.cluster.local.supervisor import die_with
from lanternfall.cluster.store import disk, seed
from lanternfall.cluster.store.archive import shelf
from lanternfall.cluster.store.archive.options import ArchiveOptions
from lanternfall.cluster.store.backup_notes import BACKED_UP_KEY
from lanternfall.cluster.store.peers import DiskStatus, PeerStatus, has_last_copy
from lanternfall.cluster.store.restore import Merge
from lanternfall.cluster.store.restored_log import Disagreement
from lanternfall.cluster.store.server import StoreSite
from lanternfall.cluster.store.sources import DiskSource, Source, find_archives
from lanternfall.cluster.store.survey import POLL_S, Survey
from lanternfall.config.errors import InputError
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import FOUNDING_TABLE, NOTES_BACKUPS
from lanternfall.runtime.tls import key_for

log = logging.getLogger(__name__)

_BORROWED = "borrowed"  # On the merging node's disk: a folder for each peer.
_BROKEN_OFF = 3  # The child's exit status.
_SILENCE_S, _GREETING_S = 30.0, 5.0
_LAST = "."  # The last member of what a peer sends, since a tar stream that is cut short can pass for whole.


class _Order(msgspec.Struct):
    disk: str
    addresses: list[str]  # Where its pacer listens for each peer.
    request: bytes
    archive: ArchiveOptions


def must_merge(root: Path, me: PeerStatus, peers: Sequence[PeerStatus]) -> bool:
    if me.joined or not all(map(_waits_blank, peers)):
        return False
    return any(peer.logs and has_last_copy(peer, [me], [disk.term_ends(root)]) for peer in peers)


def _waits_blank(peer: PeerStatus) -> bool:
    return peer.disk_status == DiskStatus.BLANK and not peer.is_learning


async def merge(site: StoreSite, me: PeerStatus, survey: Survey) -> bool:
    """Returns whether it is worth another try, since a peer broke off. If it succeeds, this disk has a seed."""
    log.error("half-made copies may have writes that this disk lacks, so the store is restored from them all")
    me.wait_for("all of the disks to be merged")
    status = _BROKEN_OFF
    while must_merge(site.disk, me, peers := await survey.hear_all()):
        if all(peer.is_lending for peer in peers):
            status = await _merge_in_a_child(site)
            break
        await rest(POLL_S)
    if status == 0:
        disk.set_aside(site.disk, "damaged")
    me.has_seed = me.is_merging = keep_if_done(site.disk)
    return status == _BROKEN_OFF


async def until_peers_make_way(root: Path, me: PeerStatus, survey: Survey) -> None:
    me.wait_for("the other store nodes to set their data aside")
    while not all(_waits_blank(each) and not each.logs for each in await survey.hear_all()):
        await rest(POLL_S)
    shutil.rmtree(root / _BORROWED)
    me.is_merging = False


async def lend(site: StoreSite, me: PeerStatus, survey: Survey) -> bool:
    """Serves this disk's files while a peer merges. Returns whether that peer's seed now has them."""
    me.wait_for("another node to merge all of the disks")
    with socket.create_server((LOOPBACK, site.route_port)) as listener:
        listener.settimeout(POLL_S)
        me.is_lending = True
        try:
            while mergers := [peer for peer in await survey.hear_all() if peer.is_merging]:
                if mergers[0].has_seed:
                    return True
                await asyncio.to_thread(_send_if_asked, site, me, listener)
        finally:
            me.is_lending = False
    return False


def keep_if_done(root: Path) -> bool:
    """Returns whether a merge has set this disk's data aside. One that stopped sooner is as if it had not begun."""
    if (root / _BORROWED).exists() and disk.has_data(root):
        seed.discard(root)
        for name in (shelf.MERGING, shelf.RESTORING):
            shutil.rmtree(root / shelf.FOLDER / name, ignore_errors=True)
        shutil.rmtree(root / _BORROWED)
    return (root / _BORROWED).exists() and seed.is_present(root)


async def _merge_in_a_child(site: StoreSite) -> int:
    """This process will fork its archiver, and a bucket's client that has been used does not survive a fork."""
    addresses = [address for n, address in enumerate(site.route_addresses) if n != site.rank]
    child = subprocess.Popen(
        [sys.executable, "-P", "-m", __name__],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        preexec_fn=partial(die_with, os.getpid()),
    )
    order = msgspec.json.encode(_Order(str(site.disk), addresses, _request(site), site.archive))
    try:
        for line in (await asyncio.to_thread(child.communicate, order))[0].decode().splitlines():
            log.error(line)
        return child.returncode
    finally:
        child.kill()


def _fetch_and_merge(order: _Order) -> None:
    root = Path(order.disk)
    copies = {address: root / _BORROWED / str(n) for n, address in enumerate(order.addresses)}
    for address, copy in copies.items():
        copy.mkdir(mode=0o700, parents=True)
        _fetch(address, order.request, copy)
    sources = _sources([root, *copies.values()], order.archive.url)
    ours = [each for each in sources if each.store_id in ("", disk.store_id(root))]
    (folder := root / shelf.FOLDER / shelf.MERGING).mkdir(parents=True)
    merged = Merge(ours, folder, print)
    results = {each.stream: each for each in merged.write_to(root, order.archive.max_bytes)}
    if error := next((error for each in results.values() for error in each.unfetched), None):
        raise InputError(f"a file with needed records could not be fetched: {error}")
    borrowed = (each for each in ours if each.url.startswith(str(root / _BORROWED)))
    configs = filter(None, (each.config(FOUNDING_TABLE) for each in borrowed))
    notes_backups = any(NOTES_BACKUPS in config.get("metadata", {}) for config in configs)
    can_tell = notes_backups and not results[FOUNDING_TABLE].gaps
    if not can_tell or merged.has_key(FOUNDING_TABLE, BACKED_UP_KEY):
        raise InputError("a backup may have more, and could not be merged in later")
    for each in results.values():
        for first, last in each.gaps:
            print(f"no disk has numbers {first} to {last} of {each.stream}")
        if each.left:
            print(f"the settled numbers {each.left[0]} to {each.left[1]} of {each.stream} were not restored")


def _sources(roots: Sequence[Path], bucket_url: str) -> list[Source]:
    disks = [DiskSource(str(data), data) for root in roots for data in disk.data_folders(root)]
    urls = filter(None, [*(str(each) for root in roots for each in root.glob(shelf.FOLDER)), bucket_url])
    return [*disks, *(each for url in urls for each in find_archives(url, url, print))]


def _request(site: StoreSite) -> bytes:
    return key_for("store-merge", site.secret).encode()


def _fetch(address: str, request: bytes, target: Path) -> None:
    host, _, port = address.rpartition(":")
    with socket.create_connection((host, int(port)), _SILENCE_S) as peer, peer.makefile("rb") as stream:
        peer.sendall(request)
        with tarfile.open(fileobj=stream, mode="r|") as files:
            for member in files:
                if member.name == _LAST:
                    return
                files.extract(member, target, filter="data")
    raise ConnectionError("a peer sent only a part of its files")


def _send_if_asked(site: StoreSite, me: PeerStatus, listener: socket.socket) -> None:
    def unless_stopped(member: tarfile.TarInfo) -> tarfile.TarInfo:
        if not me.is_lending:
            raise ConnectionAbortedError
        return member

    root, request = site.disk, _request(site)
    with suppress(OSError), listener.accept()[0] as peer, peer.makefile("rwb") as stream:
        peer.settimeout(_GREETING_S)
        if hmac.compare_digest(stream.read(len(request)), request):
            peer.settimeout(_SILENCE_S)
            with tarfile.open(fileobj=stream, mode="w|", dereference=True) as files:
                for folder in (*disk.data_folders(root), *root.glob(shelf.FOLDER)):
                    files.add(folder, folder.name, filter=unless_stopped)
                files.add(root, _LAST, recursive=False)
            stream.flush()
            stream.read()  # A pacer drops what it still holds once either end hangs up.


if __name__ == "__main__":
    try:
        _fetch_and_merge(msgspec.json.decode(sys.stdin.buffer.read(), type=_Order))
    except (OSError, InputError, Disagreement, tarfile.TarError) as error:
        print(f"the disks could not be merged: {error}")
        sys.exit(_BROKEN_OFF if isinstance(error, ConnectionError | TimeoutError | tarfile.TarError) else 1)
