"""One JSON object a line. Callers log names and counts, never a prompt, a key or a message's fields."""

import logging
import os
import sys
import time
from contextlib import suppress
from logging.handlers import RotatingFileHandler
from pathlib import Path
from queue import Full, Queue
from threading import Thread

import msgspec

_MAX_FILE_BYTES = 16 * 2**20
_MAX_WAITING_LINES, _FLUSH_S = 10_000, 0.5
_STANDARD_FIELDS = {*vars(logging.makeLogRecord({})), "message", "asctime"}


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
        if record.exc_info:
            line["exception"] = self.formatException(record.exc_info)
        return msgspec.json.encode(line, enc_hook=str).decode()


class _LogFile(RotatingFileHandler):
    """Drops the lines that a full disk refuses. It is opened at the first line, so a node can start on one."""

    def handleError(self, record: logging.LogRecord) -> None:
        if not isinstance(sys.exception(), OSError):
            super().handleError(record)


class _Echo(logging.Handler):
    """Copies lines to standard output from a thread, and drops them if whatever reads that has stopped."""

    def __init__(self) -> None:
        super().__init__()
        self._lines: Queue[str] = Queue(_MAX_WAITING_LINES)
        Thread(target=self._keep_writing, daemon=True).start()

    def emit(self, record: logging.LogRecord) -> None:
        with suppress(Full):
            self._lines.put_nowait(self.format(record))

    def flush(self) -> None:
        """`logging` calls this as the process exits."""
        give_up_at_s = time.monotonic() + _FLUSH_S
        while self._lines.unfinished_tasks and time.monotonic() < give_up_at_s:
            time.sleep(0.01)

    def _keep_writing(self) -> None:
        while True:
            line = f"{self._lines.get()}\n".encode()
            with suppress(OSError):
                while line:  # Not by `print`, whose lock a blocked thread would hold at exit.
                    line = line[os.write(sys.stdout.fileno(), line) :]
            self._lines.task_done()


def log_to(path: Path, node: str, *, and_stdout: bool = False) -> None:
    """Keeps this file and one older, so a log cannot fill the disk."""
    handlers: list[logging.Handler] = [_LogFile(path, maxBytes=_MAX_FILE_BYTES, backupCount=1, delay=True)]
    if and_stdout:
        handlers.append(_Echo())
    for handler in handlers:
        handler.setFormatter(_JsonFormatter(node))
    logging.basicConfig(level=logging.INFO, handlers=handlers, force=True)
    logging.captureWarnings(True)
    # aiohttp quotes the requests that it cannot parse, and those may hold keys.
    logging.getLogger("aiohttp.server").addFilter(_is_not_about_a_bad_request)


def _is_not_about_a_bad_request(record: logging.LogRecord) -> bool:
    return not (record.exc_info and type(record.exc_info[1]).__module__ == "aiohttp.http_exceptions")
