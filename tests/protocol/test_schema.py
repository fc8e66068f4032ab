"""The wire's schema is the committed one. After a change that you mean, run this file to write it again."""

from pathlib import Path

import msgspec
from msgspec import inspect

from lanternfall.protocol.node import Member
from lanternfall.protocol.versions import OLDEST_VERSION, VERSION, all_kinds

SNAPSHOT = Path(__file__).with_name("schema.txt")


def describe(kind, structs):
    """Returns a type's name, and adds the lines of each struct in it to `structs`."""
    match kind:
        case inspect.StructType(cls=cls, fields=fields):
            name = f"message {kind.tag}" if kind.tag else cls.__name__
            if name not in structs:
                structs[name] = []
                for field in fields:
                    default = "" if field.default is msgspec.NODEFAULT else f" = {field.default!r}"
                    optional = " (optional)" if not field.required and not default else ""
                    structs[name].append(f"{field.name}: {describe(field.type, structs)}{default}{optional}")
            return name
        case inspect.Metadata():
            return describe(kind.type, structs)
        case inspect.UnionType():
            return " | ".join(describe(each, structs) for each in kind.types)
        case inspect.CollectionType():
            return f"[{describe(kind.item_type, structs)}]"
        case inspect.TupleType():
            return f"({', '.join(describe(each, structs) for each in kind.item_types)})"
        case inspect.DictType():
            return f"{{{describe(kind.key_type, structs)}: {describe(kind.value_type, structs)}}}"
        case inspect.EnumType():
            return f"one of {[each.value for each in kind.cls]}"
        case inspect.LiteralType():
            return f"one of {list(kind.values)}"
    return type(kind).__name__.removesuffix("Type").lower()


def schema():
    structs = {}
    for kind in inspect.multi_type_info([Member, *all_kinds()]):
        describe(kind, structs)
    blocks = ("\n    ".join([name, *structs[name]]) for name in sorted(structs))
    return "\n\n".join([f"version {VERSION}, reads from {OLDEST_VERSION}", *blocks]) + "\n"


def test_the_wire_is_as_committed():
    assert schema() == SNAPSHOT.read_text(), f"If you mean this change, run python {__file__}"


def test_every_kind_of_message_has_a_tag_of_its_own():
    tags = [kind.__struct_config__.tag for kind in all_kinds()]
    assert None not in tags
    assert len(set(tags)) == len(tags)


if __name__ == "__main__":
    SNAPSHOT.write_text(schema())
