"""`lanternfall tenants`: adds, changes and lists the tenants of a running cluster."""

import secrets
import sys
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import msgspec
from typer import Argument, Option, Typer

from lanternfall.cli.options import ClusterOptions, Json, on_a_cluster, print_json
from lanternfall.config.errors import InputError, NotDone
from lanternfall.config.fields import Name
from lanternfall.config.tenants import KeyDigest, key_digest

if TYPE_CHECKING:
    from lanternfall.cluster.tenants.client import TenantClient
    from lanternfall.cluster.tenants.edits import Edit
    from lanternfall.cluster.tenants.service import Listed
    from lanternfall.dashboard.poller import Where

T = TypeVar("T")

app = Typer(help="Add, change and list the tenants of a running cluster.", no_args_is_help=True)

TenantName = Annotated[str, Argument(metavar="NAME", help="The tenant.")]
_SETTINGS_HELP = "A tenant's keys as in a fleet file, such as weight=2 or max_tokens_per_min=90000."
OwnDigests = Annotated[
    list[str] | None,
    Option(metavar="HEX", help="The SHA-256 of a key that you made. By default one is made."),
]
SchedulerUrl = Annotated[
    str,
    Option(metavar="URL", help="Any scheduler, through which to find the rest while no store node answers."),
]


@app.command()
@on_a_cluster
def add(
    cluster: ClusterOptions,
    name: Annotated[
        str | None, Argument(metavar="NAME", help="Lower-case letters, digits and hyphens.")
    ] = None,
    settings: Annotated[list[str] | None, Argument(metavar="[SETTING=VALUE]...", help=_SETTINGS_HELP)] = None,
    key_sha256: OwnDigests = None,
    file: Annotated[
        Path | None,
        Option(
            "--from",
            metavar="FILE",
            help="Add many. Each line is NAME [SETTING=VALUE]... [key_sha256=HEX]...",
        ),
    ] = None,
    as_json: Json = False,
) -> None:
    """Add a tenant, and print its API key. The key is not kept, so it is shown only now."""
    if (name is None) == (file is None) or (file and key_sha256):
        raise InputError("give either a NAME, with any settings and --key-sha256, or --from FILE")
    edits = _edits_in(file) if file else [_edit("add", name or "", key_sha256 or (), settings or ())]
    _give_keys(cluster.find(), edits, as_json=as_json, with_names=bool(file))


@app.command()
@on_a_cluster
def add_key(
    cluster: ClusterOptions,
    name: TenantName,
    key_sha256: OwnDigests = None,
    as_json: Json = False,
) -> None:
    """Give a tenant another API key, and print it. Its other keys go on working."""
    edits = [_edit("add-key", name, key_sha256 or ())]
    _give_keys(cluster.find(), edits, as_json=as_json, with_names=False)


@app.command()
@on_a_cluster
def revoke(
    cluster: ClusterOptions,
    name: TenantName,
    key: Annotated[list[str] | None, Option(help="The key itself.")] = None,
    key_sha256: Annotated[
        list[str] | None, Option(metavar="HEX", help="As `tenants list --json` shows it.")
    ] = None,
    every_key: Annotated[bool, Option("--all", help="Every key that it has.")] = False,
    scheduler: SchedulerUrl = "",
) -> None:
    """Revoke a tenant's keys for good, even if the fleet file lists them. Running replies finish."""
    digests = [
        *(key_sha256 or ()),
        *(key_digest(each.strip().encode(errors="replace")) for each in key or ()),
    ]
    if every_key == bool(digests):
        raise InputError("say which keys: give --key or --key-sha256, or else --all")
    _make(cluster.find(), [_edit("revoke", name, digests)], scheduler=scheduler)


@app.command("set")
@on_a_cluster
def set_settings(
    cluster: ClusterOptions,
    name: TenantName,
    settings: Annotated[list[str], Argument(metavar="SETTING=VALUE...", help=_SETTINGS_HELP)],
) -> None:
    """Change a tenant's settings. SETTING=none lifts a limit, and SETTING= goes back to the fleet file's value."""
    _make(cluster.find(), [_edit("set", name, (), settings)])


@app.command()
@on_a_cluster
def remove(
    cluster: ClusterOptions,
    names: Annotated[list[str], Argument(metavar="NAME...", help="The tenants.")],
    scheduler: SchedulerUrl = "",
) -> None:
    """Remove tenants, and revoke their keys for good. Their usage stays on record."""
    _make(
        cluster.find(),
        [_edit("remove", name) for name in names],
        scheduler=scheduler,
    )


@app.command("list")
@on_a_cluster
def list_tenants(
    cluster: ClusterOptions,
    names: Annotated[list[str] | None, Argument(metavar="[NAME]...", help="By default every tenant.")] = None,
    as_json: Json = False,
) -> None:
    """List the tenants in force, with their keys and the settings that are not at their defaults."""
    rows = _with_client(cluster.find(), lambda client: client.tenants(names or ()))
    if missing := set(names or ()) - {row.tenant.name for row in rows}:
        raise InputError(f"there is no tenant named {min(missing)}")
    for row in rows:
        for path, problem in row.bad_settings.items():
            print(f"The setting {path!r} of {row.tenant.name} is not in force: {problem}", file=sys.stderr)
    if as_json:
        print_json(list(map(_as_json, rows)))
        return
    width = max([len("NAME"), *(len(row.tenant.name) for row in rows)])
    print(f"{'NAME':{width}}  FROM     KEYS  SETTINGS")
    for row in rows:
        source = "file" if row.is_in_file else "command"
        print(
            f"{row.tenant.name:{width}}  {source:7}  {len(row.tenant.key_sha256):4}  {_settings_of(row)}".rstrip()
        )


def _as_json(row: "Listed") -> dict[str, object]:
    facts = {"id": row.tenant.id, "is_in_file": row.is_in_file, "set_by_command": row.set_by_command}
    return {**msgspec.to_builtins(row.tenant), "key_sha256": row.tenant.key_sha256, **facts}


def _settings_of(row: "Listed") -> str:
    pairs = [f"id={row.tenant.id}"] if row.tenant.id != row.tenant.name else []
    for key, value in msgspec.to_builtins(row.tenant).items():
        if isinstance(value, dict):
            pairs += [f"{key}.{inner}={each}" for inner, each in value.items() if each is not None]
        elif key not in ("name", "key_sha256", "has_cluster_key", "generation"):
            pairs.append(f"{key}={','.join(value) if isinstance(value, tuple | list) else value}")
    return " ".join(pairs)


def _edit(action: str, name: str, digests: Sequence[str] = (), settings: Sequence[str] = ()) -> "Edit":
    from lanternfall.cluster.tenants.edits import Action, Edit

    _require(
        name.removesuffix("\n") if Action(action).only_takes_away else name,  # Such a name may be stored.
        Name,
        "a tenant's name has 1 to 32 lower-case letters, digits and hyphens, and no hyphen first",
    )
    for digest in digests:
        _require(digest, KeyDigest, "a key's SHA-256 is 64 lower-case hex digits")
    if bare := [each for each in settings if "=" not in each]:
        raise InputError(f"a setting is written SETTING=VALUE, not {bare[0]!r}")
    if unprintable := [each for each in settings if not each.isprintable()]:
        raise InputError(f"a setting must be printable text, not {unprintable[0]!r}")
    return Edit(Action(action), name, frozenset(digests), dict(each.split("=", 1) for each in settings))


def _require(text: str, kind: object, rule: str) -> None:
    try:
        msgspec.convert(text if text.isprintable() else "", kind)
    except msgspec.ValidationError:
        raise InputError(f"{rule}, not {text!r}") from None


def _edits_in(file: Path) -> list["Edit"]:
    try:
        lines = file.read_text(encoding="utf-8-sig").splitlines()
    except (OSError, UnicodeDecodeError) as error:
        raise InputError(f"--from {file}: {getattr(error, 'strerror', 'it is not UTF-8')}") from None
    edits: dict[str, Edit] = {}
    for number, line in enumerate(lines, start=1):
        if not line.strip():
            continue
        name, *words = line.split()
        digests = [word.removeprefix("key_sha256=") for word in words if word.startswith("key_sha256=")]
        try:
            if name in edits:
                raise InputError(f"{name} is given twice")
            edits[name] = _edit("add", name, digests, [w for w in words if not w.startswith("key_sha256=")])
        except InputError as error:
            raise InputError(f"--from {file}, line {number}: {error}") from None
    if not edits:
        raise InputError(f"--from {file}: it names no tenant")
    return list(edits.values())


def _give_keys(where: "Where", edits: list["Edit"], *, as_json: bool, with_names: bool) -> None:
    """Makes a key for each edit that has none. It is printed as soon as it works, in case a later edit fails."""
    keys = {edit.name: f"lf-{secrets.token_hex(24)}" for edit in edits if not edit.key_sha256}

    def with_key(edit: "Edit") -> "Edit":
        digests = edit.key_sha256 or frozenset([key_digest(keys[edit.name].encode())])
        return msgspec.structs.replace(edit, key_sha256=digests)

    def show(name: str) -> None:
        if as_json:
            print(msgspec.json.encode({"name": name, "key": keys.get(name)}).decode(), flush=True)
        elif name in keys:
            print(f"{name} {keys[name]}" if with_names else keys[name], flush=True)

    _make(where, list(map(with_key, edits)), show)


def _make(
    where: "Where",
    edits: list["Edit"],
    on_made: Callable[[str], None] = lambda name: None,
    scheduler: str = "",
) -> None:
    from lanternfall.dashboard.text import in_runs

    async def run(client: "TenantClient") -> "TenantClient":
        async for name in client.edit(edits):
            on_made(name)
        return client

    client = _with_client(where, run, scheduler)
    done, count = client.confirmation, len(client.urls)
    notes = [f"In force on {count - len(done.unconfirmed)} of {count} {client.kind_of_nodes}."]
    if not done.is_stored:
        notes.append("The store has no majority. The schedulers store this when they can.")
    if done.unsaved:
        notes.append(f"Not saved on the disk of {in_runs(sorted(done.unsaved))}.")
    print("\n".join(notes), file=sys.stderr)
    if not done.is_stored and len(done.unconfirmed | done.unsaved) == count:
        raise NotDone("no disk has this yet, so a restart could undo it; run it again")
    if done.unconfirmed:
        raise NotDone(
            f"not confirmed by {in_runs(sorted(done.unconfirmed))}. If one is running, it keeps the old keys and "
            "settings until it reaches the store or another scheduler"
        )


def _with_client(where: "Where", act: Callable[["TenantClient"], Awaitable[T]], scheduler: str = "") -> T:
    import asyncio

    from lanternfall.cluster.tenants.client import open_tenants

    async def run() -> T:
        async with open_tenants(where, scheduler.rstrip("/").removesuffix("/v1")) as client:
            return await act(client)

    return asyncio.run(run())
