"""Packs a machine's logs into one small archive, with a file for each role.

A node in trouble writes the same few lines again and again. So each kind of line is thinned evenly, until the
archive fits, and the rare ones all stay. Each file begins with how many lines of each kind there were.
"""

import io
import re
import tarfile
from collections import defaultdict
from pathlib import Path

import typer

_ROLE = re.compile(r"scheduler|pod|gate|controller|store|wire|supervisor|dashboard")
_MESSAGE = re.compile(rb'"message":"((?:[^"\\]|\\.)*)"')
_VARYING = re.compile(rb"\S*[0-9]\S*")
_KIND_BYTES, _LINE_BYTES = 100, 8000
_PLAIN_BYTES_A_BYTE = 40  # No more is compressed at a try, since logs do not shrink further than this.

_Line = tuple[str, int, bytes]  # Its file's name, its number there, and its text.


def pack_logs(state: Path, archive: Path, most_kb: int = 200) -> None:
    by_role: defaultdict[str, defaultdict[bytes, list[_Line]]] = defaultdict(lambda: defaultdict(list))
    for path in sorted([*state.glob("logs/*"), *state.glob("up.stderr")]):
        role = match[0] if (match := _ROLE.search(path.name)) else path.name.partition(".")[0]
        for number, line in enumerate(path.read_bytes().splitlines()):
            text = message[1] if (message := _MESSAGE.search(line)) else line
            kind = _VARYING.sub(b"#", text[: 2 * _KIND_BYTES])[:_KIND_BYTES]
            by_role[role][kind].append((path.name, number, line[:_LINE_BYTES]))
    most_lines = max((len(lines) for kinds in by_role.values() for lines in kinds.values()), default=1)
    most_kinds = max(map(len, by_role.values()), default=1)
    while True:
        files = {role: _thinned(kinds, most_lines, most_kinds) for role, kinds in by_role.items()}
        is_least = most_lines <= 2 and most_kinds == 1
        if is_least or sum(map(len, files.values())) <= _PLAIN_BYTES_A_BYTE * 1000 * most_kb:
            content = _compressed(files)
            if is_least or len(content) <= 1000 * most_kb:
                archive.write_bytes(content)
                return
        if most_lines > 2:
            most_lines = max(most_lines // 2, 2)
        else:
            most_kinds //= 2


def _thinned(kinds: dict[bytes, list[_Line]], most_lines: int, most_kinds: int) -> bytes:
    counts, kept = [b"# %d kinds of line" % len(kinds)], list[_Line]()
    for kind, lines in sorted(kinds.items(), key=lambda item: -len(item[1]))[:most_kinds]:
        wanted = min(len(lines), most_lines)
        counts.append(b"# %d of %d kept: %b" % (wanted, len(lines), kind))
        kept += [lines[n * (len(lines) - 1) // max(wanted - 1, 1)] for n in range(wanted)]
    return b"\n".join([*counts, *(b"%b %b" % (name.encode(), line) for name, _, line in sorted(kept)), b""])


def _compressed(files: dict[str, bytes]) -> bytes:
    content = io.BytesIO()
    with tarfile.open(fileobj=content, mode="w:xz") as tar:
        for role, text in sorted(files.items()):
            entry = tarfile.TarInfo(f"{role}.log")
            entry.size = len(text)
            tar.addfile(entry, io.BytesIO(text))
    return content.getvalue()


if __name__ == "__main__":
    typer.run(pack_logs)
