"""Which nodes may be taking tenants' keys, and so must confirm a change to them. Silent ones count."""

import re
from collections.abc import Iterable, Sequence
from contextlib import suppress

from lanternfall.cluster.handover import port_owner
from lanternfall.config.fleet import Fleet
from lanternfall.config.settings import startup_digest
from lanternfall.protocol.node import Member, Node, scheduler_names, starting_nodes
from lanternfall.runtime.members import MemberRecord, read_members
from lanternfall.runtime.store import StoreAway, Table

_NAMED_BY_UP = re.compile(r"(.+-(scheduler|gate|pod)|controller)-[0-9]+")


def without_earlier_ups(fleet: Fleet, records: Sequence[MemberRecord]) -> list[MemberRecord]:
    """Leaves out the nodes that only an earlier `up` ran. They died with it, though the store may not know."""
    digest, names = startup_digest(fleet), {name for name, _, _ in starting_nodes(fleet)}

    def is_of_earlier_up(record: MemberRecord) -> bool:
        name = port_owner(record.member.name)
        return (
            record.member.fleet_digest != digest and name not in names and bool(_NAMED_BY_UP.fullmatch(name))
        )

    return [record for record in records if not is_of_earlier_up(record)]


def expected_schedulers(fleet: Fleet, records: Sequence[MemberRecord]) -> dict[str, str]:
    """Returns each one's URL by its name, or an empty one if that is not known.

    One that the store no longer hears may be cut off, and serving. So may one that it has no record of, if its
    region has fewer than the fleet file counts.
    """
    members = [each.member for each in records if each.member.role == "scheduler" and each.state != "left"]
    urls = {port_owner(member.name): member.url for member in members if member.region in fleet.region_named}
    for region in fleet.regions:
        known = {port_owner(member.name) for member in members if member.region == region.name}
        missing = [name for name in scheduler_names(fleet, region.name) if name not in known]
        urls |= dict.fromkeys(missing[: max(region.schedulers - len(known), 0)], "")
    return urls


async def schedulers_known_to(
    core: Node, members: Table, silent: Iterable[Member], *, is_under_up: bool
) -> dict[str, str]:
    """As `expected_schedulers`, from a node's own list of members and that of the nearest replica of the store."""
    stored = [MemberRecord(member, "expired") for member in silent]
    with suppress(StoreAway):
        stored = await read_members(members) or stored
    left = {record.member for record in stored if record.state == "left"}
    own = [MemberRecord(member, "joined") for member in core.members.values() if member not in left]
    fleet, records = core.config.fleet, stored + own
    return expected_schedulers(fleet, without_earlier_ups(fleet, records) if is_under_up else records)
