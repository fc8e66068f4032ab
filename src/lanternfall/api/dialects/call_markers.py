"""Tells a whole tool call from one that a stop string cut, by the markers that the model wrote around it.

An engine's parser drops those markers, and some close the JSON of a call that was cut. The tokens keep them.
"""

import json
import re

# Each opening marker, and its closing one. Where a model nests two pairs, the inner one decides.
_MARKERS = {
    "<function=": "</function>",
    "<invoke name=": "</invoke>",
    "<\uff5cDSML\uff5cinvoke": "</\uff5cDSML\uff5cinvoke>",
    "<\uff5cDSML\uff5c invoke": "</\uff5cDSML\uff5c invoke>",
    "<\uff5ctool▁call▁begin\uff5c>": "<\uff5ctool▁call▁end\uff5c>",
    "<\uff5ctool_call_begin\uff5c>": "<\uff5ctool_call_end\uff5c>",
    "<function_calls>": "</function_calls>",
    "<|python_start|>": "<|python_end|>",
    "<|tool_call_begin|>": "<|tool_call_end|>",
    "<|tool_call_start|>": "<|tool_call_end|>",
    "<|tool_call>": "<tool_call|>",
    "<start_function_call>": "<end_function_call>",
    "<ifm|tool_call>": "</ifm|tool_call>",
    "<longcat_tool_call>": "</longcat_tool_call>",
    "<tool_call>": "</tool_call>",
}
# Markers inside a value are only text. Some models put values between tags, and others in quotes.
_VALUE_TAG = r"(?P<value><(?P<slash>/)?[^<>\s]{0,16}?(?: ?parameter[= >]|arg_value>))"
_QUOTED = (
    r"""[{\[(:,=]\s*(?P<quote>["'])(?:(?!(?P=quote))[^\\\n]|\\.?)*+(?:(?P=quote)|\Z)"""
    r"""|(?P<fence><\|"\|>|<escape>)(?s:.*?)(?:(?P=fence)|\Z)"""
)
_TAG = re.compile("|".join([*map(re.escape, [*_MARKERS, *_MARKERS.values()]), _VALUE_TAG]))
_TAG_OR_QUOTED = re.compile(f"{_TAG.pattern}|{_QUOTED}")
_KEY_OF_ARGUMENTS = re.compile(r'"(arguments|parameters)"\s*:\s*\Z')
_QUOTED_ARGUMENTS = re.compile(r'"(arguments|parameters)"\s*:\s*(?P<quote>")( |\\[nrt])*\Z')
_MAX_KEY_CHARACTERS = 200  # With the space around it.
_REST_OF_A_CALL = re.compile(r'(\s*,\s*"\w+"\s*:\s*("[^"]*"|[\w.+-]+(?=\s*[,}])))*[\s}\]]*(```[^\[]*)?')


def is_last_call_closed(text: str, stop: str) -> bool | None:
    """`text` is that of all a reply's tokens, so it ends with the stop string. `None` if it has no known marker."""
    if (stop_at := text.rfind(stop)) < 0:
        return None
    # The stop string may itself be the closing marker, or the space before it.
    closes_by = len(text) - len(text[stop_at:].lstrip())
    awaited: str | None = None  # The open call's closing marker. It is empty between calls.
    at = open_values = 0
    while found := (_TAG_OR_QUOTED if awaited and not open_values else _TAG).search(text, at):
        if found.start() > closes_by:
            break
        at = found.end()
        if awaited and found["value"]:
            open_values = max(open_values + (-1 if found["slash"] else 1), 0)
        elif not open_values and found[0] in _MARKERS and found.start() < stop_at:
            awaited = _MARKERS[found[0]]
        elif not open_values and found[0] == awaited:
            awaited = ""
    return None if awaited is None else not awaited


def ends_with_arguments(text: str, stop: str, arguments: str) -> bool:
    """Whether the model wrote that JSON itself, just before the stop string. Some close a call with no marker."""
    written = text.rpartition(stop)[0]
    try:
        given = json.loads(arguments)
        # The parser may spell them otherwise, but with as many braces, and no brace opens after them.
        start = len(written.rsplit("{", json.dumps(given).count("{"))[0])
        if quoted := _QUOTED_ARGUMENTS.search(written, max(start - _MAX_KEY_CHARACTERS, 0), start):
            start = quoted.start("quote")
        value, end = json.JSONDecoder().raw_decode(written, start)
        value = json.loads(value) if quoted else value
    except (ValueError, RecursionError):
        return False
    # A parser also gives no arguments for a call that was cut before them.
    is_given = bool(given) or ("}" in written[end:] and bool(_KEY_OF_ARGUMENTS.search(written, 0, start)))
    return is_given and value == given and bool(_REST_OF_A_CALL.fullmatch(written, end))
