"""Continues a reply from the tokens that another engine made, after one prefill.

The caller sends the original request, with the fields of `options` in `vllm_xargs`. The answer looks like a reply
that was made again and matched: the delivered tokens come at once, through the engine's own detokeniser and
parsers, and new ones follow. A stock engine ignores the fields and makes the reply again, so a caller that compares
the start of the answer with what it delivered is safe with either.
"""

from lanternfall_vllm.continuation import core, frontend

HOOKS = {**core.HOOKS, **frontend.HOOKS}
