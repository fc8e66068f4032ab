"""Reads, for the load generator, the events that differ from one it has decoded only in their id and tokens.

Every byte is still compared. At the first that is not as expected it stops, and the full parsers take over.
"""

import re

from lanternfall.native import compiled

BETWEEN_TEXT_AND_IDS = b'"},"token_ids":['

# The read and the byte at which it stopped; the ids; each event's time and count; the text; the last event id.
Skimmed = tuple[int, int, list[int], list[tuple[float, int]], str, bytes]

_CHUNK_SIZE = re.compile(rb"([0-9a-f]{1,6})\r\n")
_ID_LINE = re.compile(rb"id:(.+)\n")
_SAID = re.compile(rb"([a-z ]+)%b((?:[1-9]\d{0,8},)*[1-9]\d{0,8})" % re.escape(BETWEEN_TEXT_AND_IDS))


@compiled
def skim(reads: list[tuple[float, bytes]], first: int, head: bytes, tail: bytes) -> Skimmed:
    """Takes whole HTTP chunks, each of an `id:` line, `head`, text, `BETWEEN_TEXT_AND_IDS`, ids and `tail`."""
    tokens: list[int] = []
    deliveries: list[tuple[float, int]] = []
    text = event_id = b""
    for index in range(first, len(reads)):
        (at_s, data), at = reads[index], 0
        while at < len(data):
            size = _CHUNK_SIZE.match(data, at)
            end = size.end() + int(size[1], 16) if size else 0
            line = size and data[end : end + 2] == b"\r\n" and _ID_LINE.match(data, size.end(), end)
            framed = line and data.startswith(head, line.end(), end) and data.endswith(tail, 0, end)
            said = line and framed and _SAID.fullmatch(data, line.end() + len(head), end - len(tail))
            if not (line and said):
                return index, at, tokens, deliveries, text.decode(), event_id
            ids = [int(each) for each in said[2].split(b",")]
            tokens += ids
            deliveries.append((at_s, len(ids)))
            text, event_id, at = text + said[1], line[1], end + 2
    return len(reads), 0, tokens, deliveries, text.decode(), event_id
