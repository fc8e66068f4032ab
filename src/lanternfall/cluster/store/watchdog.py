"""Carries a NATS server's log, and kills the server at the first write that its disk refuses.

After such an error NATS stays up, answers pings, and never writes to that stream again. Killed, it is restarted by
whatever started it, waits for room, and recovers as from any crash. It says so only in its log, which a full disk
cannot hold, so the log comes here through a pipe. NATS also stays up without a stream whose Raft snapshot is
corrupt. Then it is killed too, and a note on its disk has it copy everything again. And it stays up
with a file of messages that it cannot parse, denying them. Killed, it is compared with its peers as it starts.
A server that has replayed a snapshot must start again too, since it may answer no purge of that stream. A
restricted one is killed if it comes to lead the stream. An open one is left to `keeper`, which picks the moment.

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
_REPLAYED = re.compile(rb"\[(\d+)\] \S+ \S+ \[WRN\] RAFT \[\S+ - (\S+)\] Draining and replaying snapshot")
# Of these two, the first comes just before a replay. Each gives the server and the stream.
_GAVE_UP = re.compile(rb"\[(\d+)\] \S+ \S+ \[ERR\] Error applying stream entries to '([^']+)': catchup ")
_LEADS = re.compile(rb"\[(\d+)\] \S+ \S+ \[INF\] JetStream cluster new stream leader for '([^']+)'")


def watch_this_process(log_file: Path | None, damage_note: Path | None) -> int:
    """From now on its standard error, and so that of any server that it starts or becomes, goes to a watchdog.

    Returns a pipe, with a line for each Raft group whose snapshot is replayed by the server that it becomes.
    """
    (reading, writing), (replays, telling) = os.pipe(), os.pipe()
    arguments = [str(os.getpid()), str(log_file or ""), str(damage_note or "")]
    subprocess.Popen([sys.executable, "-I", "-S", __file__, *arguments], stdin=reading, stdout=telling)
    os.dup2(writing, 2)
    for end in (reading, writing, telling):
        os.close(end)
    os.set_blocking(replays, False)
    return replays


def is_write_failure(line: bytes) -> bool:
    return _WRITE_FAILED.match(line) is not None


def _watch(pid: int, log_file: str, damage_note: str) -> None:
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):  # The server must keep its log to the end.
        signal.signal(number, signal.SIG_IGN)
    told = set[bytes]()  # Once each, so that the pipe never fills.
    gave_up = set[tuple[bytes, ...]]()  # Of restricted servers.
    for line in sys.stdin.buffer:
        if (replay := _REPLAYED.match(line)) and int(replay[1]) == pid and replay[2] not in told:
            told.add(replay[2])
            with suppress(OSError):
                os.write(1, replay[2] + b"\n")
        if (catch_up := _GAVE_UP.match(line)) and int(catch_up[1]) != pid:
            gave_up.add(catch_up.groups())
        may_be_mute = (lead := _LEADS.match(line)) and lead.groups() in gave_up
        if is_corrupt := damage_note and _CORRUPT.match(line):
            with suppress(OSError):
                Path(damage_note).touch()
        if (
            is_corrupt or may_be_mute or (damage_note and _SPOILED.match(line)) or is_write_failure(line)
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
