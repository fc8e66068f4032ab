"""Which nodes may be taking tenants' keys, and so must confirm a change to them. Silent ones count."""

from collections.abc import Sequence
from contextlib import suppress

from lanternfall.cluster.handover import port_owner
from lanternfall.config.fleet import Fleet
from lanternfall.protocol.node import Node, scheduler_names
from lanternfall.runtime.members import MemberRecord, read_members
from lanternfall.runtime.store import StoreAway, Table


def expected_schedulers(fleet: Fleet, records: Sequence[MemberRecord]) -> dict[str, str]:
    """Returns each one's URL by its name, or an empty one if that is not known.

    One that the store no longer hears may be cut off, and serving. So may one that it has no record of, if its
    region has fewer than the fleet file counts.
    """
    members = [each.member for each in records if each.member.role == "scheduler" and each.state != "left"]
    urls = {port_owner(member.name): member.url for member in members}
    for region in fleet.regions:
        known = {port_owner(member.name) for member in members if member.region == region.name}
        missing = [name for name in scheduler_names(fleet, region.name) if name not in known]
        urls |= dict.fromkeys(missing[: max(region.schedulers - len(known), 0)], "")
    return urls


async def schedulers_known_to(core: Node, members: Table) -> dict[str, str]:
    """As `expected_schedulers`, from a node's own list of members and that of the nearest replica of the store."""
    stored: list[MemberRecord] = []
    with suppress(StoreAway):
        stored = await read_members(members) or []
    left = {record.member for record in stored if record.state == "left"}
    own = [MemberRecord(member, "joined") for member in core.members.values() if member not in left]
    return expected_schedulers(core.config.fleet, stored + own)
