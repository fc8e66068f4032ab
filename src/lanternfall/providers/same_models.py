"""The chart's check of a new `modelVolume`. It takes pairs of folders: one that is served, and its replacement."""

import asyncio
import sys
from pathlib import Path

from lanternfall.engine.remote.model_files import ModelFiles


async def problem_with(served: Path, new: Path) -> str | None:
    files = ModelFiles()
    (before, _), (after, _) = await asyncio.gather(files.digests(served), files.digests(new))
    if not after.weights_sha256:
        return f"the new `modelVolume` has no weights that can be read in {new}"
    if not before.weights_sha256:
        return (
            f"the served weights in {served} cannot be read. If the new ones are the same, use `--no-hooks`"
        )
    if before != after:
        return (
            f"the new `modelVolume` has other weights or settings in {new} than are being served. Copy the served "
            "folder there, list the new files as a model with a new name and folder, and move an alias to it"
        )
    return None


async def first_problem(folders: list[Path]) -> str | None:
    for served, new in zip(folders[::2], folders[1::2], strict=True):
        if problem := await problem_with(served, new):
            return problem
    return None


if __name__ == "__main__":
    sys.exit(asyncio.run(first_problem(list(map(Path, sys.argv[1:])))))
