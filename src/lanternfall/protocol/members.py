"""The messages by which pods register with schedulers, and by which schedulers tell others about those pods."""

from typing import Literal

from msgspec import Struct

from lanternfall.protocol.message import Id, Message
from lanternfall.protocol.node import Member, StoreEntry

MemberState = Literal["joined", "left", "expired"]


class MemberChange(Struct, frozen=True, array_like=True):
    member: Member
    state: MemberState


class AskRegistrar(Message, tag="AskRegistrar"):
    """From a pod that is looking for a scheduler to register with."""


class TellRegistrar(Message, tag="TellRegistrar"):
    has_store: bool  # Whether the store answers this scheduler.
    # A cursor from a few seconds ago, from which a pod that has a long list already can go on.
    epoch: Id = 0
    sequence: Id = 0


class AskMembers(Message, tag="AskMembers"):
    """Asks a scheduler for the changes after a cursor. From a pod, it also renews that pod's registration."""

    epoch: Id
    sequence: Id


class TellMembers(Message, tag="TellMembers"):
    """One page of changes.

    A pod is told of all members that the scheduler lists, and others of its registered pods.
    """

    epoch: Id  # Sequences of different epochs cannot be compared.
    after: Id  # The sequence that this page follows. 0 begins the whole list.
    sequence: Id
    changes: list[MemberChange]
    has_more: bool
    has_store: bool
    is_followed: bool = False  # Later changes will be sent without a further question.


class Deregister(Message, tag="Deregister"):
    """From a pod that is stopping in good order."""

    member: Member


class AskAddress(Message, tag="AskAddress"):
    """Asks where a pod of another cell is."""

    name: str
    for_pod: str = ""  # The pod for which a scheduler is passing the question on.


class TellAddress(Message, tag="TellAddress"):
    member: Member
    for_pod: str = ""


class AskStore(Message, tag="AskStore"):
    """Has a scheduler read a key for a pod or, given a value, write it by compare-and-set."""

    question: Id
    key: str
    value: bytes | None = None
    revision: Id = 0


class TellStore(Message, tag="TellStore"):
    question: Id
    entry: StoreEntry | None  # `None` if the store did not answer. That of a write has only a revision.
