"""Lets two nodes that have both moved find each other through a third, while the store is away.

A node that restarts dials the peers that it remembers, so any that has stayed put soon knows where it is. Pods need
not be asked after, since a pod that finds a scheduler registers with it.
"""

from collections.abc import Collection

from lanternfall.protocol.members import AskAddress, TellAddress
from lanternfall.protocol.node import POD_ROLES
from lanternfall.runtime.registry.watcher import MemberIO

_SOUGHT, _ASKED = 4, 2  # In each round, however large the fleet is.
_MEMBERS_FOR_EVERY_ROUND = 200  # Among more, a node skips most rounds, or all pods would ask at once.


def ask_after(io: MemberIO, unreached: Collection[str]) -> None:
    members = io.member_list.members
    if io.rng.random() * len(members) > _MEMBERS_FOR_EVERY_ROUND:
        return
    if sought := [name for name in unreached if name in members and members[name].role not in POD_ROLES]:
        others = [
            name
            for name, each in members.items()
            if name != io.me.name
            and name not in unreached
            and (each.region == io.me.region or each.role not in POD_ROLES)
        ]
        asked = io.rng.sample(others, min(len(others), _ASKED))
        for name in io.rng.sample(sought, min(len(sought), _SOUGHT)):
            io.broadcast(asked, AskAddress(name))


def tell_of_caller(io: MemberIO, sender: str, question: AskAddress) -> None:
    """Names only a node that is connected to this one, so it keeps no dead one listed."""
    if member := io.caller_named(question.name):
        io.send(sender, TellAddress(member))
