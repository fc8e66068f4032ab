"""Neighbouring releases serve together, so what they exchange may only grow. See `protocol/versions.py`."""

from typing import Annotated, Literal

import msgspec
import pytest

from lanternfall.protocol.versions import all_kinds
from tests.protocol.schemas import ROOTS, WIRE, Description, incompatibilities


@pytest.mark.parametrize("snapshot", ROOTS, ids=lambda path: path.stem)
def test_a_node_with_the_committed_schema_could_serve_beside_this_one(snapshot):
    description = str(Description(ROOTS[snapshot]))
    problems = list(incompatibilities(snapshot.read_text(), description))
    assert not problems, "If no release has the old form, run `make schema FORCE=1`."
    assert "forbid_unknown_fields" not in description, "No later release could add a field."


def test_the_wire_is_as_committed():
    assert str(Description(ROOTS[WIRE])) == WIRE.read_text(), "If you mean this change, run `make schema`."


def test_every_kind_of_message_has_a_tag_of_its_own():
    tags = [kind.__struct_config__.tag for kind in all_kinds()]
    assert None not in tags
    assert len(set(tags)) == len(tags)


COUNT, STATE = ("count", Annotated[int, msgspec.Meta(le=9)]), ("state", Literal["up"])
CHANGES = {  # The later release's fields, and a value that it may send.
    "nothing": ([COUNT, STATE], (9, "up")),
    "a last field with a default": ([COUNT, STATE, ("more", int, 0)], (9, "up", 1)),
    "a last field with none": ([COUNT, STATE, ("more", int)], (9, "up", 1)),
    "another order": ([STATE, COUNT], ("up", 9)),
    "a field removed": ([COUNT], (9,)),
    "another type": ([("count", str), STATE], ("9", "up")),
    "a wider bound": ([("count", Annotated[int, msgspec.Meta(le=99)]), STATE], (99, "up")),
    "a new choice": ([COUNT, ("state", Literal["up", "down"])], (9, "down")),
}


@pytest.mark.parametrize("options", [{}, {"array_like": True}, {"forbid_unknown_fields": True}], ids=str)
@pytest.mark.parametrize(("fields", "values"), CHANGES.values(), ids=CHANGES)
def test_a_change_is_refused_exactly_if_one_release_cannot_read_the_other(fields, values, options):
    old, new = (msgspec.defstruct("Thing", each, **options) for each in ([COUNT, STATE], fields))
    try:
        msgspec.msgpack.decode(msgspec.msgpack.encode(old(9, "up")), type=new)
        msgspec.msgpack.decode(msgspec.msgpack.encode(new(*values)), type=old)
        is_unreadable = False
    except msgspec.ValidationError:
        is_unreadable = True
    assert any(incompatibilities(str(Description([old])), str(Description([new])))) == is_unreadable
