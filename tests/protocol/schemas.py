"""Describes all that one release writes and its neighbour reads. `make schema` writes the snapshots again."""

import sys
from collections.abc import Iterator
from pathlib import Path
from pkgutil import resolve_name

import msgspec
from msgspec import inspect

from lanternfall.protocol.node import Member
from lanternfall.protocol.versions import OLDEST_VERSION, VERSION, all_kinds

# Besides messages: what travels inside them as bytes, lies in the store or on a disk, or passes to a supervisor.
_SHARED = """
cluster.local.layout:PodOrder cluster.local.manifest_writer:MachineReport cluster.local.reload:Inheritance
cluster.local.reload:Release cluster.local.supervisor:Fault cluster.local.supervisor:Progress
cluster.manifest:BootstrapConfig cluster.manifest:ClusterManifest cluster.store.archive.parquet:Summary
cluster.store.disk:_Seal cluster.store.eras:Notes cluster.store.peers:PeerStatus cluster.store.reports:Report
config.settings:Settings config.settings:SettingsStatus config.tenant_records:TenantRecord
controller.controller:State records.answers:Answer records.facts:Fact
records.marking:_OnDisk records.marks:Mark records.checkpoint:Checkpoint records.traces:Traces records.usage:_Totals
records.usage:Counts records.verdicts:Verdict runtime.connection:_Hello runtime.members:MemberRecord
api.observe.stats:StatsQuery api.observe.stats:StatsSnapshot engine.remote.shares:Claim
"""
WIRE, SHARED = Path(__file__).with_name("schema.txt"), Path(__file__).with_name("shared.txt")
ROOTS = {
    WIRE: [Member, *all_kinds()],
    SHARED: [resolve_name(f"lanternfall.{name}") for name in _SHARED.split()],
}
_BOUNDS = ("ge", "gt", "le", "lt", "min_length", "max_length", "pattern")


class Description:
    """Lists each struct that those types hold, with its fields."""

    def __init__(self, roots) -> None:
        self.names: dict[type, str] = {}
        self._blocks: list[str] = []
        for kind in inspect.multi_type_info(roots):
            self._describe(kind)

    def __str__(self) -> str:
        return "\n\n".join([f"version {VERSION}, reads from {OLDEST_VERSION}", *sorted(self._blocks)]) + "\n"

    def _add(self, kind) -> None:
        tag = getattr(kind, "tag", None)
        name = f"message {tag}" if isinstance(tag, str) else kind.cls.__name__
        if name in self.names.values():
            name += f" of {kind.cls.__module__.split('.')[1]}"
        self.names[kind.cls] = name
        config = getattr(kind.cls, "__struct_config__", None)
        traits = [
            key for key in ("array_like", "omit_defaults", "forbid_unknown_fields") if getattr(config, key, 0)
        ]
        lines = [", ".join([name, *traits, *[f"tag {tag}"] * isinstance(tag, int)])]
        for field in kind.fields:
            default = field.default if field.default is not msgspec.NODEFAULT else ...
            # A default is part of the format only if writers leave it out.
            optional = f" = {default!r}" if "omit_defaults" in traits else " = ..."
            lines.append(
                f"{field.encode_name}: {self._describe(field.type)}{'' if field.required else optional}"
            )
        self._blocks.append("\n    ".join(lines))

    def _describe(self, kind) -> str:
        bounds = [f"{key}={value}" for key in _BOUNDS if (value := getattr(kind, key, None)) is not None]
        return self._shape(kind) + f"<{' '.join(bounds)}>" * bool(bounds)

    def _shape(self, kind) -> str:
        match kind:
            case (
                inspect.StructType()
                | inspect.NamedTupleType()
                | inspect.TypedDictType()
                | inspect.DataclassType()
            ):
                if kind.cls not in self.names:
                    self._add(kind)
                return self.names[kind.cls]
            case inspect.Metadata():
                return self._describe(kind.type)
            case inspect.UnionType():
                return " | ".join(map(self._describe, kind.types))
            case inspect.CollectionType():
                return f"[{self._describe(kind.item_type)}]"
            case inspect.TupleType():
                return f"({', '.join(map(self._describe, kind.item_types))})"
            case inspect.DictType():
                return f"{{{self._describe(kind.key_type)}: {self._describe(kind.value_type)}}}"
            case inspect.EnumType():
                return f"one of {[each.value for each in kind.cls]}"
            case inspect.LiteralType():
                return f"one of {list(kind.values)}"
        return type(kind).__name__.removesuffix("Type").lower()


def _parse(description: str) -> dict[str, tuple[list[str], dict[str, str]]]:
    structs = {}
    for block in description.strip().split("\n\n")[1:]:
        head, *fields = block.split("\n    ")
        name, *traits = head.split(", ")
        structs[name] = traits, dict(field.split(": ", 1) for field in fields)
    return structs


def incompatibilities(old: str, new: str) -> Iterator[str]:
    """Why a node with one of these descriptions could misread, or fail to read, a node with the other."""
    later = _parse(new)
    for name, (traits, fields) in _parse(old).items():
        if name not in later or later[name][0] != traits:
            yield f"{name} is gone, or is encoded in another way"
            continue
        now = later[name][1]
        if "array_like" in traits and list(now)[: len(fields)] != list(fields):
            yield f"{name} no longer begins with the fields that it had"
            continue
        yield from (f"{name}.{key} is gone, or has changed" for key in fields if now.get(key) != fields[key])
        for key in now.keys() - fields.keys():
            if " = " not in now[key] or "forbid_unknown_fields" in traits:
                yield f"{name}.{key} is new, and has no default or would be refused"


def main() -> None:
    texts = {path: str(Description(roots)) for path, roots in ROOTS.items()}
    if "--force" not in sys.argv and (
        problems := [each for path in texts for each in incompatibilities(path.read_text(), texts[path])]
    ):
        sys.exit(
            "\n".join([*problems, "If no release that must serve beside this one has that, add FORCE=1."])
        )
    for path, text in texts.items():
        path.write_text(text)


if __name__ == "__main__":
    main()
