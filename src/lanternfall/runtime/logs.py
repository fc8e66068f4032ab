"""One JSON object a line. Callers log names and counts, never a prompt, a key or a message's fields."""

import logging
from logging.handlers import RotatingFileHandler
from pathlib import Path

import msgspec

_MAX_FILE_BYTES = 16 * 2**20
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


def log_to(path: Path, node: str) -> None:
    """Keeps this file and one older, so a log cannot fill the disk."""
    handler = RotatingFileHandler(path, maxBytes=_MAX_FILE_BYTES, backupCount=1)
    handler.setFormatter(_JsonFormatter(node))
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
    logging.captureWarnings(True)
    # aiohttp quotes the requests that it cannot parse, and those may hold keys.
    logging.getLogger("aiohttp.server").addFilter(_is_not_about_a_bad_request)


def _is_not_about_a_bad_request(record: logging.LogRecord) -> bool:
    return not (record.exc_info and type(record.exc_info[1]).__module__ == "aiohttp.http_exceptions")
