"""Whom a store is made of, so that a node that was started by hand under another name or list is refused.

NATS takes any server that it meets for one more voter, for good, and gives it no copy of any stream. So a node
that is new to its disk must ask before it starts a server.
"""

import hashlib
import string
from collections.abc import Mapping, Sequence
from pathlib import Path

from msgspec import Struct

from lanternfall.cluster.store.disk import META_GROUP, groups_in, store_id
from lanternfall.runtime.process import read_if_present

_DIGITS = string.digits + string.ascii_uppercase + string.ascii_lowercase
_ID_BYTES = _HEADER_BYTES = 8


class Roster(Struct, frozen=True):
    """The store as one node knows it."""

    addresses: tuple[str, ...] = ()  # In order of rank.
    voters: frozenset[str] = frozenset()  # The ids in its list of streams' Raft group. None on an empty disk.
    store_id: str = ""


def voter_id(name: str) -> str:
    """As NATS makes it from a server's name."""
    return "".join(
        _DIGITS[byte % len(_DIGITS)] for byte in hashlib.sha256(name.encode()).digest()[:_ID_BYTES]
    )


def read_roster(disk: Path, addresses: Sequence[str]) -> Roster:
    files = (read_if_present(folder / "peers.idx") for folder in groups_in(disk) if folder.name == META_GROUP)
    ids = (next(files, None) or b"")[_HEADER_BYTES:].decode("ascii", errors="replace")
    starts = range(0, len(ids) - _ID_BYTES + 1, _ID_BYTES)
    return Roster(tuple(addresses), frozenset(ids[at : at + _ID_BYTES] for at in starts), store_id(disk))


def objection(name: str, rank: int, addresses: Sequence[str], answers: Mapping[str, Roster]) -> str:
    """Why this node does not belong with the peers that have answered, by address. Empty if it does."""
    known = {at: roster for at, roster in answers.items() if roster.voters}
    for at, roster in known.items():
        if len(roster.addresses) != len(addresses):
            return f"--store names {len(addresses)} nodes, and {at} is of a store of {len(roster.addresses)}"
    full = [roster.voters for roster in known.values() if len(roster.voters) >= len(addresses)]
    # The file has no checksum, so one peer's word counts only if no other could contradict it.
    is_sure = len(full) > 1 or (full and len(answers) == len(addresses) - 1)
    if is_sure and not any(voter_id(name) in voters for voters in full):
        return (
            "the store has no node of that name; give a replacement the --name of the node that it replaces"
        )
    for at, roster in known.items():
        # It is the earlier that dials.
        if at in addresses[:rank] and addresses[rank] not in roster.addresses:
            return (
                f"the --store of {at} lacks {addresses[rank]}; use the address of the node that this replaces, "
                "or first restart the others with the new list"
            )
    return ""
