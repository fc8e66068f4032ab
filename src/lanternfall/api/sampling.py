"""Fixes, at admission, how a real engine is to sample a reply.

A request with no seed gets one that is derived from its id. The id is random, and comes back with every resume,
so any scheduler can have the same reply made again, and nothing has to be stored.
"""

from hashlib import blake2s

from lanternfall.api.errors import invalid
from lanternfall.api.options import Options
from lanternfall.model.generation import Sampling

_NO_SEED = -1  # vLLM takes this for none.


def sampling_for(options: Options, max_tokens: int, request_id: str) -> Sampling:
    if options.sim_output_tokens:
        raise invalid("sim_output_tokens", "needs simulated engines", "unsupported_parameter")
    if options.min_tokens and options.stops:  # Stop strings are matched here, from the first token on.
        raise invalid("min_tokens", "is not supported together with `stop`", "unsupported_parameter")
    if options.min_tokens > max_tokens:
        raise invalid("min_tokens", f"must not be above the token limit, which is {max_tokens}")
    seed = options.seed
    if seed is None or seed == _NO_SEED:
        seed = int.from_bytes(blake2s(request_id.encode(), digest_size=7).digest())
    return Sampling(
        seed=seed,
        temperature=options.temperature,
        top_p=options.top_p,
        top_k=options.top_k,
        min_p=options.min_p,
        repetition_penalty=options.repetition_penalty,
        presence_penalty=options.presence_penalty,
        frequency_penalty=options.frequency_penalty,
        min_tokens=options.min_tokens,
    )
