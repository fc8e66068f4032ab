"""What a model's engines can do, as far as its fleet file says.

Code that serves a request asks its model for the ability that it needs, and never which kind of engine that is.
These are the same at every node, so a resume may depend on them. What an engine shows only once it runs, such as
whether it repeats itself, is in `protocol.identity.ServedModel`.
"""

from enum import IntEnum

from msgspec import Struct


class Recovery(IntEnum):
    """What becomes of a reply whose KV cache is lost, which depends on the model's engines."""

    # Every engine makes the same reply to a request, so a new attempt takes the delivered tokens as its context.
    CONTINUE = 0
    # An engine may make another reply, so a new attempt begins at the first token and must repeat what was
    # delivered. Only plain sampling with no seed may be continued.
    REGENERATE = 1


class Abilities(Struct, frozen=True, kw_only=True):
    recovery: Recovery
    samples: bool  # It honours options that change a reply, such as penalties, grammars and tools.
    renders_chats: bool  # It applies the chat template and spells replies itself, and we must agree with it.
    reports_limits: bool  # Its context window and memory are learnt from it, and not from the fleet file.
    admission_wait_s: float  # How long a request may wait for a pod, unless the objectives say otherwise.


SIMULATED = Abilities(
    recovery=Recovery.CONTINUE, samples=False, renders_chats=False, reports_limits=False, admission_wait_s=0.0
)
# Its clients are used to being queued.
REAL = Abilities(
    recovery=Recovery.REGENERATE, samples=True, renders_chats=True, reports_limits=True, admission_wait_s=60.0
)
