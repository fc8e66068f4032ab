"""Carries a NATS server's log, and kills the server at the first write that its disk refuses.

After such an error NATS stays up, answers pings, and never writes to that stream again. Killed, it is restarted by
whatever started it, waits for room, and recovers as from any crash. It says so only in its log, which a full disk
cannot hold, so the log comes here through a pipe. NATS also stays up without a stream whose Raft snapshot is
corrupt. Then it is killed too, and a note on its disk has it copy everything again. And it stays up
with a file of messages that it cannot parse, denying them. Killed, it is compared with its peers as it starts.

This runs as a script, in an interpreter of its own that imports nothing else of ours, and ends when the pipe does.
"""

import os
import re
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

_MAX_LOG_BYTES = 16 * 2**20
# Only the storage layer's own lines count. Those about a client begin with its address, and may quote its input.
_WRITE_FAILED = re.compile(
    rb"\[\d+\] \S+ \S+ \[(?:WRN|ERR|FTL)\] (?:Filestore|JetStream|RAFT|Error)"
    rb".*(?:[Cc]ritical write error|will be DISABLED|no space left on device|disk quota exceeded)"
)
_SPOILED = re.compile(rb"\[\d+\] \S+ \S+ \[WRN\] Filestore \[[^]]*\] indexCacheBuf corrupt")
_CORRUPT = re.compile(rb"\[\d+\] \S+ \S+ \[WRN\] RAFT \[[^]]*\] Snapshot corrupt")


def watch_this_process(log_file: Path | None, damage_note: Path | None) -> None:
    """From now on its standard error, and so that of any server that it starts or becomes, goes to a watchdog."""
    reading, writing = os.pipe()
    arguments = [str(os.getpid()), str(log_file or ""), str(damage_note or "")]
    subprocess.Popen([sys.executable, "-I", "-S", __file__, *arguments], stdin=reading)
    os.dup2(writing, 2)
    os.close(reading)
    os.close(writing)


def is_write_failure(line: bytes) -> bool:
    return _WRITE_FAILED.match(line) is not None


def _watch(pid: int, log_file: str, damage_note: str) -> None:
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):  # The server must keep its log to the end.
        signal.signal(number, signal.SIG_IGN)
    for line in sys.stdin.buffer:
        if is_corrupt := damage_note and _CORRUPT.match(line):
            with suppress(OSError):
                Path(damage_note).touch()
        if (
            is_corrupt or (damage_note and _SPOILED.match(line)) or is_write_failure(line)
        ) and os.getppid() == pid:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
                os.kill(pid, signal.SIGTERM)  # A container's first process is immune to that SIGKILL.
        with suppress(OSError):
            _append(line, log_file)


def _append(line: bytes, log_file: str) -> None:
    """Keeps this file and one older."""
    if not log_file:
        os.write(2, line)
        return
    with open(log_file, "ab", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        file.write(line)
        if file.tell() > _MAX_LOG_BYTES:
            Path(log_file).replace(f"{log_file}.1")


if __name__ == "__main__":
    _watch(int(sys.argv[1]), *sys.argv[2:])
