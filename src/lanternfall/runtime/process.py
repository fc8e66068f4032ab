"""What every process needs in order to run for months: bounded logs, atomic files, and bounded memory.

A full disk, a crash in the middle of a write or a slow leak must not stop a node from serving. Logs are one JSON
object a line. Callers log names and counts, and never a prompt, a key or a message's fields.
"""

import asyncio
import ctypes
import gc
import logging
import os
import resource
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from logging.handlers import RotatingFileHandler
from pathlib import Path
from queue import Full, Queue, SimpleQueue
from threading import Thread
from traceback import format_tb
from typing import Any, TypeVar

import msgspec
import psutil

log = logging.getLogger(__name__)
T = TypeVar("T")

_MAX_FILE_BYTES = 16 * 2**20
_MAX_WAITING_LINES, _FLUSH_S = 10_000, 0.5
_STANDARD_FIELDS = {*vars(logging.makeLogRecord({})), "message", "asctime"}
_LOGGERS_WITHOUT_CONTENT = tuple(
    f"lanternfall.{package}" for package in ("cluster", "controller", "dashboard", "providers", "records")
)


def bare_traceback(error: BaseException) -> str:
    """Says where it and its causes were raised, and leaves out their texts, which may quote a request."""
    chain, cause = list[BaseException](), error
    while cause not in chain:
        chain.append(cause)
        inner = cause.exceptions[0] if isinstance(cause, BaseExceptionGroup) else None
        cause = inner or cause.__cause__ or cause.__context__ or cause
    return "\n".join("".join(format_tb(each.__traceback__)) + type(each).__name__ for each in reversed(chain))


class _JsonFormatter(logging.Formatter):
    def __init__(self, node: str) -> None:
        super().__init__()
        self._node = node

    def format(self, record: logging.LogRecord) -> str:
        line = {
            "time": round(record.created, 3),
            "level": record.levelname.lower(),
            "node": self._node,
            "logger": record.name,
            "message": record.getMessage(),
        }
        line |= {key: value for key, value in vars(record).items() if key not in _STANDARD_FIELDS}
        if record.exc_info and (error := record.exc_info[1]):
            is_safe = record.name.startswith(_LOGGERS_WITHOUT_CONTENT)
            line["exception"] = self.formatException(record.exc_info) if is_safe else bare_traceback(error)
        return msgspec.json.encode(line, enc_hook=str).decode()


class _LogFile(RotatingFileHandler):
    """Drops the lines that a full disk refuses. It is opened at the first line, so a node can start on one."""

    def handleError(self, record: logging.LogRecord) -> None:
        if not isinstance(sys.exception(), OSError):
            super().handleError(record)


class _Queued(logging.Handler):
    """Writes lines from a thread, and drops them if whatever takes them has stopped."""

    def __init__(self, write: Callable[[logging.LogRecord], object]) -> None:
        super().__init__()
        self._write = write
        self._records: Queue[logging.LogRecord] = Queue(_MAX_WAITING_LINES)
        Thread(target=self._keep_writing, daemon=True).start()

    def emit(self, record: logging.LogRecord) -> None:
        with suppress(Full):
            self._records.put_nowait(record)

    def flush(self) -> None:
        """`logging` calls this as the process exits."""
        give_up_at_s = time.monotonic() + _FLUSH_S
        while self._records.unfinished_tasks and time.monotonic() < give_up_at_s:
            time.sleep(0.01)

    def _keep_writing(self) -> None:
        while True:
            with suppress(Exception):  # There is nowhere to report it.
                self._write(self._records.get())
            self._records.task_done()


def _echo(formatter: logging.Formatter, record: logging.LogRecord) -> None:
    line = f"{formatter.format(record)}\n".encode()
    while line:  # Not by `print`, whose lock a blocked thread would hold at exit.
        line = line[os.write(sys.stdout.fileno(), line) :]


@contextmanager
def logging_in_background() -> Iterator[None]:
    """Keeps a disk that stalls from stopping whoever logs. It is not for a process that will fork or `exec`."""
    root = logging.getLogger()
    direct = root.handlers
    root.handlers = [_Queued(each.handle) if isinstance(each, _LogFile) else each for each in direct]
    try:
        yield
    finally:
        for handler in root.handlers:
            handler.flush()
        root.handlers = direct


def log_to(path: Path, node: str, *, and_stdout: bool = False) -> None:
    """Keeps this file and one older, so a log cannot fill the disk."""
    handlers: list[logging.Handler] = [_LogFile(path, maxBytes=_MAX_FILE_BYTES, backupCount=1, delay=True)]
    if and_stdout:
        handlers.append(_Queued(partial(_echo, _JsonFormatter(node))))
    for handler in handlers:
        handler.setFormatter(_JsonFormatter(node))
    logging.basicConfig(level=logging.INFO, handlers=handlers, force=True)
    logging.captureWarnings(True)
    # aiohttp quotes the requests that it cannot parse, and those may hold keys.
    logging.getLogger("aiohttp.server").addFilter(_is_not_about_a_bad_request)
    logging.getLogger("asyncio").addFilter(_is_not_about_an_abandoned_handshake)


def _is_not_about_a_bad_request(record: logging.LogRecord) -> bool:
    return not (record.exc_info and type(record.exc_info[1]).__module__ == "aiohttp.http_exceptions")


def _is_not_about_an_abandoned_handshake(record: logging.LogRecord) -> bool:
    """If a call is cancelled just as its TLS handshake ends, uvloop closes the socket and then writes to it."""
    message, error = record.getMessage(), record.exc_info and record.exc_info[1]
    is_closed = message.startswith("Fatal error on SSL protocol") and "closed=True" in message
    return not (is_closed and str(error).endswith("the handler is closed"))


class DiskThread:
    """Makes calls in order. If the disk stalls, it holds up neither the loop's shared threads nor the exit."""

    def __init__(self) -> None:
        self._calls: SimpleQueue[tuple[asyncio.Future[Any], Callable[[], Any]] | None] = SimpleQueue()
        self.thread = Thread(target=self._keep_calling, daemon=True)
        self.thread.start()

    async def run(self, function: Callable[..., T], *args: Any) -> T:
        future: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        self._calls.put((future, partial(function, *args)))
        return await future

    def stop(self) -> None:
        self._calls.put(None)

    def _keep_calling(self) -> None:
        for future, call in iter(self._calls.get, None):
            if future.cancelled():
                continue
            settle: Callable[[Any], None]
            try:
                settle, outcome = future.set_result, call()
            except Exception as error:
                settle, outcome = future.set_exception, error
            with suppress(RuntimeError):  # The loop has closed.
                future.get_loop().call_soon_threadsafe(_unless_cancelled, future, settle, outcome)


def _unless_cancelled(future: asyncio.Future[Any], settle: Callable[[Any], None], outcome: object) -> None:
    if not future.cancelled():
        settle(outcome)


def write_atomically(path: Path, content: bytes, *, durably: bool = False) -> None:
    """Only the owner may read the file. `durably` makes it outlast a power cut, and waits for the disk."""
    draft = path.with_name(f".{path.name}.draft")
    with open(draft, "wb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        file.write(content)
        if durably:
            file.flush()
            os.fsync(file.fileno())
    draft.replace(path)
    if durably:
        sync_directory(path.parent)


def sync_directory(path: Path) -> None:
    directory = os.open(path, os.O_RDONLY)
    try:
        os.fsync(directory)
    finally:
        os.close(directory)


def write_if_room(path: Path, content: bytes, *, durably: bool = False) -> None:
    """For a copy that only a restart would read. On a full disk the older copy stays, and the caller carries on."""
    try:
        write_atomically(path, content, durably=durably)
    except OSError as error:
        log.warning("could not save %s: %s", path.name, error.strerror)


def read_if_present(path: Path) -> bytes | None:
    """A power cut can leave an empty file, which counts as absent."""
    try:
        return path.read_bytes() or None
    except FileNotFoundError:
        return None


_WANTED_FILES = 2**17


def allow_many_files() -> int:
    """Each open stream is a descriptor, and many systems start a process with a limit of 1,024.

    Raises the limit as far as we may and need. Returns how many files that allows.
    """
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    wanted = _WANTED_FILES if hard == resource.RLIM_INFINITY else min(hard, _WANTED_FILES)
    with suppress(ValueError, OSError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (wanted, hard))
        return wanted
    return _WANTED_FILES if soft == resource.RLIM_INFINITY else soft


_PHASE_STEP_S = 0.618  # The golden ratio spreads neighbouring process ids evenly.
_EARLY_S = 0.005
_STEP_STRETCH = 1.15


async def rest(seconds: float) -> None:
    """The pause between two rounds of a loop that runs until it is cancelled.

    A cancellation can be swallowed: nats-py catches some, and before Python 3.12 `wait_for` drops one that comes
    together with its result. Such a loop would go on for ever, and a node that waits for it would never exit. The
    task still remembers having been asked, so the loop stops here instead.
    """
    stop_if_cancelled()
    await asyncio.sleep(seconds)


async def rest_in_step(period_s: float) -> None:
    """As `rest`, for housekeeping. A process's loops wake together, since waking is most of their cost."""
    await rest(_until_next_step_s(period_s))


def in_step(wait_s: float) -> float:
    """Moves the end of a wait of a second or more to the last step that is not much later. Returns the new wait."""
    first_s = _until_next_step_s(1.0)
    return first_s + max(wait_s * _STEP_STRETCH - first_s, 0.0) // 1 if wait_s * _STEP_STRETCH > 1 else wait_s


def _until_next_step_s(period_s: float) -> float:
    """Each process has its own phase. The loop's timers can fire a little early, so a very near step is skipped."""
    wait_s = period_s - (time.monotonic() + os.getpid() * _PHASE_STEP_S) % period_s
    return wait_s if wait_s > _EARLY_S else wait_s + period_s


def stop_if_cancelled() -> None:
    if (task := asyncio.current_task()) and task.cancelling():
        raise asyncio.CancelledError


_CHECK_S = 0.25
# A process that has used this little of a core since the last check is left asleep for longer.
_IDLE_CORES = 0.04
_IDLE_CHECK_S = 1.0
_LEAST_CPU_S = 0.005  # In less, a process cannot fill its allowance.
MIN_ALLOWANCE_BYTES = 16 * 2**20
_ALLOWANCE_BYTES_PER_OBJECT = 512  # Open streams take about 200, with prompts of 6,000 tokens.

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _LARGE_BLOCK_BYTES = -1, -3, 4 * 2**20


def tune_garbage_collector() -> None:
    """Call on the event loop, once start-up is done. What was built by then is never scanned again."""
    gc.freeze()
    gc.set_threshold(50_000, 20, 100)
    GrowthWatch().keep_checking()


def return_free_memory() -> None:
    """Otherwise glibc keeps most of what has been freed."""
    if trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        trim(0)


def map_large_blocks() -> None:
    """For a process that holds images. Once glibc has freed a large block, it takes later ones from its heap.

    It must then copy one to grow it, and fill one to clear it. For 31 MB, each takes 20 ms.
    """
    if set_option := getattr(ctypes.CDLL(None), "mallopt", None):
        set_option(_M_MMAP_THRESHOLD, _LARGE_BLOCK_BYTES)
        set_option(_M_TRIM_THRESHOLD, 2 * _LARGE_BLOCK_BYTES)  # As glibc would have set it.


class GrowthWatch:
    """Decides when a node collects reference cycles: when its memory has grown, and otherwise hardly ever.

    Python starts a collection by counting objects. That is too often for a scheduler, which holds hundreds of
    thousands and stalls while they are scanned. It is also too seldom for a cycle of a few objects that
    holds a request's body. Every exception that is kept in a variable can make such a cycle, in our code or in a
    library's, so finding them one at a time is not enough.

    So a node watches its own size, and collects in full when it has grown by more than its number of objects
    explains. Normal load brings many objects for its bytes, so it causes no pause. Leaked bodies bring few, and
    soon go. Cycles of many small objects are left to Python's own count.
    """

    def __init__(self) -> None:
        self._process = psutil.Process()
        self._floor_bytes = self._process.memory_info().rss  # The least since the last collection.
        self._objects_at_start = sys.getallocatedblocks()
        self._cpu_s, self._period_s = 0.0, _CHECK_S

    def keep_checking(self) -> None:
        used_s = time.process_time() - self._cpu_s
        self._period_s = _IDLE_CHECK_S if used_s < _IDLE_CORES * self._period_s else _CHECK_S
        asyncio.get_running_loop().call_later(_until_next_step_s(self._period_s), self.keep_checking)
        if used_s > _LEAST_CPU_S:
            self._cpu_s += used_s
            with suppress(OSError):  # A flood of connections may leave no descriptor to read the size with.
                self.check()

    def check(self) -> None:
        size_bytes = self._process.memory_info().rss
        self._floor_bytes = min(self._floor_bytes, size_bytes)
        if (excess_bytes := size_bytes - self._floor_bytes - MIN_ALLOWANCE_BYTES) < 0:
            return
        objects = sys.getallocatedblocks() - self._objects_at_start
        if excess_bytes < objects * _ALLOWANCE_BYTES_PER_OBJECT:
            return
        started_s = time.thread_time()
        if garbage := gc.collect():
            return_free_memory()  # Otherwise the floor would rise by what was just freed.
        self._floor_bytes = self._process.memory_info().rss
        facts = {"objects": objects, "garbage": garbage, "size_mib": self._floor_bytes >> 20}
        pause_ms = round(1000 * (time.thread_time() - started_s), 1)
        log.info("collected, since memory had grown", extra=facts | {"pause_ms": pause_ms})
