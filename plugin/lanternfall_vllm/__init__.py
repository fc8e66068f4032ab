"""Gives a vLLM server abilities that Lanternfall's pods can use. vLLM loads it in each of its processes.

Each ability wraps some of vLLM's internals, so the plugin stays off on any version that was not tested. It
announces nothing: a pod finds out what its engine can do by trying it. Requests that do not ask for an ability
get the replies that they would get without the plugin.
"""

import logging

from lanternfall_vllm import continuation, door, shelf
from lanternfall_vllm.hooks import find, install

TESTED_VERSIONS = ("0.32.0",)

log = logging.getLogger("vllm.lanternfall")  # vLLM shows only the loggers under its own.


def register() -> None:
    version = find("vllm:__version__")
    if version.partition("+")[0] not in TESTED_VERSIONS:  # The rest names the build, such as `cpu`.
        tested = ", ".join(TESTED_VERSIONS)
        log.warning("lanternfall-vllm is off: it was tested on vLLM %s, and this is %s", tested, version)
        return
    try:
        install({**continuation.HOOKS, **door.HOOKS, **shelf.HOOKS})
    except (ImportError, AttributeError) as error:
        log.warning("lanternfall-vllm is off: this vLLM differs from the one that was tested: %s", error)
    else:
        log.info("lanternfall-vllm is on")
