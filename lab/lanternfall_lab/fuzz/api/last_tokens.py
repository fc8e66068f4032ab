"""Clients that hang up at each of a reply's last few tokens, where a token and its ending could be parted.

Their replies are long enough for schedulers to keep and pass on. A scheduler reads a hang-up only after the tokens
that follow it, as a busy one does. Most clients then stay away until their pod has forgotten the reply.
"""

from functools import partial
from itertools import count

from lanternfall_lab.fuzz.api.checks import replies_to
from lanternfall_lab.fuzz.api.clients import Client, Habit

SEEDS_OF_LAST_TOKENS = range(18_000_000, 19_000_000)
_LAST_TOKENS = 4
_SPARE_TOKENS = 100  # So that a prompt's length stays its own.
_LENGTHS = range(48, 64)
_ENDINGS = "length", "sim_output_tokens", "a natural stop"


def leave_near_the_end(client: Client, number: int) -> None:
    """Successive numbers pair every distance from the end with every ending."""
    rng, world, body = client.rng, client.world, client.body
    if not client.habit.resumes:
        return
    if client.habit is Habit.LIES:
        client.habit = Habit.OURS
    body["max_tokens"] = rng.choice(_LENGTHS)
    if not world.engines:
        _choose_ending(client, _ENDINGS[number % len(_ENDINGS)])
    client.leaves_at = partial(_is_near_the_end, client, number % _LAST_TOKENS)
    # On other engines, only its text lets a reply go on.
    client.sends_text = not world.repeats or rng.random() < 0.3
    client.gives_up = 0


def _choose_ending(client: Client, ending: str) -> None:
    body = client.body
    body["sim_output_tokens"] = body["max_tokens"]
    if ending == "length":
        return
    body["max_tokens"] = 2 * _LENGTHS.stop
    if ending == "a natural stop":
        del body["sim_output_tokens"]
        body["prompt"] = [*body["prompt"], *body["prompt"][:1] * _SPARE_TOKENS]
        for token in count():
            body["prompt"][-1] = token
            if len(replies_to(client)[0]) in _LENGTHS:
                return


def _is_near_the_end(client: Client, lacking_tokens: int, position: int) -> bool:
    return any(position >= len(reply) - lacking_tokens for reply in replies_to(client)[-1:])
