"""Tells a whole tool call from one that a stop string cut, by the markers that the model wrote around it.

An engine's parser drops those markers, and some close the JSON of a call that was cut. The tokens keep them.
"""

# Where a model nests two pairs, the one around a single call comes first.
_MARKERS = (
    ("<function=", "</function>"),
    ("<invoke name=", "</invoke>"),
    ("<\uff5cDSML\uff5cinvoke", "</\uff5cDSML\uff5cinvoke>"),
    ("<\uff5cDSML\uff5c invoke", "</\uff5cDSML\uff5c invoke>"),
    ("<\uff5ctool▁call▁begin\uff5c>", "<\uff5ctool▁call▁end\uff5c>"),
    ("<|tool_call_begin|>", "<|tool_call_end|>"),
    ("<|tool_call_start|>", "<|tool_call_end|>"),
    ("<|tool_call>", "<tool_call|>"),
    ("<start_function_call>", "<end_function_call>"),
    ("<ifm|tool_call>", "</ifm|tool_call>"),
    ("<longcat_tool_call>", "</longcat_tool_call>"),
    ("<tool_call>", "</tool_call>"),
)


def is_last_call_closed(text: str, stop: str) -> bool | None:
    """`text` is that of all a reply's tokens, so it ends with the stop string. `None` if its markers do not say."""
    if (stop_at := text.rfind(stop)) < 0:
        return None
    # The stop string may itself be the closing marker, or the space before it.
    closes_by = len(text) - len(text[stop_at:].lstrip())
    for opening, closing in _MARKERS:
        if opened := text.count(opening, 0, stop_at):
            kept = text[: closes_by + len(closing)]
            if closing not in kept[text.rfind(opening, 0, stop_at) :]:
                return False
            return True if kept.count(closing) == opened else None
    return None
