"""Two installed builds: this one, and a later one that has made every change that a neighbour may."""

import ast
import shutil
import sys
from collections import defaultdict
from pathlib import Path

from msgspec import Struct

import lanternfall
from tests.protocol.schemas import ROOTS, Description

LATER_VERSION = "99.0"
LATER_FIELD = "added_later"
_SCRIPT = """#!{python}
import os, sys
os.environ["PYTHONPATH"] = sys.path[0] = {source!r}
from lanternfall.cli.main import main
main()
"""
_ADDITIONS = {
    "protocol/versions.py": "VERSION += 1",
    "protocol/peers.py": 'class Novelty(Message, tag="Novelty"):\n    text: str',
    "scheduler/scheduler.py": """
from lanternfall.protocol.peers import Novelty
def _start(self, start=Scheduler.start):
    start(self)
    self.every(1.0, lambda: self.io.broadcast(self.members, Novelty("hello")))
Scheduler.start = _start
""",
}


class Builds:
    def __init__(self, folder: Path) -> None:
        source = Path(lanternfall.__file__).parents[1]
        self.command = folder / "current" / "lanternfall"
        for name, its_source in ("this", source), ("later", folder / "later" / "src"):
            (folder / name).mkdir()
            script = folder / name / "lanternfall"
            script.write_text(_SCRIPT.format(python=sys.executable, source=str(its_source)))
            script.chmod(0o700)
        _make_later_release(source, folder / "later" / "src")
        self.install("this")

    def install(self, name: str) -> None:
        self.command.parent.unlink(missing_ok=True)
        self.command.parent.symlink_to(name)


def _make_later_release(source: Path, copy: Path) -> None:
    """Each message, record and table of the fleet file gets a field. Schedulers also send a new kind of message."""
    shutil.copytree(
        source / "lanternfall", copy / "lanternfall", ignore=shutil.ignore_patterns("__pycache__")
    )
    by_file = defaultdict(set)
    for kind in Description([root for roots in ROOTS.values() for root in roots]).names:
        if issubclass(kind, Struct) and not kind.__subclasses__():
            by_file[Path(sys.modules[kind.__module__].__file__).relative_to(source)].add(kind.__name__)
    for file, names in by_file.items():
        tree = ast.parse((copy / file).read_text())
        for node in tree.body:
            if isinstance(node, ast.ClassDef) and node.name in names:
                node.body += ast.parse(f"{LATER_FIELD}: int = 7").body
        (copy / file).write_text(ast.unparse(tree))
    for file, addition in _ADDITIONS.items():
        with (copy / "lanternfall" / file).open("a") as text:
            text.write(f"\n{addition}\n")
    (metadata := copy / f"lanternfall-{LATER_VERSION}.dist-info").mkdir()
    (metadata / "METADATA").write_text(
        f"Metadata-Version: 2.1\nName: lanternfall\nVersion: {LATER_VERSION}\n"
    )
