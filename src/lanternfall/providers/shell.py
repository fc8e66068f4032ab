"""Runs an operator's shell command."""

import asyncio
import os
import signal
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryFile
from typing import IO, Annotated, NamedTuple

from msgspec import Meta

Command = Annotated[str, Meta(min_length=1)]

_KEPT_OUTPUT_BYTES = 2000


class CommandResult(NamedTuple):
    status: int | None  # None if it took too long, or could not be run.
    output: str  # The end of each.
    errors: str

    @property
    def failure(self) -> str:
        return "did not finish" if self.status is None else f"exited with {self.status}"


async def run_command(
    command: str, directory: Path, env: Mapping[str, str], within_s: float, *, outlives_us: bool = True
) -> CommandResult:
    status = None
    try:
        # Not pipes, which anything that the command leaves running would hold open.
        with TemporaryFile() as output, TemporaryFile() as errors:
            process = await asyncio.create_subprocess_shell(
                command,
                stdin=asyncio.subprocess.DEVNULL,
                stdout=output,
                stderr=errors,
                cwd=directory,
                env=env,
                start_new_session=True,  # Stopping a controller must not stop its engines.
            )
            try:
                status = await asyncio.wait_for(process.wait(), within_s)
            except TimeoutError:
                await _kill(process)
            except asyncio.CancelledError:
                if not outlives_us:
                    await _kill(process)
                raise
            return CommandResult(status, _end_of(output), _end_of(errors))
    except OSError as error:
        return CommandResult(status, "", str(error))


async def _kill(process: asyncio.subprocess.Process) -> None:
    with suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    await process.wait()


def _end_of(file: IO[bytes]) -> str:
    file.seek(max(file.seek(0, os.SEEK_END) - _KEPT_OUTPUT_BYTES, 0))
    return file.read(_KEPT_OUTPUT_BYTES).decode("utf-8-sig", errors="replace")
