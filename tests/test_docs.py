"""The docs' links lead somewhere, the source that they name exists, and so do their commands and options.

Commands are parsed and not run, since some take hours. The journal is history, so only its links are checked.
"""

import fnmatch
import pkgutil
import re
import subprocess
import sys
from collections import Counter
from collections.abc import Callable, Iterator
from functools import cache
from importlib.util import find_spec
from itertools import pairwise
from pathlib import Path
from urllib.parse import unquote, urlsplit

import pytest
import typer.main
from markdown_it import MarkdownIt
from markdown_it.token import Token

from lanternfall.cli.main import app

ROOT = Path(__file__).parents[1]
GUIDES = [ROOT / "README.md", *sorted(ROOT.glob("docs/*.md"))]
PAGES = [*GUIDES, ROOT / "CHANGELOG.md", *sorted(ROOT.glob("journal/**/*.md"))]
SOURCE_FOLDERS = ("src", "lab", "tests", "tools", "deploy", "docs")

# Capitals mark a placeholder, as in `NAME.py`, and a leading dot marks something that a run makes.
_SOURCE_PATH = re.compile(
    rf"[a-z_][a-z0-9_/*-]*(\.(py|c|h|jinja)|/)|({'|'.join(SOURCE_FOLDERS)})/[a-z0-9_/*.-]+"
)
_DOTTED_NAME = re.compile(r"lanternfall\w*(\.\w+)+")
_COMMAND = re.compile(r"(?:\$ )?(?:[A-Z_]+=\S* +)*(?:\.venv/bin/)?(lanternfall|make|python3? -m) +(.*)")
_OPTION = re.compile(r"(?<![\w-])--[a-z][\w-]*")


@cache
def tokens_of(page: Path) -> list[Token]:
    blocks = MarkdownIt().enable("table").parse(page.read_text())
    return [token for block in blocks for token in (block, *(block.children or ()))]


@cache
def anchors_of(page: Path) -> set[str]:
    """The anchors that GitHub gives to the page's headings."""
    tokens, seen, anchors = tokens_of(page), Counter[str](), set[str]()
    for opening, heading in pairwise(tokens):
        if opening.type == "heading_open":
            text = "".join(part.content for part in heading.children or ())
            slug = re.sub(r"[^\w -]", "", text.lower()).replace(" ", "-")
            anchors.add(f"{slug}-{seen[slug]}" if seen[slug] else slug)
            seen[slug] += 1
    return anchors


def broken_links(page: Path) -> Iterator[str]:
    for token in tokens_of(page):
        link = str(token.attrGet("href") or token.attrGet("src") or "")
        parts = urlsplit(unquote(link))
        if not link or parts.scheme:
            continue
        target = page.parent / parts.path if parts.path else page
        if not target.exists():
            yield f"{link}: no such file"
        elif parts.fragment and target.suffix == ".md" and parts.fragment not in anchors_of(target):
            yield f"{link}: no such heading"


@cache
def source_paths() -> list[str]:
    found = (path for folder in SOURCE_FOLDERS for path in (ROOT / folder).rglob("*") if path.is_file())
    return [f"/{path.relative_to(ROOT)}" for path in found if path.suffix not in (".pyc", ".so")]


def missing_source(page: Path) -> Iterator[str]:
    """A path may leave out its leading folders, as `scheduler/scheduler.py` does."""
    for name in (token.content for token in tokens_of(page) if token.type == "code_inline"):
        if _SOURCE_PATH.fullmatch(name):
            path = name.rstrip("/")
            if not any(fnmatch.filter(source_paths(), each) for each in (f"*/{path}", f"*/{path}/*")):
                yield f"{name}: no such path"
        elif dotted := _DOTTED_NAME.match(name):
            try:
                pkgutil.resolve_name(dotted[0])
            except (ImportError, AttributeError):
                yield f"{dotted[0]}: no such name"


def commands_in(page: Path) -> Iterator[tuple[str, str]]:
    for token in tokens_of(page):
        if token.type in ("code_inline", "code_block", "fence"):
            for line in token.content.replace("\\\n", " ").splitlines():
                for part in re.split(r" && | \| ", line.partition(" #")[0]):
                    if command := _COMMAND.fullmatch(part.strip()):
                        yield command[1], command[2]


def options_of_subcommand(name: str) -> set[str] | None:
    group = typer.main.get_command(app)
    command = group if name.startswith("-") or name == "COMMAND" else group.commands.get(name)
    if command is None:
        return None
    return {"--help", *(flag for each in command.params for flag in (*each.opts, *each.secondary_opts))}


@cache
def options_of_module(name: str) -> set[str] | None:
    try:
        spec = find_spec(name)
        if spec and spec.submodule_search_locations:
            spec = find_spec(f"{name}.__main__")
    except ModuleNotFoundError:
        return None
    if spec is None or spec.origin is None:
        return None
    source = Path(spec.origin).read_text()
    if "__main__" not in spec.origin + source:
        return None
    if not re.search(r"^import (argparse|typer)", source, re.MULTILINE):
        return set()  # It has no parser, so asking it for help would run it.
    asking = [sys.executable, "-m", name, "--help"]
    plain = {"COLUMNS": "300", "NO_COLOR": "1"}
    return set(_OPTION.findall(subprocess.check_output(asking, cwd=ROOT, env=plain, text=True)))


def options_of_target(name: str) -> set[str] | None:
    makefile = (ROOT / "Makefile").read_text()
    name = re.sub(r"^\.peers/\w+$", ".peers/%", name)
    return set() if re.search(rf"^{re.escape(name)}:", makefile, re.MULTILINE) else None


def bad_commands(page: Path) -> Iterator[str]:
    for program, rest in commands_in(page):
        lookup = {"lanternfall": options_of_subcommand, "make": options_of_target}
        name = re.split(r"(?<=^store) (?!backup|restore)|(?<!^store) ", rest)[0]
        known = lookup.get(program, options_of_module)(name)
        if known is None:
            yield f"{program} {name}: no such command"
            continue
        for option in _OPTION.findall(rest):
            if option not in known:
                yield f"{program} {name}: no option {option}"


@pytest.mark.parametrize(
    ("check", "pages"),
    [(broken_links, PAGES), (missing_source, GUIDES), (bad_commands, GUIDES)],
    ids=["links", "source", "commands"],
)
def test_all_that_the_docs_name_exists(check: Callable[[Path], Iterator[str]], pages: list[Path]) -> None:
    problems = [f"{page.relative_to(ROOT)}: {problem}" for page in pages for problem in check(page)]
    assert not problems, "\n".join(problems)


def test_the_readme_ends_with_a_line_for_each_known_issue() -> None:
    issues = re.findall(r"^### (.*)", (ROOT / "docs/known-issues.md").read_text(), re.MULTILINE)
    last_section = (ROOT / "README.md").read_text().rpartition("\n## ")[2]
    assert re.findall(r"^- (.*)\.$", last_section, re.MULTILINE) == issues != []
    assert "(docs/known-issues.md)" in last_section


def test_each_limit_has_its_reason_and_its_test() -> None:
    limits = re.findall(r"^- .*", (ROOT / "docs/limits.md").read_text(), re.MULTILINE)
    assert limits
    assert [limit for limit in limits if "*Why:*" not in limit or "[test](" not in limit] == []


def test_each_kind_of_mistake_is_found(tmp_path: Path) -> None:
    page = tmp_path / "page.md"
    page.write_text(
        "# A `first` heading\n\n"
        "[Right](#a-first-heading), [wrong](page.md#second) and ![gone](gone.png).\n"
        "`cli/main.py`, `cli/gone.py`, `lanternfall.gone` and `make gone`.\n\n"
        "    $ X=1 .venv/bin/lanternfall up --fleet laptop \\\n        --gone 1    # --unread\n"
        "    lanternfall gone && python -m tools.gone\n"
        "    python -m tools.audit --seconds 1 --gone\n"
    )
    assert [*broken_links(page), *missing_source(page), *bad_commands(page)] == [
        "page.md#second: no such heading",
        "gone.png: no such file",
        "cli/gone.py: no such path",
        "lanternfall.gone: no such name",
        "make gone: no such command",
        "lanternfall up: no option --gone",
        "lanternfall gone: no such command",
        "python -m tools.gone: no such command",
        "python -m tools.audit: no option --gone",
    ]
